package trust_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rookline/lockcell/internal/core/trust"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const restrictedNonce = trust.RestrictedNonceBit | 7

func newFilter(refuse func(*peerwire.RelayReply)) trust.Filter {
	return trust.Filter{
		StateFormat: wire.StateFormatVersion, Refuse: refuse,
		IsAdministrator: func(caller *logwire.Caller) bool { return caller.Principal == "admin" },
	}
}

func newPut(path string, id *wire.RequestId) *wire.Request {
	put := &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: make([]byte, 100)}
	transaction := &wire.Transaction{Operations: []*wire.FileOperation{put}}
	return &wire.Request{Id: id, Operation: &wire.Request_Transaction{Transaction: transaction}}
}

func newAdminister(action wire.Administer_Action, name string) *wire.Request {
	administer := &wire.Administer{Action: action, Name: name, Term: 2}
	return &wire.Request{Operation: &wire.Request_Administer{Administer: administer}}
}

func decodeBatch(t *testing.T, message *peerwire.PeerMessage) *logwire.CommandBatch {
	t.Helper()
	batch := &logwire.CommandBatch{}
	require.NoError(t, batch.UnmarshalVT(message.CommandBatch))
	return batch
}

// The test covers each field that is added to the peer protocol later.
func TestOnlyTheMessagesOfAChildPass(t *testing.T) {
	fields := (&peerwire.PeerMessage{}).ProtoReflect().Descriptor().Fields()
	var passedNames []protoreflect.Name
	for index := range fields.Len() {
		field := fields.Get(index)
		for _, isForParent := range []bool{false, true} {
			message := &peerwire.PeerMessage{IsForParent: isForParent, FromId: 1}
			if field.Message() == nil {
				continue
			}
			message.ProtoReflect().Mutable(field)
			permitted := newFilter(nil).SelectPermitted(message)
			require.Zero(t, permitted.GetFromId())
			if permitted.ProtoReflect().Has(field) {
				passedNames = append(passedNames, field.Name())
			}
		}
	}
	expectedNames := []protoreflect.Name{"subscription", "read_index_request", "relay_request", "delay_report"}
	require.ElementsMatch(t, expectedNames, passedNames)
}

func TestEachCommandIsChecked(t *testing.T) {
	const passes, denied, invalid = wire.Code(0), wire.Code_PERMISSION_DENIED, wire.Code_INVALID_ARGUMENT
	client, admin := logwire.NewCaller("worker", false), logwire.NewCaller("admin", false)
	operator, removal := logwire.NewCaller("root", true), newAdminister(wire.Administer_REMOVE_MEMBER, "r1")
	initialization := &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}}
	for name, test := range map[string]struct {
		request        *wire.Request
		caller         *logwire.Caller
		inBatch, relay wire.Code
	}{
		"client":             {newPut("/a", nil), client, passes, passes},
		"gateway's ID":       {newPut("/a", &wire.RequestId{GatewayNonce: restrictedNonce}), client, passes, passes},
		"voter's ID":         {newPut("/a", &wire.RequestId{GatewayNonce: 7}), client, invalid, invalid},
		"operator":           {newPut("/a", nil), operator, denied, denied},
		"missing caller":     {newPut("/a", nil), nil, denied, denied},
		"empty principal":    {newPut("/a", nil), &logwire.Caller{}, invalid, invalid},
		"invalid path":       {newPut("a//", nil), client, invalid, invalid},
		"missing request":    {nil, client, invalid, invalid},
		"initialization":     {initialization, admin, invalid, invalid},
		"list of members":    {newAdminister(wire.Administer_LIST_MEMBERS, ""), nil, invalid, passes},
		"admin's removal":    {removal, admin, invalid, passes},
		"client's removal":   {removal, client, invalid, denied},
		"operator's removal": {removal, operator, invalid, denied},
		"anonymous removal":  {removal, nil, invalid, denied},
	} {
		for isRelayed, expected := range map[bool]wire.Code{false: test.inBatch, true: test.relay} {
			batch := &logwire.CommandBatch{GatewayNonce: restrictedNonce, Commands: []*logwire.Command{
				{Token: 1, Caller: test.caller, Request: test.request},
				{Token: 2, Caller: client, Request: newPut("/other", nil)},
			}}
			actual := passes
			filter := newFilter(func(reply *peerwire.RelayReply) {
				require.EqualValues(t, 1, reply.Token, name)
				actual = reply.Response.Error.Code
			})
			message := &peerwire.PeerMessage{IsForParent: true, CommandBatch: wire.AppendMessage(nil, batch)}
			if isRelayed {
				batch = filter.SelectPermitted(
					&peerwire.PeerMessage{IsForParent: true, RelayRequest: batch},
				).RelayRequest
			} else {
				batch = decodeBatch(t, filter.SelectPermitted(message))
			}
			require.Equal(t, expected, actual, "%s, isRelayed=%t", name, isRelayed)
			require.Equal(t, expected == passes, len(batch.Commands) == 2, name)
			if expected == passes {
				require.Equal(t, test.request.Id.GetGatewayNonce(), batch.Commands[0].Request.Id.GetGatewayNonce())
			}
		}
	}
}

