package supervisor

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// terminal lends the controlling terminal to the command. The command starts in a background process
// group, so that the rest of a pipeline, such as a pager, keeps the terminal. When it first uses the
// terminal, the kernel stops it, and it is moved to the foreground.
type terminal struct {
	holderGroupID int
	isRequested   bool
	isLent        bool
}

func newTerminal() terminal {
	holderGroupID, _ := syscall.Getpgid(os.Getppid()) // -1, which no terminal has, if the holder has died
	return terminal{holderGroupID: holderGroupID}
}

func (t *terminal) handleStop(commandGroupID int, signal syscall.Signal) {
	switch signal {
	case syscall.SIGTTIN, syscall.SIGTTOU:
		t.isRequested = true
	case syscall.SIGTSTP:
		// The user's shell waits for the holder, so after Ctrl-Z nothing would read the terminal.
		if t.isLent {
			signalGroup(commandGroupID, syscall.SIGCONT)
		}
	}
}

// maybeGiveToCommand resumes a command that waits for the terminal, once the holder is in the foreground.
func (t *terminal) maybeGiveToCommand(commandGroupID int) {
	if t.isRequested && setForegroundGroup(t.holderGroupID, commandGroupID) {
		t.isRequested, t.isLent = false, true
		signalGroup(commandGroupID, syscall.SIGCONT)
	}
}

func (t *terminal) returnToHolder(commandGroupID int) {
	if t.isLent {
		setForegroundGroup(commandGroupID, t.holderGroupID)
	}
}

// setForegroundGroup reports whether it replaced the foreground group expectedID with newID.
func setForegroundGroup(expectedID, newID int) bool {
	device, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer device.Close()
	currentID, err := unix.IoctlGetUint32(int(device.Fd()), unix.TIOCGPGRP)
	return err == nil && int(currentID) == expectedID && unix.IoctlSetPointerInt(int(device.Fd()), unix.TIOCSPGRP, newID) == nil
}
