package cli

import (
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/cli/supervisor"
)

// raiseSignal sends signal to the calling thread, which handles it before the call returns.
func raiseSignal(signal syscall.Signal) error {
	runtime.LockOSThread()
	return unix.Tgkill(os.Getpid(), unix.Gettid(), signal)
}

func killGroupAtExit(groupID int) (cancel func()) { return supervisor.KillGroupAtExit(groupID) }

// handlePendingSignals makes the calling thread handle the signals that wait for another one to be scheduled.
func handlePendingSignals() {
	_ = raiseSignal(syscall.SIGURG) // The runtime ignores it.
	runtime.UnlockOSThread()
}
