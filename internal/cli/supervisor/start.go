package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
)

// scriptHeaderBytes is how much of a file is searched for a null byte, which marks it as binary.
const scriptHeaderBytes = 80

// startCommand starts the command in the holder's process group and moves this process to a new session.
func (s *supervisor) startCommand(path string, commandLine []string) error {
	groupID, err := syscall.Getpgid(os.Getppid())
	if err != nil {
		return fmt.Errorf("get the holder's process group: %w", err)
	}
	// groupID is 0 if the group's leader is outside this PID namespace. This process is then in that group.
	system := &syscall.SysProcAttr{Setpgid: groupID != 0, Pgid: groupID, Pdeathsig: syscall.SIGKILL}
	// If the command exited while it was the only member of its group with a parent in another group of the session,
	// the kernel would take the group as newly orphaned, and send SIGHUP if a member is stopped. The idle process is a
	// second such member until this process has left the session.
	if idle := startIdleProcess(system); idle != nil {
		defer stopIdleProcess(idle)
	}
	defer leaveSession(groupID)
	// The parent-death signal is sent when the forking thread exits.
	runtime.LockOSThread()
	attributes := &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: system}
	s.commandID, err = syscall.ForkExec(path, commandLine, attributes)
	if errors.Is(err, syscall.ENOEXEC) && isTextFile(path) { // execvp(3) runs a script without "#!" too.
		s.commandID, err = syscall.ForkExec("/bin/sh", append([]string{"sh", "--", path}, commandLine[1:]...), attributes)
	}
	if err != nil {
		return fmt.Errorf("execute %s: %w", path, err)
	}
	s.holderGroupID = groupID
	return nil
}

// leaveSession is needed because the kernel ignores Ctrl-Z in a group that no shell can resume, which it recognizes by
// no member having a parent in another group of the session.
func leaveSession(holderGroupID int) {
	// A group leader cannot call setsid(2). This call fails only if the holder's group no longer exists.
	if holderGroupID != 0 {
		_ = syscall.Setpgid(0, holderGroupID)
	}
	_, _ = syscall.Setsid()
}

func isTextFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, scriptHeaderBytes))
	return err == nil && !bytes.Contains(header, []byte{0})
}
