package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// The hidden subcommands of "drill" that an agent starts.
const (
	WorkerCommand = "worker"
	ProxyCommand  = "proxy"
)

// parentDescriptor is the socket through which a child receives the calls of its agent.
const parentDescriptor = 3

// child is a worker, proxy or agent process.
type child struct {
	name    string
	logPath string
	process *localcell.Process
	client  *rpc.Client
}

func (r *run) startChild(command, name string) (*child, error) {
	logPath, err := r.prepareResultPath(logDirectory, name+".log")
	if err != nil {
		return nil, err
	}
	started, err := startChildProcess(name, localcell.ProcessConfig{
		Executable: r.config.Executable, Arguments: []string{"drill", command}, LogPath: logPath,
	})
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.children = append(r.children, started)
	return started, nil
}

// startChildProcess gives the process a socket as parentDescriptor.
func startChildProcess(name string, config localcell.ProcessConfig) (*child, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create the socket of %s: %w", name, err)
	}
	childSocket := os.NewFile(uintptr(sockets[1]), name)
	defer childSocket.Close()
	conn, err := adoptSocket(sockets[0])
	if err != nil {
		return nil, err
	}
	config.ExtraFiles = []*os.File{childSocket}
	process, err := localcell.StartProcess(config)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &child{name: name, logPath: config.LogPath, process: process, client: rpc.NewClient(conn)}, nil
}

func adoptSocket(descriptor int) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "control socket")
	defer file.Close()
	return net.FileConn(file)
}

// connectToParent returns the child's end of the socket of startChild.
func connectToParent(ctx context.Context) (context.Context, *control.ServerConn, error) {
	if _, err := unix.Getsockname(parentDescriptor); err != nil {
		return nil, nil, errors.New("only a drill starts this command")
	}
	conn, err := adoptSocket(parentDescriptor)
	if err != nil {
		return nil, nil, err
	}
	ctx, serverConn := control.NewServerConn(ctx, conn, 0)
	return ctx, serverConn, nil
}

func callChild[Request, Reply any](ctx context.Context, c *child, method control.Method[Request, Reply], request Request) (Reply, error) {
	reply, err := method.Call(ctx, c.client, request)
	if errors.Is(err, control.ErrDisconnected) {
		if exitErr := c.stop(ctx); exitErr != nil {
			return reply, exitErr
		}
	}
	if err != nil {
		return reply, fmt.Errorf("%s: %w", c.name, err)
	}
	return reply, nil
}

// stop closes the socket, which tells the child to exit, and waits for the exit.
func (c *child) stop(ctx context.Context) error {
	_ = c.client.Close() // fails only if it is closed already
	select {
	case <-c.process.Exited():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if c.process.Wait() != nil {
		return describeExit(c.name, c.process, c.logPath)
	}
	return nil
}

func (c *child) kill() error {
	defer c.client.Close()
	return c.process.Kill()
}

// describeExit returns the error for a process that exited although the drill did not stop it.
func describeExit(name string, process *localcell.Process, logPath string) error {
	status := "exit status 0"
	if err := process.Wait(); err != nil {
		status = err.Error()
	}
	return fmt.Errorf("%s exited unexpectedly (%s); its log ends with:\n%s", name, status, localcell.ReadLogTail(logPath))
}
