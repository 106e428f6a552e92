// Package celltest starts cells of real replica processes for tests, on free loopback ports. Its waits, client
// helpers and checked Load also serve the in-process cells of package servertest.
package celltest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

const (
	defaultReplicaCount = 3
	// Timeout bounds every wait in a test. It is long enough for an overloaded machine.
	Timeout = 60 * time.Second
	// StableSilenceTimeout is the silence timeout of a cell without Options.InjectsFaults. With the product's default,
	// a short stall of the machine causes an election, which makes the outcome of a request unknown.
	StableSilenceTimeout = 5 * time.Second
)

var shortStallPattern = regexp.MustCompile(`.*consensus was stalled.*ms\n`)

// Options configure Start. The zero value is an initialized cell of three replicas without TLS.
type Options struct {
	ReplicaCount int
	// InjectsFaults keeps the product's default timeouts. Set it in a test that kills, pauses or overloads a replica or
	// a client, and in a benchmark. Without it, a cell of several replicas has StableSilenceTimeout.
	InjectsFaults bool
	// Executable replaces the binary of the current source.
	Executable string
	// TLS gives every replica a certificate of Cell.Authority.
	TLS bool
	// SkipInitialization leaves the replicas running but uninitialized.
	SkipInitialization bool
	// Floor is InitializeCell.Floor.
	Floor uint64
	// Arguments and Environment are added to those of every replica.
	Arguments   []string
	Environment []string
}

// Cell is a running cell. Its methods fail the test on any error. Faults are methods of the elements
// of Replicas: Kill, Terminate, Start, Pause and Resume.
type Cell struct {
	*localcell.Cell
	// Authority is nil without Options.TLS.
	Authority *pkitest.Authority
	// OperatorFiles are the credentials with which the methods of Cell reach the replicas under TLS.
	OperatorFiles pki.Files

	t testing.TB
}

// Start starts a cell that is stopped when the test ends. If the test fails, the end of each
// replica's log is added to its output.
func Start(t testing.TB, options Options) *Cell {
	t.Helper()
	cell := &Cell{t: t}
	if !options.InjectsFaults && options.ReplicaCount != 1 {
		// A flag in options.Arguments comes later, and overrides this one.
		options.Arguments = append([]string{"--silence-timeout=" + StableSilenceTimeout.String()}, options.Arguments...)
	}
	config := localcell.Config{
		Executable:   cmp.Or(options.Executable, GetBinary(t)),
		Directory:    t.TempDir(),
		ReplicaCount: cmp.Or(options.ReplicaCount, defaultReplicaCount),
		Environment:  options.Environment,
		GetArguments: func(string) []string { return options.Arguments },
	}
	if options.TLS {
		cell.Authority = pkitest.NewAuthority(t)
		cell.OperatorFiles = cell.Authority.Issue("operator", pki.RoleOperator)
		credentials, err := pki.Load(cell.OperatorFiles)
		require.NoError(t, err)
		config.TLS = credentials.ClientConfig()
		config.GetArguments = func(name string) []string {
			return append(BuildTLSArguments(cell.Authority.Issue(name, pki.RoleReplica)), options.Arguments...)
		}
	}
	var err error
	cell.Cell, err = localcell.StartUninitialized(NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(cell.stop)
	if options.SkipInitialization {
		cell.waitUntilStorageIsOpen()
	} else {
		cell.InitializeAbove(options.Floor)
		cell.WaitUntilHealthy()
	}
	return cell
}

// BuildTLSArguments returns the flags that make a command use files.
func BuildTLSArguments(files pki.Files) []string {
	return []string{"--tls-ca=" + files.CA, "--tls-cert=" + files.Certificate, "--tls-key=" + files.Key}
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil calls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	require.NoError(t, localcell.WaitUntil(NewContext(t), "wait for a condition", check))
}

// StatusSource is a replica that can be asked for its status.
type StatusSource interface {
	GetStatus(ctx context.Context) (*wire.ReplicaStatus, error)
}

// WaitForProblem waits until the status of replica has a problem that contains text.
func WaitForProblem(t testing.TB, replica StatusSource, text string) {
	t.Helper()
	ctx := NewContext(t)
	WaitUntil(t, func() error {
		status, err := replica.GetStatus(ctx)
		if err == nil && !strings.Contains(status.Problem, text) {
			return fmt.Errorf("the problem of replica %s is %q, expected %q", status.Name, status.Problem, text)
		}
		return err
	})
}

func (c *Cell) waitUntilStorageIsOpen() {
	c.t.Helper()
	ctx := NewContext(c.t)
	for _, replica := range c.Replicas {
		WaitUntil(c.t, func() error {
			status, err := replica.GetStatus(ctx)
			if err == nil && status.GetRole() != wire.RoleUninitialized {
				return fmt.Errorf("replica %s is %s: %s", replica.Name, status.GetRole(), status.GetProblem())
			}
			return err
		})
	}
}

// InitializeAbove forms the cell with floor as InitializeCell.Floor.
func (c *Cell) InitializeAbove(floor uint64) {
	c.t.Helper()
	ctx := NewContext(c.t)
	WaitUntil(c.t, func() error {
		operation := &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{Floor: floor}}
		response, err := c.Replicas[0].Call(ctx, &wire.Request{Operation: operation})
		if err != nil || response.GetError().GetCode() == wire.Code_FAILED_PRECONDITION {
			return err
		}
		return localcell.ConvertError(response.GetError())
	})
}

