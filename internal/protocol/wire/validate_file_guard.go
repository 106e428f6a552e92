package wire

import (
	"cmp"
	"slices"
)

// MaxGuardPathHashes limits FileGuard.PathHashes.
const MaxGuardPathHashes = 16384

func validateFileGuard(r *Request) *Error {
	switch guard := r.FileGuard; {
	case guard == nil:
		return nil
	case r.GetTransaction() == nil:
		return newInvalidError("only a transaction can have a file guard")
	case guard.OnlyReplays && r.GetId().GetKey() == "":
		return newInvalidError("only_replays requires a request ID with a key")
	case !slices.IsSorted(guard.PathHashes):
		return newInvalidError("the path hashes of the file guard are not in ascending order")
	default:
		return cmp.Or(rejectUnknownFields("file guard", guard.unknownFields), ValidatePath(guard.Path),
			requireSizeAtMost("the number of path hashes", len(guard.PathHashes), MaxGuardPathHashes))
	}
}
