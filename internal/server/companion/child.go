package companion

import (
	"errors"
	"os"
	"os/signal"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// processName is the whole command line of a companion.
	processName       = "lockcell-companion"
	parentDeathSignal = unix.SIGUSR1
)

// MaybeRun returns at once unless this process is a companion, in which case it never returns.
func MaybeRun() {
	if !slices.Equal(os.Args, []string{processName}) {
		return
	}
	// A service manager sends SIGTERM to every process of the service. The parent decides.
	signal.Ignore(unix.SIGTERM, unix.SIGINT)
	parentDied := make(chan os.Signal, 1)
	signal.Notify(parentDied, parentDeathSignal)
	received := make(chan int)
	go func() {
		receiveDescriptors(received)
		parentDied <- parentDeathSignal // covers a signal that came before Notify
	}()

	var sockets []int
	for {
		select {
		case descriptor := <-received:
			sockets = append(slices.DeleteFunc(sockets, closeIfEnded), descriptor)
		case <-parentDied:
			for _, descriptor := range sockets {
				_ = unix.Shutdown(descriptor, unix.SHUT_RDWR)
			}
			os.Exit(0)
		}
	}
}

// receiveDescriptors returns when the parent has closed its end of standard input.
func receiveDescriptors(received chan<- int) {
	data, control := make([]byte, 1), make([]byte, len(unix.UnixRights(0)))
	for {
		dataBytes, controlBytes, _, _, err := unix.Recvmsg(unix.Stdin, data, control, 0)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil || dataBytes == 0 {
			return
		}
		// A message without a descriptor only loses the hint for one connection.
		messages, _ := unix.ParseSocketControlMessage(control[:controlBytes])
		for _, message := range messages {
			descriptors, _ := unix.ParseUnixRights(&message)
			for _, descriptor := range descriptors {
				received <- descriptor
			}
		}
	}
}

func closeIfEnded(descriptor int) (isClosed bool) {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	if count, err := unix.Poll(polled, 0); err != nil || count == 0 {
		return false
	}
	_ = unix.Close(descriptor)
	return true
}
