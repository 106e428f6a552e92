//go:build !linux

package cli

import (
	"os"
	"syscall"
	"time"
)

const signalDeliveryTimeout = time.Second

// raiseSignal sends a fatal signal to this process and waits, because another thread may handle it.
func raiseSignal(signal syscall.Signal) error {
	if err := syscall.Kill(os.Getpid(), signal); err != nil {
		return err
	}
	time.Sleep(signalDeliveryTimeout)
	return nil
}

// killGroupAtExit does nothing, because only Linux can signal a process group when this process dies.
func killGroupAtExit(int) (cancel func()) { return func() {} }

func handlePendingSignals() {}
