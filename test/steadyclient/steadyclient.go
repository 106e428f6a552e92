// Package steadyclient measures the latency of an ordinary client while a benchmark loads the cell. That
// client has its own process, so that the benchmark's goroutines and garbage collector do not delay it.
package steadyclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
)

const (
	endpointVariable = "STEADY_CLIENT_ENDPOINT"
	callInterval     = time.Millisecond
	readyLine        = "ready\n"
)

// Result holds the longest latency of a write, and that of any call.
type Result struct{ WorstWrite, WorstCall time.Duration }

// Start starts a client of the replica at endpoint. TestMain must call RunMain.
func Start(tb testing.TB, endpoint string) (stop func() Result) {
	tb.Helper()
	executable, err := os.Executable()
	require.NoError(tb, err)
	command := exec.CommandContext(tb.Context(), executable)
	command.Env, command.Stderr = append(os.Environ(), endpointVariable+"="+endpoint), os.Stderr
	input, err := command.StdinPipe()
	require.NoError(tb, err)
	output, err := command.StdoutPipe()
	require.NoError(tb, err)
	require.NoError(tb, command.Start())
	_, err = fmt.Fscanf(output, readyLine)
	require.NoError(tb, err)
	return func() (result Result) {
		require.NoError(tb, input.Close())
		_, err := fmt.Fscan(output, &result.WorstWrite, &result.WorstCall)
		require.NoError(tb, errors.Join(err, command.Wait()))
		return result
	}
}

// RunMain runs the tests or, in a process of Start, the client until its standard input ends.
func RunMain(m *testing.M) {
	endpoint := os.Getenv(endpointVariable)
	if endpoint == "" {
		m.Run()
	} else if err := runClient(context.Background(), endpoint); err != nil {
		fmt.Fprintf(os.Stderr, "steady client of %s: %v\n", endpoint, err)
		os.Exit(1)
	}
}

type steadyClient struct {
	Result
	client  *client.Client
	lock    *client.Lock
	standby *client.Session
}

func runClient(ctx context.Context, endpoint string) error {
	var s steadyClient
	if err := s.openSessions(ctx, endpoint); err != nil {
		return err
	}
	inputEnded := make(chan error)
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		inputEnded <- err
	}()
	fmt.Fprint(os.Stdout, readyLine)
	for {
		if err := s.measureCalls(ctx); err != nil {
			return err
		}
		select {
		case err := <-inputEnded:
			fmt.Fprintf(os.Stdout, "%d %d\n", s.WorstWrite, s.WorstCall)
			return errors.Join(err, s.lock.Release(ctx))
		case <-time.After(callInterval):
		}
	}
}

func (s *steadyClient) openSessions(ctx context.Context, endpoint string) (err error) {
	s.client, err = client.New(ctx, client.Config{PinnedEndpoint: endpoint})
	if err != nil {
		return err
	}
	s.standby, err = s.client.NewSession(ctx)
	if err != nil {
		return err
	}
	holder, err := s.client.NewSession(ctx)
	if err == nil {
		s.lock, err = holder.Acquire(ctx, fmt.Sprint("/steady/", holder.ID()))
	}
	return err
}

// measureCalls times a write, a read, the queueing of a waiter, and a release until that waiter's grant.
func (s *steadyClient) measureCalls(ctx context.Context) (err error) {
	startTime, held := time.Now(), s.lock
	finishCall := func() { s.WorstCall, startTime = max(s.WorstCall, time.Since(startTime)), time.Now() }
	if _, err = s.client.Put(ctx, held.Path(), nil, client.FencedBy(held)); err != nil {
		return err
	}
	s.WorstWrite = max(s.WorstWrite, time.Since(startTime))
	finishCall()
	if _, err = s.client.Get(ctx, held.Path()); err != nil {
		return err
	}
	finishCall()
	var releaseErr error
	s.lock, err = s.standby.Acquire(ctx, held.Path(), client.OnQueued(func() {
		finishCall()
		releaseErr = held.Release(ctx)
	}))
	finishCall()
	s.standby = held.Session()
	return errors.Join(releaseErr, err)
}