func (c *Cell) stop() {
	if c.t.Failed() {
		for _, replica := range c.Replicas {
			c.t.Logf("end of the log of replica %s:\n%s", replica.Name, FormatLogTail(c.ReadLog(replica)))
		}
	}
	require.NoError(c.t, c.Close())
}

// ReadLog returns the log of all starts of replica. A replica writes it asynchronously.
func (c *Cell) ReadLog(replica *localcell.Replica) string {
	c.t.Helper()
	log, err := os.ReadFile(replica.LogPath)
	assert.NoError(c.t, err)
	return string(log)
}

// FindLogMessage returns an error unless the log of replica contains message.
func (c *Cell) FindLogMessage(replica *localcell.Replica, message string) error {
	c.t.Helper()
	if !strings.Contains(c.ReadLog(replica), message) {
		return fmt.Errorf("the log of replica %s lacks %q", replica.Name, message)
	}
	return nil
}

// WaitForLogMessage waits until the log of replica contains message.
func (c *Cell) WaitForLogMessage(replica *localcell.Replica, message string) {
	c.t.Helper()
	WaitUntil(c.t, func() error { return c.FindLogMessage(replica, message) })
}

// FormatLogTail returns the end of log without the stalls of less than a second, which would fill it on a busy machine.
func FormatLogTail(log string) string {
	const maxBytes = 8 << 10
	log = shortStallPattern.ReplaceAllString(log, "")
	return log[max(0, len(log)-maxBytes):]
}

// URL returns the base URL of the HTTP API of replica.
func (c *Cell) URL(replica *localcell.Replica) string {
	if c.Authority != nil {
		return "https://" + replica.HTTPAddress
	}
	return "http://" + replica.HTTPAddress
}

// FetchPage returns the body of a successful GET of urlPath from replica, as an operator.
func (c *Cell) FetchPage(replica *localcell.Replica, urlPath string) string {
	c.t.Helper()
	body, err := c.TryFetchPage(replica, urlPath)
	require.NoError(c.t, err)
	return body
}

// TryFetchPage is like FetchPage, but returns a failure, which an election causes for /readyz.
func (c *Cell) TryFetchPage(replica *localcell.Replica, urlPath string) (string, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if c.Authority != nil {
		credentials, err := pki.Load(c.OperatorFiles)
		if err != nil {
			return "", err
		}
		transport.TLSClientConfig = credentials.ClientConfig()
	}
	response, err := (&http.Client{Transport: transport, Timeout: Timeout}).Get(c.URL(replica) + urlPath)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("GET %s from replica %s: %s: %s", urlPath, replica.Name, response.Status, body)
	}
	return string(body), err
}

// WaitForPrimary returns the replica that is a ready primary in the highest reported term.
func (c *Cell) WaitForPrimary() *localcell.Replica {
	c.t.Helper()
	primary, err := c.Cell.WaitForPrimary(NewContext(c.t))
	require.NoError(c.t, err)
	return primary
}

// WaitForRoles waits for a primary and returns it and the other running replicas. Separate calls of WaitForPrimary and
// WaitForBackups can return the same replica, if there is an election between them.
func (c *Cell) WaitForRoles() (primary *localcell.Replica, backups []*localcell.Replica) {
	c.t.Helper()
	primary = c.WaitForPrimary()
	for _, replica := range c.Replicas {
		if replica != primary && replica.IsRunning() {
			backups = append(backups, replica)
		}
	}
	return primary, backups
}

// WaitForBackups returns the backups of WaitForRoles.
func (c *Cell) WaitForBackups() []*localcell.Replica {
	c.t.Helper()
	_, backups := c.WaitForRoles()
	return backups
}

// WaitUntilHealthy waits until every running replica is ready and one of them is the primary.
func (c *Cell) WaitUntilHealthy() {
	c.t.Helper()
	require.NoError(c.t, c.Cell.WaitUntilHealthy(NewContext(c.t)))
}

// RestartPrimary kills the primary, waits for the next one, restarts the killed replica and waits
// until the cell is healthy.
func (c *Cell) RestartPrimary() {
	c.t.Helper()
	primary := c.WaitForPrimary()
	require.NoError(c.t, primary.Kill())
	c.WaitForPrimary()
	require.NoError(c.t, primary.Start())
	c.WaitUntilHealthy()
}
