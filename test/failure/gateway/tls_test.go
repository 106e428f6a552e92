package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func newTLSClientConfig(t *testing.T, cell *celltest.Cell, files pki.Files) client.Config {
	t.Helper()
	credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
	require.NoError(t, err)
	return client.Config{Endpoints: cell.Endpoints(), Credentials: credentials}
}

// startTLSCell returns a cell and the files of a client that may read, write and lock everything.
func startTLSCell(t *testing.T) (*celltest.Cell, pki.Files) {
	t.Helper()
	cell := startCell(t, celltest.Options{TLS: true})
	operator := celltest.NewClient(t, newTLSClientConfig(t, cell, cell.OperatorFiles))
	rule := client.ACLRule{
		Path: "/", Principal: "worker",
		Permissions: client.PermissionRead | client.PermissionWrite | client.PermissionLock,
	}
	require.NoError(t, operator.SetACL(celltest.NewContext(t), rule))
	return cell, cell.Authority.Issue("worker", pki.RoleClient)
}

// socketTracker is a client.Config.Dialer whose connections a test can break.
type socketTracker struct{ sockets sync.Map }

func (s *socketTracker) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		s.sockets.Store(socket, nil)
	}
	return socket, err
}

func (s *socketTracker) closeAll() {
	for socket := range s.sockets.Range {
		_ = socket.(net.Conn).Close()
	}
}

func TestHandshakeStormCausesNoSecondElection(t *testing.T) {
	clientCount := celltest.SelectSize(300, 5000) // each has two connections
	cell, files := startTLSCell(t)
	var tracker socketTracker
	config := newTLSClientConfig(t, cell, files)
	config.Dialer = tracker.dial
	outdatedFiles := pkitest.NewAuthority(t).Issue("worker", pki.RoleClient)
	outdatedFiles.CA = files.CA
	outdatedConfig := newTLSClientConfig(t, cell, outdatedFiles)

	clients, locks := make([]*client.Client, clientCount), make([]*client.Lock, clientCount)
	runParallel(t, clientCount, 32, func(ctx context.Context, index int) (err error) {
		clients[index], err = client.New(ctx, config)
		if err == nil {
			t.Cleanup(clients[index].Abort)
			locks[index], err = acquireLock(ctx, clients[index], fmt.Sprint("/locks/", index))
		}
		return err
	})

	require.NoError(t, cell.WaitForPrimary().Kill())
	checkElections, start := monitorElections(t, cell), time.Now()
	tracker.closeAll()
	runParallel(t, clientCount+clientCount/100, -1, func(ctx context.Context, index int) error {
		if index < clientCount {
			return waitForRenewal(ctx, clients[index], locks[index], start)
		}
		if _, err := client.New(ctx, outdatedConfig); !errors.Is(err, client.ErrUnauthenticated) ||
			!errors.Is(err, client.ErrRejected) {
			return errors.Join(errors.New("expected a non-retryable error for an outdated certificate"), err)
		}
		return nil
	})
	checkElections()
	requireBoundedMemory(t, cell.WaitForBackups()...)
}

func getReplicaFiles(replica *localcell.Replica) pki.Files {
	values := map[string]string{}
	for _, argument := range replica.Arguments {
		name, value, _ := strings.Cut(argument, "=")
		values[name] = value
	}
	return pki.Files{CA: values["--tls-ca"], Certificate: values["--tls-cert"], Key: values["--tls-key"]}
}

// probeReplica makes one request on a new connection and returns the replica's certificate.
func probeReplica(
	t *testing.T, replica *localcell.Replica, files pki.Files,
) (certificate *x509.Certificate, err error) {
	t.Helper()
	credentials, err := pki.Load(files)
	require.NoError(t, err)
	config := credentials.ClientConfig()
	config.VerifyPeerCertificate = func(chain [][]byte, _ [][]*x509.Certificate) (err error) {
		certificate, err = x509.ParseCertificate(chain[0])
		return err
	}
	connection := localcell.NewConnection(replica.ClientAddress, config)
	defer connection.Close()
	_, err = connection.GetStatus(celltest.NewContext(t))
	return certificate, err
}

