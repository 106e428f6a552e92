package disk_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func newFullPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(reader.Close(), writer.Close()) })
	capacityBytes, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacityBytes))
	require.NoError(t, err)
	return reader, writer
}

func newServeCommand(t *testing.T, dataDirectory string) (*exec.Cmd, localcell.Addresses) {
	t.Helper()
	ports := &localcell.PortReservations{}
	t.Cleanup(func() { _ = ports.Close() })
	addresses, err := ports.ReserveAddresses()
	require.NoError(t, err)
	binary := celltest.GetBinary(t)
	command := exec.CommandContext(celltest.NewContext(t), binary, "serve", "--name", "a", "--data-dir", dataDirectory,
		"--peers", "a="+addresses.PeerAddress,
		"--listen-client", addresses.ClientAddress, "--listen-http", addresses.HTTPAddress)
	return command, addresses
}

// waitForMetric waits until isExpected accepts the value of series.
func waitForMetric(t *testing.T, httpAddress, series string, isExpected func(float64) bool) {
	t.Helper()
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: celltest.Timeout}
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`)
	celltest.WaitUntil(t, func() error {
		response, err := httpClient.Get("http://" + httpAddress + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		match := pattern.FindSubmatch(body)
		if match == nil {
			return errors.Join(err, fmt.Errorf("the metrics lack %s", series))
		}
		if value, err := strconv.ParseFloat(string(match[1]), 64); err != nil || !isExpected(value) {
			return fmt.Errorf("unexpected metric %s", match[0])
		}
		return nil
	})
}

func isPositive(value float64) bool { return value > 0 }

func TestReplicaServesWhileStandardErrorIsAFullOrClosedPipe(t *testing.T) {
	t.Parallel()
	reader, writer := newFullPipe(t)
	command, addresses := newServeCommand(t, t.TempDir())
	command.Stderr = writer
	require.NoError(t, command.Start())
	connection, ctx := localcell.NewConnection(addresses.ClientAddress, nil), celltest.NewContext(t)
	defer connection.Close()
	celltest.WaitUntil(t, func() error { return connection.InitializeCell(ctx) })
	user := celltest.ConnectClient(t, addresses.ClientAddress)
	celltest.PutFile(t, user, "/file", "content")

	require.NoError(t, reader.Close())
	waitForMetric(t, addresses.HTTPAddress, "lockcell_dropped_log_lines_total", isPositive)
	celltest.RequireContent(t, user, "/file", "content")
	require.NoError(t, user.Close(ctx))
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestAuditRecordOfAnAcknowledgedChangeSurvivesACrash(t *testing.T) {
	t.Parallel()
	_, writer := newFullPipe(t)
	command, addresses := newServeCommand(t, t.TempDir())
	command.Stderr = writer
	require.NoError(t, command.Start())
	connection, ctx := localcell.NewConnection(addresses.ClientAddress, nil), celltest.NewContext(t)
	defer connection.Close()
	celltest.WaitUntil(t, func() error { return connection.InitializeCell(ctx) })
	user := celltest.ConnectClient(t, addresses.ClientAddress)
	require.NoError(t, user.SetACL(ctx, client.ACLRule{Path: "/", Principal: "*", Permissions: client.PermissionRead}))
	require.NoError(t, command.Process.Kill())
	require.EqualError(t, command.Wait(), "signal: killed")

	restarted := exec.CommandContext(ctx, command.Path, command.Args[1:]...)
	require.NoError(t, restarted.Start())
	page, err := user.ListAdministrativeChanges(ctx, client.PageOptions{})
	require.NoError(t, err)
	require.Len(t, page.Entries, 2)
	require.Equal(t, "set_acl", page.Entries[0].Operation)
	require.Equal(t, "initialize_cell", page.Entries[1].Operation)
	require.NoError(t, user.Close(ctx))
	require.NoError(t, restarted.Process.Kill())
	require.EqualError(t, restarted.Wait(), "signal: killed")
}

func TestFatalErrorEndsTheReplicaWhetherOrNotStandardErrorIsRead(t *testing.T) {
	t.Parallel()
	regularFile := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
	command, _ := newServeCommand(t, regularFile)
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Regexp(t, `(?s)msg=serving.*not a directory`, string(output))

	command, _ = newServeCommand(t, regularFile)
	_, command.Stderr = newFullPipe(t)
	require.EqualError(t, command.Run(), "exit status 1")
}
