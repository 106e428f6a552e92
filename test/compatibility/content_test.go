package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// contentWriter fills a cell, and collects the requests whose responses show that content.
type contentWriter struct {
	t       *testing.T
	replica *localcell.Replica
	// queries change nothing: they are reads, and copies of mutations whose results are stored.
	queries []*wire.Request
	// continuation changes the content in ways that depend on the counters and the wait queues.
	continuation []*wire.Request
}

func (w *contentWriter) parseRequest(format string, arguments ...any) *wire.Request {
	request := &wire.Request{}
	require.NoError(w.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), request))
	return request
}

func (w *contentWriter) addQuery(format string, arguments ...any) {
	w.queries = append(w.queries, w.parseRequest(format, arguments...))
}

func (w *contentWriter) sendMutation(format string, arguments ...any) *wire.Response {
	request := w.parseRequest(format, arguments...)
	if request.Id != nil || request.GetCreateSession() != nil {
		w.queries = append(w.queries, request)
	}
	return sendRequest(w.t, w.replica, request)
}

func (w *contentWriter) applyMutation(format string, arguments ...any) *wire.Response {
	response := w.sendMutation(format, arguments...)
	require.Nil(w.t, response.Error, format)
	return response
}

// writeContent creates every kind of record below the directory root.
func (w *contentWriter) writeContent(root string) {
	w.writeFiles(root)
	w.writeLocks(root)
	w.applyMutation(`set_acl {rule {path: %q principal: "worker" permissions: 7}}`, root)
	w.applyMutation(`set_acl {rule {path: "%s/small" principal: "*" permissions: 1}}`, root)
	w.applyMutation(`set_limits {limits {max_sessions: %d}}`, 1000+len(w.queries))
	w.addQuery(`list_acls {}`)
	w.addQuery(`get_usage {}`)
}

func (w *contentWriter) writeFiles(root string) {
	for _, file := range []struct{ name, content string }{
		{"empty", ""}, {"small", "overwritten"}, {"small", "\x00\xff\n"}, {"größe/large", strings.Repeat("0123456789", 500)}, {"deleted", "x"},
	} {
		w.applyMutation(`transaction {operations {kind: PUT path: "%s/%s" content: %q}}`, root, file.name, file.content)
		w.addQuery(`get_file {path: "%s/%s"}`, root, file.name)
	}
	const deletion = `id {key: "%s/%s"} transaction {operations {kind: DELETE path: "%[1]s/deleted"}}`
	w.applyMutation(deletion, root, "succeeded")
	require.Equal(w.t, wire.Code_NOT_FOUND, w.sendMutation(deletion, root, "rejected").GetError().GetCode())
	w.addQuery(`list_directory {path: %q recursive: true}`, root)
}

func (w *contentWriter) createSession(name string) (sessionID uint64) {
	sessionID = w.applyMutation(`create_session {nonce: "%16s" name: %[1]q lease_ms: 60000}`, name).GetSession().GetId()
	w.applyMutation(`renew_sessions {session_ids: %d number: 1}`, sessionID)
	w.addQuery(`get_session {session_id: %d}`, sessionID)
	return sessionID
}

func (w *contentWriter) writeLocks(root string) {
	const acquire = `id {session_id: %d number: %d lowest_outstanding: 1} acquire {session_id: %[1]d path: %[3]q %s}`
	exclusivePath, sharedPath := root+"/exclusive", root+"/shared"
	holderID, firstWaiterID, secondWaiterID := w.createSession(root+"/holder"), w.createSession(root+"/first"), w.createSession(root+"/second")
	sequencer := w.applyMutation(acquire, holderID, 1, exclusivePath, `value: "address" lock_delay_ms: 5000`).GetAcquire().GetSequencer()
	for _, sessionID := range []uint64{firstWaiterID, secondWaiterID} {
		w.applyMutation(acquire, sessionID, 1, exclusivePath, `wait: true`)
		w.applyMutation(acquire, sessionID, 2, sharedPath, `mode: SHARED`)
	}
	w.applyMutation(`transaction {operations {kind: PUT path: "%s/ephemeral" ephemeral_session_id: %d}}`, root, holderID)
	w.applyMutation(`revoke_session {session_id: %d}`, secondWaiterID)
	w.addQuery(`check_sequencer {path: %q sequencer: %d}`, exclusivePath, sequencer)
	for _, path := range []string{exclusivePath, sharedPath} {
		w.addQuery(`get_lock {path: %q}`, path)
		w.addQuery(`get_lock_history {path: %q}`, path)
	}
	w.continuation = append(w.continuation,
		w.parseRequest(`renew_sessions {session_ids: [%d, %d] number: 2}`, holderID, secondWaiterID),
		w.parseRequest(`close_session {session_id: %d}`, holderID),
		w.parseRequest(`wait_lock {path: %q session_id: %d}`, exclusivePath, firstWaiterID),
		w.parseRequest(`get_file {path: "%s/ephemeral"}`, root),
		w.parseRequest(`transaction {operations {kind: PUT path: "%s/small"}}`, root),
		w.parseRequest(`create_session {nonce: "%16s"}`, root),
		w.parseRequest(`get_usage {}`),
	)
}