func waitForProbes(t *testing.T, cell *celltest.Cell, files pki.Files, isExpected func(error) bool) {
	t.Helper()
	for _, replica := range cell.Replicas {
		celltest.WaitUntil(t, func() error {
			if _, err := probeReplica(t, replica, files); !isExpected(err) {
				return errors.Join(fmt.Errorf("unexpected result from replica %s", replica.Name), err)
			}
			return nil
		})
	}
}

func requireMismatchIsIgnored(t *testing.T, cell *celltest.Cell, next *pkitest.Authority, clientFiles pki.Files) {
	t.Helper()
	replica := cell.Replicas[0]
	expected, err := probeReplica(t, replica, clientFiles)
	require.NoError(t, err)
	require.NoError(t,
		os.Rename(next.Issue(replica.Name, pki.RoleReplica).Certificate, getReplicaFiles(replica).Certificate))
	cell.WaitForLogMessage(replica, "private key does not match")
	actual, err := probeReplica(t, replica, clientFiles)
	require.NoError(t, err)
	require.True(t, expected.Equal(actual))
}

// startHTTPWatch returns once a watch is open. The watch is opened again after an outage of the gateway, and wait
// returns the error of any other end.
func startHTTPWatch(t *testing.T, url string, config *tls.Config) (wait func() error) {
	t.Helper()
	httpClient := http.Client{
		Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: 2 * celltest.Timeout,
	}
	var hasOpened atomic.Bool
	var reader errgroup.Group
	reader.Go(func() error {
		for ; ; time.Sleep(20 * time.Millisecond) {
			response, err := httpClient.Get(url + "/v1/watch/file")
			if err != nil {
				return err
			}
			if response.StatusCode == http.StatusOK {
				hasOpened.Store(true)
			}
			body, err := io.ReadAll(response.Body)
			if _ = response.Body.Close(); err != nil || !bytes.Contains(body, []byte(outageText)) {
				return errors.Join(err, fmt.Errorf("the watch ended: %s", body))
			}
		}
	})
	require.Eventually(t, hasOpened.Load, celltest.Timeout, 10*time.Millisecond, "the watch did not open")
	return reader.Wait
}

func TestAuthorityRotationUnderLoad(t *testing.T) {
	cell, workerFiles := startTLSCell(t)
	first, second := cell.Authority, pkitest.NewAuthority(t)
	var tracker socketTracker
	config := newTLSClientConfig(t, cell, workerFiles)
	config.Dialer = tracker.dial
	stopWorker := startHealthyWorker(t, cell, config)
	waitForOutdatedWatch := startHTTPWatch(t, cell.URL(cell.Replicas[0]),
		first.Load("worker", pki.RoleClient).ClientConfig())
	oldProbe, newProbe := first.Issue("probe", pki.RoleClient), second.Issue("probe", pki.RoleClient)
	isAccepted := func(err error) bool { return err == nil }
	writeBundles := func(authorities ...*pkitest.Authority) {
		for _, files := range []pki.Files{cell.OperatorFiles, workerFiles, oldProbe, newProbe} {
			pkitest.WriteBundle(t, files.CA, authorities...)
		}
		for _, replica := range cell.Replicas {
			pkitest.WriteBundle(t, getReplicaFiles(replica).CA, authorities...)
		}
	}

	writeBundles(first, second)
	waitForProbes(t, cell, newProbe, isAccepted)
	requireMismatchIsIgnored(t, cell, second, oldProbe)

	second.Reissue(cell.OperatorFiles, "operator", pki.RoleOperator)
	second.Reissue(workerFiles, "worker", pki.RoleClient)
	for _, replica := range cell.Replicas {
		second.Reissue(getReplicaFiles(replica), replica.Name, pki.RoleReplica)
	}
	waitForProbes(t, cell, second.Issue("probe", pki.RoleClient), isAccepted)

	writeBundles(second)
	waitForProbes(t, cell, oldProbe, pki.IsCredentialError)
	waitForProbes(t, cell, newProbe, isAccepted)
	// Only a watch that is opened again gets that error.
	if err := waitForOutdatedWatch(); !pki.IsCredentialError(err) {
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	tracker.closeAll()
	stopWorker()
	cell.WaitUntilHealthy()
}
