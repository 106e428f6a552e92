package breadth

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
)

const (
	smallFileBytes    = 256
	largeFileBytes    = client.MaxFileSizeBytes
	filesPerDirectory = 1000
)

// fixture holds the connections to the cell and the files and lock that operations share.
type fixture struct {
	*settings
	prefix    string
	cell      *client.Client
	transport *http.Transport
	baseURL   string
	// environment makes the CLI use the cell.
	environment []string

	sharedSession *client.Session
	heldLock      *client.Lock
	pathCount     atomic.Int64
}

func newFixture(ctx context.Context, s *settings) (f *fixture, err error) {
	f = &fixture{
		settings: s, prefix: "/breadth/" + cryptorand.Text()[:8], baseURL: "http://" + s.httpAddress,
		transport:   &http.Transport{MaxIdleConnsPerHost: 2 * s.concurrency},
		environment: []string{"LOCKCELL_ENDPOINTS=" + strings.Join(s.endpoints, ",")},
	}
	config := client.Config{Endpoints: s.endpoints, FailFast: true}
	if s.tls != (pki.Files{}) {
		credentials, err := pki.Load(s.tls)
		if err != nil {
			return nil, err
		}
		config.Credentials, err = client.LoadCredentials(s.tls.CA, s.tls.Certificate, s.tls.Key)
		if err != nil {
			return nil, err
		}
		f.baseURL, f.transport.TLSClientConfig = "https://"+s.httpAddress, credentials.ClientConfig()
		f.environment = append(f.environment, "LOCKCELL_TLS_CA="+s.tls.CA, "LOCKCELL_TLS_CERT="+s.tls.Certificate,
			"LOCKCELL_TLS_KEY="+s.tls.Key)
	}
	f.cell, err = client.New(ctx, config)
	return f, err
}

func (f *fixture) countColdFiles(sizeBytes int) int {
	if sizeBytes == largeFileBytes {
		return max(f.coldFileCount/100, 1)
	}
	return max(f.coldFileCount, filesPerDirectory)
}

func (f *fixture) formatColdPath(sizeBytes, index int) string {
	return fmt.Sprintf("%s/size-%d/%d/%d", f.prefix, sizeBytes, index/filesPerDirectory, index)
}

// generateContent returns incompressible bytes that depend on path, so that every read can be verified.
func generateContent(path string, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(path))).Read(content) // It cannot fail.
	return content
}

func (f *fixture) populateCell(ctx context.Context) (err error) {
	f.sharedSession, err = f.cell.NewSession(ctx)
	if err != nil {
		return err
	}
	f.heldLock, err = f.sharedSession.Acquire(ctx, f.prefix+"/held")
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for sizeBytes, batchLength := range map[int]int{smallFileBytes: 125, largeFileBytes: 3} {
		fileCount := f.countColdFiles(sizeBytes)
		for first := 0; first < fileCount && ctx.Err() == nil; first += batchLength {
			group.Go(func() error {
				var transaction client.Transaction
				for index := first; index < min(first+batchLength, fileCount); index++ {
					path := f.formatColdPath(sizeBytes, index)
					transaction.Put(path, generateContent(path, sizeBytes))
				}
				return getError(f.cell.Commit(ctx, &transaction))
			})
		}
	}
	return group.Wait()
}

// call is one execution of an operation. Its steps pass their results in its fields.
type call struct {
	*fixture
	ctx     context.Context
	path    string
	content []byte

	// start is when the timed part began. A step whose set-up depends on the interface moves it.
	start    time.Time
	output   []byte
	revision client.Revision
	session  *client.Session
	lock     *client.Lock
	// waitForResult completes something that an earlier step started.
	waitForResult func() error
}

func (f *fixture) newCall(ctx context.Context, op *operation, v variant) *call {
	c := &call{fixture: f, ctx: ctx, path: fmt.Sprintf("%s/new/%d", f.prefix, f.pathCount.Add(1))}
	if v.isCold {
		c.path = f.formatColdPath(v.sizeBytes, rand.N(f.countColdFiles(v.sizeBytes)))
	} else if op.variesKey {
		c.path = f.formatColdPath(v.sizeBytes, 0)
	}
	c.content = generateContent(c.path, v.sizeBytes)
	return c
}

// openHTTP takes header names and values alternately, and fails on an error status.
func (c *call) openHTTP(method, target string, body []byte, headers ...string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(c.ctx, method, c.baseURL+"/v1/"+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Lockcell-Session-Secret", c.sharedSession.Secret())
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusBadRequest {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body) // The status is the error; the body only adds detail.
		return nil, fmt.Errorf("%s %s: %s: %s", method, target, response.Status, message)
	}
	return response.Body, nil
}

func (c *call) sendHTTP(method, target string, body []byte, headers ...string) error {
	stream, err := c.openHTTP(method, target, body, headers...)
	if err != nil {
		return err
	}
	defer stream.Close()
	c.output, err = io.ReadAll(stream)
	return err
}

func (c *call) getHTTP(target string) error { return c.sendHTTP(http.MethodGet, target, nil) }

func (c *call) postJSON(target, format string, arguments ...any) error {
	return c.sendHTTP(http.MethodPost, target, fmt.Appendf(nil, format, arguments...), "Content-Type",
		"application/json")
}

// runCLI gives the command c.content as its standard input.
func (c *call) runCLI(arguments ...string) (err error) {
	var message bytes.Buffer
	command := exec.CommandContext(c.ctx, c.lockcellBinary, arguments...)
	command.Env = append(command.Environ(), c.environment...)
	command.Stdin, command.Stderr = bytes.NewReader(c.content), &message
	c.output, err = command.Output()
	if err != nil {
		return fmt.Errorf("lockcell %s: %w: %s", strings.Join(arguments, " "), err, &message)
	}
	return nil
}

func getError[T any](_ T, err error) error { return err }
