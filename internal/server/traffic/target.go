package traffic

import (
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Target has the paths that a request names. It shares no memory with the request.
type Target struct {
	paths  []string
	isLock bool
}

// findTarget returns nil for a request without a path.
func findTarget(request *wire.Request) *Target {
	target := new(Target)
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		for _, change := range operation.Transaction.GetOperations() {
			target.addPath(change.GetPath())
		}
	case *wire.Request_GetFiles:
		for _, path := range operation.GetFiles.GetPaths() {
			target.addPath(path)
		}
	case *wire.Request_GetFile:
		target.addPath(operation.GetFile.GetPath())
	case *wire.Request_Acquire, *wire.Request_Release, *wire.Request_CancelAcquire, *wire.Request_WaitLock,
		*wire.Request_GetLock, *wire.Request_CheckSequencer, *wire.Request_GetLockHistory:
		target.isLock = true
		target.addPath(getPathField(request))
	default:
		target.addPath(getPathField(request))
	}
	if len(target.paths) == 0 {
		return nil
	}
	return target
}

func (t *Target) addPath(path string) {
	if path != "" {
		t.paths = append(t.paths, strings.Clone(path))
	}
}

// getPathField returns the field "path" of the operation of a valid request, or "" if it has none.
func getPathField(request *wire.Request) string {
	message := request.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation"))
	operation, hasPath := message.Get(field).Message().Interface().(interface{ GetPath() string })
	if !hasPath {
		return ""
	}
	return operation.GetPath()
}
