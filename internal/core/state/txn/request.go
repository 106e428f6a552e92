package txn

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// HashRequestID identifies a request among those of one principal.
func HashRequestID(id *wire.RequestId) uint64 {
	hash := xxhash.Sum64String(id.GetKey())
	return codec.MixHash(codec.MixHash(codec.MixHash(hash, id.GetSessionId()), id.GetGatewayNonce()), id.GetNumber())
}

// NeedsStorageQuota reports whether a request is refused when its result does not fit the quota.
// Requests that free something, and those of administrators, are not.
func NeedsStorageQuota(request *wire.Request) bool {
	isPut := func(operation *wire.FileOperation) bool { return operation.Kind == wire.FileOperation_PUT }
	return request.GetAcquire() != nil || request.GetCreateSession() != nil ||
		slices.ContainsFunc(request.GetTransaction().GetOperations(), isPut)
}

// SecretDigest is a session secret after wire.Request.HashSecrets. It is zero without a secret.
type SecretDigest [wire.SecretDigestBytes]byte

// NewSecretDigest takes a hashed secret, or nil.
func NewSecretDigest(hashed []byte) (digest SecretDigest) {
	copy(digest[:], hashed)
	return digest
}
