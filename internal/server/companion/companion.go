// Package companion tells the peers of a crashed replica about the crash within milliseconds.
//
// The kernel frees the memory of a killed process before it closes its sockets, which takes about
// 100 ms per gigabyte. A companion is a small child process that holds duplicates of the
// connections to the peers. Its parent-death signal does not wait for the memory, and
// it answers the signal by shutting those connections down. The death of a companion itself closes
// nothing, so it gives no false hint.
package companion

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The signal comes when the thread that started the child exits, and the last thread to exit
	// is the one that frees the memory. Of two threads, at most one can be the last.
	processCount = 2
	restartDelay = time.Second
)

// Supervisor keeps the companions of this process running. It implements transport.CrashNotifier.
type Supervisor struct {
	logger    *slog.Logger
	cancel    context.CancelFunc
	processes sync.WaitGroup

	mutex sync.Mutex
	// sockets holds a duplicate of each registered descriptor.
	sockets map[int]struct{}
	// channels maps the ID of each running companion to the descriptor on which it receives sockets.
	channels map[int]int
}

// Start starts the companions in the background. The executable's main function must begin with
// MaybeRun. A failure is only logged, since it costs nothing but failover time.
func Start(logger *slog.Logger) *Supervisor {
	return startProcesses(logger, processCount)
}

func startProcesses(logger *slog.Logger, count int) *Supervisor {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Supervisor{logger: logger, cancel: cancel, sockets: map[int]struct{}{}, channels: map[int]int{}}
	for range count {
		s.processes.Go(func() { s.superviseProcess(ctx) })
	}
	return s
}

// Close ends the companions and leaves the sockets open.
func (s *Supervisor) Close() {
	s.cancel()
	s.processes.Wait()
}

// Register arranges that socket is shut down as soon as this process dies. It duplicates the descriptor, so the
// connection lasts until the caller calls shutDown, once.
func (s *Supervisor) Register(socket syscall.Conn) (shutDown func()) {
	var duplicate int
	if err := useDescriptor(socket, func(descriptor int) (err error) {
		duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	}); err != nil {
		s.logger.Warn("cannot pass a connection to a companion process", "error", err)
		return func() {}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sockets[duplicate] = struct{}{}
	for _, channel := range s.channels {
		s.sendSocket(channel, duplicate)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.sockets, duplicate)
		_ = unix.Shutdown(duplicate, unix.SHUT_RDWR) // This fails only if the connection has already ended.
		_ = unix.Close(duplicate)
	}
}

func useDescriptor(socket syscall.Conn, use func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(controlError, err)
}

func (s *Supervisor) sendSocket(channel, descriptor int) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	if err := unix.Sendmsg(channel, []byte{0}, unix.UnixRights(descriptor), nil, flags); err != nil {
		s.logger.Warn("cannot pass a connection to a companion process", "error", err)
	}
}

func (s *Supervisor) superviseProcess(ctx context.Context) {
	// The lock keeps another goroutine from ending this thread, which would send the signal.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for {
		err := s.runProcess(ctx)
		if ctx.Err() != nil {
			return
		}
		s.logger.Warn("companion process ended and will be restarted", "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(restartDelay):
		}
	}
}

func (s *Supervisor) runProcess(ctx context.Context) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create socket pair: %w", err)
	}
	channel, childEnd := pair[0], os.NewFile(uintptr(pair[1]), "companion channel")
	defer func() { _ = unix.Close(channel) }()

	// This path is the running executable even after an upgrade has replaced its file.
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args = []string{processName}
	command.Env = []string{"GOMAXPROCS=1"}
	command.Stdin = childEnd
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: parentDeathSignal, Setpgid: true}
	err = command.Start()
	_ = childEnd.Close()
	if err != nil {
		return err
	}
	s.addChannel(command.Process.Pid, channel)
	defer s.removeChannel(command.Process.Pid)
	return command.Wait()
}

func (s *Supervisor) addChannel(processID, channel int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.channels[processID] = channel
	for socket := range s.sockets {
		s.sendSocket(channel, socket)
	}
}

func (s *Supervisor) removeChannel(processID int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.channels, processID)
}
