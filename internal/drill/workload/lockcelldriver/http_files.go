package lockcelldriver

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// formatTarget returns the URL path of the resource at path in a collection of the API.
func formatTarget(collection, path string) string {
	return (&url.URL{Path: "/v1/" + collection + path}).EscapedPath()
}

func (c *httpClient) Get(ctx context.Context, path string) ([]byte, error) {
	response, err := c.execute(ctx, httpCall{
		method:  http.MethodGet,
		target:  formatTarget("files", path),
		request: &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}},
		decodeResult: func(header http.Header, body []byte, response *wire.Response) error {
			revision, err := strconv.ParseUint(strings.Trim(header.Get("ETag"), `"`), 10, 64)
			response.Result = &wire.Response_File{File: &wire.File{Info: &wire.FileInfo{ModifyRevision: revision}, Content: body}}
			return err
		},
	})
	return response.GetFile().GetContent(), err
}

func newFileChange(method string, operation *wire.FileOperation) httpCall {
	transaction := &wire.Transaction{Operations: []*wire.FileOperation{operation}}
	return httpCall{
		method:  method,
		target:  formatTarget("files", operation.GetPath()),
		request: &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}},
	}
}

func (c *httpClient) Put(ctx context.Context, write workload.Write) error {
	call := newFileChange(http.MethodPut, &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: write.Path, Content: write.Content})
	call.body, call.counterValue = write.Content, write.CounterValue
	transaction := call.request.GetTransaction()
	if write.Fence != nil {
		fence := write.Fence.(*httpLock)
		call.target += fmt.Sprintf("?lock=%s&sequencer=%d", url.QueryEscape(fence.path), fence.sequencer)
		transaction.Conditions = []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: fence.path, Value: fence.sequencer}}
	}
	if write.IsCreate {
		call.header = http.Header{"If-None-Match": {"*"}}
		transaction.Conditions = append(transaction.Conditions, &wire.Condition{Kind: wire.Condition_ABSENT, Path: write.Path})
	}
	return c.changeFile(ctx, call)
}

func (c *httpClient) Delete(ctx context.Context, path string) error {
	return c.changeFile(ctx, newFileChange(http.MethodDelete, &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path}))
}

// changeFile numbers call in the task's first session, so that the client creates no other. A counter
// write needs a session that outlives that one, so that the write of an expired holder reaches the fence.
func (c *httpClient) changeFile(ctx context.Context, call httpCall) (err error) {
	session := c.firstSession.Load()
	if session == nil || call.counterValue != 0 {
		if session, err = c.getInternalSession(ctx); err != nil {
			return err
		}
	}
	_, err = session.mutate(ctx, call)
	return err
}

func (c *httpClient) getInternalSession(ctx context.Context) (session *httpSession, err error) {
	select {
	case c.internalSessionSemaphore <- struct{}{}:
		defer func() { <-c.internalSessionSemaphore }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if c.internalSession == nil || c.internalSession.hasStopped() {
		c.internalSession, err = c.createSession(ctx, wire.MaxSessionLease)
	}
	return c.internalSession, err
}

// CreateFiles is not supported, because a preload always uses the native protocol.
func (c *httpClient) CreateFiles(context.Context, []workload.File) error {
	return errors.ErrUnsupported
}

// httpWatch is a server-sent event stream that resumes on the next replica when it ends.
type httpWatch struct {
	client *httpClient
	path   string
	// id is 0 until the first cursor has arrived, which also closes opened.
	id     uint64
	opened chan struct{}
	cursor uint64
}

var errHistoryCompacted = errors.New("the watch history was compacted")

func (c *httpClient) Watch(ctx context.Context, path string) error {
	watch := &httpWatch{client: c, path: path, opened: make(chan struct{})}
	c.background.Go(watch.run)
	select {
	case <-watch.opened:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("watch %q: %w", path, ctx.Err())
	}
}

func (w *httpWatch) run() {
	var code wire.Code
	for delay := time.Duration(0); code == 0 && clock.Sleep(w.client.lifetime, delay) == nil; delay = maxRetryDelay {
		replica := w.client.replicas.getCurrent()
		err := w.readStream(replica)
		if errors.Is(err, errHistoryCompacted) {
			code = wire.Code_HISTORY_COMPACTED
		}
		w.client.replicas.reportFailure(replica, err)
		w.client.callBackoff.waitForRetry(w.client.lifetime, w.client.getMaxBackoff())
	}
	if w.id != 0 {
		w.client.recordWatchEnd(w.id, w.cursor, code)
	}
}

func (w *httpWatch) readStream(replica *workload.Replica) error {
	address := w.client.scheme + replica.HTTPAddress + formatTarget("watch", w.path)
	if w.id != 0 {
		address += "?after_revision=" + strconv.FormatUint(w.cursor, 10)
	}
	request, err := http.NewRequestWithContext(w.client.lifetime, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	reply, err := w.client.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusGone {
		return errHistoryCompacted
	}

	// A watch of one file has one event in each revision, so every block with an event has an ID.
	var eventID, data string
	lines := bufio.NewScanner(reply.Body)
	for lines.Scan() {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id":
			eventID = value
		case field == "data":
			data = value
		case lines.Text() == "" && eventID != "":
			if err := w.handleBlock(eventID, data); err != nil {
				return err
			}
			eventID, data = "", ""
		}
	}
	return lines.Err()
}

func (w *httpWatch) handleBlock(eventID, data string) error {
	cursor, err := strconv.ParseUint(eventID, 10, 64)
	if err != nil {
		return err
	}
	if w.id == 0 {
		w.id = w.client.recordWatchStart(w.path, cursor)
		close(w.opened)
	}
	if data != "" {
		var event apijson.Event
		if err := json.Unmarshal([]byte(data), &event); err != nil {
			return err
		}
		eventType := wire.Event_Type(wire.Event_Type_value[strings.ToUpper(event.Type)])
		w.client.recordWatchEvent(w.id, event.Path, eventType, uint64(event.Revision))
	}
	w.cursor = cursor
	return nil
}
