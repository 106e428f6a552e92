package cli

import (
	"errors"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const operatorRefusalText = "connect to a voter"

func startGateway(t *testing.T, cell *celltest.Cell, arguments ...string) *localcell.Replica {
	t.Helper()
	gateway, err := cell.StartGateway(
		celltest.NewContext(t),
		localcell.Addresses{},
		append(arguments, "--role=gateway")...)
	require.NoError(t, err)
	return gateway
}

func connectToMember(t *testing.T, files pki.Files, member *localcell.Replica) *client.Client {
	t.Helper()
	credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
	require.NoError(t, err)
	return celltest.NewClient(t, client.Config{PinnedEndpoint: member.ClientAddress, Credentials: credentials})
}

func TestGatewaysShareACertificateWithoutAnOperatorsAuthority(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 2, TLS: true})
	operator := runner.withFlags(celltest.BuildTLSArguments(cell.OperatorFiles)...)
	operator.getOutput("acl", "set", "/", "worker", "read,write,lock,admin")
	sharedFiles, workerFiles := cell.Authority.Issue(
		"shared",
		pki.RoleGateway,
	), cell.Authority.Issue(
		"worker",
		pki.RoleClient,
	)
	for range 4 { // One backup needs relays for so many.
		startGateway(t, cell, celltest.BuildTLSArguments(sharedFiles)...)
	}
	waitForMembers := func(pattern string) {
		celltest.WaitUntil(t, func() error {
			if members := operator.getOutput("member", "list"); !regexp.MustCompile(pattern).MatchString(members) {
				return errors.New(members)
			}
			return nil
		})
	}
	waitForMembers(`(g\d .*caught-up .*\n){4}`)
	waitForMembers(`behind g\d`)
	trusted := startGateway(t, cell)
	waitForMembers(trusted.Name + ` .*caught-up .* behind r\d`)
	celltest.PutFile(t, connectToMember(t, cell.OperatorFiles, trusted), "/trusted", "content")

	for _, gateway := range cell.Gateways[:4] {
		worker := connectToMember(t, workerFiles, gateway)
		lock := celltest.AcquireLock(t, worker, "/lock")
		celltest.PutFile(t, worker, "/file", gateway.Name)
		celltest.RequireContent(t, worker, "/file", gateway.Name)
		require.NoError(t, lock.Release(celltest.NewContext(t)))
		_, err := worker.RemoveMember(celltest.NewContext(t), "absent")
		require.ErrorIs(t, err, client.ErrNotFound, "the primary answers a client with the admin permission")

		for _, files := range []pki.Files{cell.OperatorFiles, sharedFiles} {
			_, err = connectToMember(t, files, gateway).Put(celltest.NewContext(t), "/file", nil)
			require.ErrorIs(t, err, client.ErrPermissionDenied)
		}
		_, err = connectToMember(t, cell.OperatorFiles, gateway).RemoveMember(celltest.NewContext(t), "r1")
		require.ErrorContains(t, err, operatorRefusalText)
	}
	_, err := connectToMember(t, sharedFiles, cell.Replicas[0]).Put(celltest.NewContext(t), "/file", nil)
	require.ErrorIs(t, err, client.ErrPermissionDenied, "the certificate is no operator's on a voter either")

	require.NoError(t, trusted.Terminate())
	require.NotContains(t, cell.FetchPage(cell.Replicas[0], "/v1/discovery"), `"g1"`)
	writer := connectWithCertificate(t, cell.OperatorFiles, cell.Replicas[0].ClientAddress)
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		celltest.PutFile(t, writer, "/file", "content") // A client would move to a gateway within this time.
		operator.getOutput("acl", "set", "/other", "worker", "read")
	}
}

// replyRecorder is the transport.Handler of a gateway that skips its own checks.
type replyRecorder struct {
	transport.Handler
	messages []*peerwire.PeerMessage
}

func (r *replyRecorder) HandleReconnect(string) {}
func (r *replyRecorder) HandlePeerDown(string)  {}

func (r *replyRecorder) HandleMessage(_ string, _ bool, encoded []byte) error {
	r.messages = append(r.messages, &peerwire.PeerMessage{})
	return r.messages[len(r.messages)-1].UnmarshalVT(encoded)
}

func TestVoterLimitsAGatewayCertificateUnderTheNameOfAVoter(t *testing.T) {
	t.Parallel()
	cell, _ := startTestCell(t, celltest.Options{ReplicaCount: 2, TLS: true})
	primary, backups := cell.WaitForRoles()
	ctx := celltest.NewContext(t)
	before, err := primary.GetStatus(ctx)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	recorder := &replyRecorder{}
	mesh := transport.NewMesh(transport.MeshConfig{
		Name: backups[0].Name, Address: backups[0].PeerAddress, Listener: listener, Handler: recorder,
		Dial: server.SystemEnvironment{}.Dial, Credentials: cell.Authority.Load("shared", pki.RoleGateway),
	})
	defer mesh.Close()
	mesh.SetPeers(map[string]string{primary.Name: primary.PeerAddress})

	put := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: "/refused"}}}
	batch := &logwire.CommandBatch{Commands: []*logwire.Command{
		{Request: &wire.Request{Operation: &wire.Request_Transaction{Transaction: put}}},
	}}
	messages := []*peerwire.PeerMessage{
		{HeartbeatReply: &peerwire.HeartbeatReply{Term: before.Term + 10}},
		{Status: &peerwire.PeerStatus{Nonce: 1, Membership: &peerwire.Membership{Version: 10, LogTerm: 100}}},
		{CommandBatch: wire.AppendMessage(nil, batch)},
		{CommandBatch: wire.AppendMessage(nil, batch), IsForParent: true},
		{RelayRequest: batch, IsForParent: true},
	}
	for resendAt := time.Now(); len(recorder.messages) < 2; {
		require.NoError(t, ctx.Err(), "replies: %v", recorder.messages)
		if !time.Now().Before(resendAt) { // The transport discards its queue during a slow handshake.
			recorder.messages, resendAt = nil, time.Now().Add(10*time.Second)
			for _, message := range messages {
				message.CellId = before.CellId
				mesh.Send(primary.Name, transport.LaneControl, message)
			}
		}
		mesh.Flush()
		mesh.Wait(10 * time.Millisecond)
	}
	require.False(t, slices.ContainsFunc(recorder.messages, func(message *peerwire.PeerMessage) bool {
		return !strings.Contains(message.RelayReply.GetResponse().GetError().GetMessage(), operatorRefusalText)
	}), "%v", recorder.messages)

	stream, err := mesh.DialStream(ctx, primary.Name, primary.PeerAddress)
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(
		t,
		framing.Write(stream, &peerwire.PeerMessage{CellId: before.CellId, Raft: &peerwire.RaftMessage{}}),
	)
	cell.WaitForLogMessage(primary, "cannot push a snapshot")

	user := connectToMember(t, cell.OperatorFiles, primary)
	celltest.PutFile(t, user, "/file", "the backup still gets its messages")
	_, err = user.Get(ctx, "/refused")
	require.ErrorIs(t, err, client.ErrNotFound)
	after, err := primary.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, before.Term, after.Term)
	require.Len(t, after.Members, len(before.Members))
}