func TestBatchCannotClaimAnotherKindOfMember(t *testing.T) {
	registration := &logwire.Registration{Name: "g1", IsMember: true, IsStandby: true, SealsCell: true, IsRemoval: true}
	batch := &logwire.CommandBatch{GatewayNonce: 7, Registration: wire.AppendMessage(nil, registration)}
	message := &peerwire.PeerMessage{IsForParent: true, CommandBatch: wire.AppendMessage(nil, batch)}
	batch = decodeBatch(t, newFilter(nil).SelectPermitted(message))
	require.Equal(t, uint64(restrictedNonce), batch.GatewayNonce)
	registration = &logwire.Registration{}
	require.NoError(t, registration.UnmarshalVT(batch.Registration))
	require.True(t, registration.IsRestricted && !registration.IsMember)
	require.False(t, registration.IsStandby || registration.SealsCell || registration.IsRemoval)

	message.CommandBatch = message.CommandBatch[:len(message.CommandBatch)-1]
	require.Nil(t, newFilter(nil).SelectPermitted(message), "a truncated batch")
}

func TestBatchStaysWithinTheBudgetAndCannotClaimTheRangeOfAnotherKindOfMember(t *testing.T) {
	write := &logwire.Command{Token: 9, Caller: &logwire.Caller{Principal: "worker"}, Request: newPut("/file", nil)}
	batch := &logwire.CommandBatch{GatewayNonce: 7, Commands: []*logwire.Command{write}}
	message := &peerwire.PeerMessage{
		IsForParent: true, CommandBatch: wire.AppendMessage(nil, batch),
		CommandRange: &peerwire.CommandRange{GatewayNonce: 7, IsLarge: true, LastToken: 9},
	}
	commands := newFilter(nil).SelectPermitted(message).CommandRange
	require.True(t, commands.GetIsLarge())
	require.Equal(t, uint64(9), commands.GetLastToken())
	require.Equal(t, uint64(7|trust.RestrictedNonceBit), commands.GetGatewayNonce())
}

func BenchmarkFilter(b *testing.B) {
	const commandCount = 100
	batch := &logwire.CommandBatch{GatewayNonce: restrictedNonce}
	for range commandCount {
		request := newPut("/dispatch/shards/12345", &wire.RequestId{SessionId: 1, Number: 1})
		batch.Commands = append(
			batch.Commands,
			&logwire.Command{Caller: logwire.NewCaller("a", false), Request: request},
		)
	}
	message := &peerwire.PeerMessage{IsForParent: true, CommandBatch: wire.AppendMessage(nil, batch)}
	for b.Loop() {
		newFilter(nil).SelectPermitted(message)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*commandCount), "ns/command")
}
