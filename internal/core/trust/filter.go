// Package trust limits a restricted gateway, which is a member with a gateway certificate. Such a gateway reads
// everything and speaks for any client, but has no part in consensus and no operator's authority. The first member with
// a replica certificate on its way to the primary filters its messages, so that no later member needs to. The package
// reads neither the state nor the log. See journal/decisions/gateway-certificates.md.
package trust

import (
	"cmp"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RestrictedNonceBit is set in the gateway nonce of a restricted gateway, and in no other. Results are matched to calls
// by that nonce, so such a gateway cannot supply the result of a call on another kind of member.
const RestrictedNonceBit = 1 << 63

// CheckAuthority returns an error if request changes the cell with an operator's authority. A nil caller has that too.
func CheckAuthority(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if (caller == nil || caller.Operator) && isChange(request) {
		return wire.NewError(wire.Code_PERMISSION_DENIED, "%s", wire.RestrictedGatewayText)
	}
	return nil
}

func isChange(request *wire.Request) bool {
	administer := request.GetAdminister()
	return request.Class() == wire.ClassMutation || administer != nil && !administer.IsReadOnly()
}

// Filter checks the messages of one restricted gateway.
type Filter struct {
	// StateFormat is a lower bound of the cell's.
	StateFormat uint32
	// IsAdministrator reports whether caller has the admin permission.
	IsAdministrator func(caller *logwire.Caller) bool
	// Refuse sends the error of a command to the gateway.
	Refuse func(reply *peerwire.RelayReply)
}

// SelectPermitted returns a new message with the part of message that the gateway may send, or nil if there is none.
func (f Filter) SelectPermitted(message *peerwire.PeerMessage) *peerwire.PeerMessage {
	permitted := &peerwire.PeerMessage{CellId: message.CellId, IsForParent: message.IsForParent}
	switch {
	case message.Subscription != nil && !message.IsForParent:
		permitted.Subscription = message.Subscription
		// Those would decide whether, and with which generation, the voters form a cell.
		permitted.Subscription.UnverifiedGeneration = message.Subscription.Generation
		permitted.Subscription.IsMember, permitted.Subscription.Generation = false, 0
	case !message.IsForParent:
		return nil
	case message.ReadIndexRequest != nil:
		permitted.ReadIndexRequest = message.ReadIndexRequest
	case message.DelayReport != nil:
		permitted.DelayReport = message.DelayReport
	case message.RelayRequest != nil:
		permitted.RelayRequest = f.filterBatch(message.RelayRequest, true)
	default:
		// The batch is encoded again, because an entry that a member cannot decode would stop every member.
		batch := &logwire.CommandBatch{}
		if batch.UnmarshalVTUnsafe(message.CommandBatch) != nil {
			return nil
		}
		batch = f.filterBatch(batch, false)
		permitted.CommandBatch = wire.AppendMessage(nil, batch)
		permitted.CommandsDeferrable = message.CommandsDeferrable
		if commands := message.CommandRange; commands != nil && len(batch.Commands) > 0 {
			commands.GatewayNonce |= RestrictedNonceBit // The primary drops later commands with this nonce and range.
			permitted.CommandRange = commands
		}
	}
	return permitted
}

func (f Filter) filterBatch(batch *logwire.CommandBatch, isRelayed bool) *logwire.CommandBatch {
	permitted := &logwire.CommandBatch{GatewayNonce: batch.GatewayNonce | RestrictedNonceBit}
	permitted.Commands = slices.DeleteFunc(batch.Commands, func(command *logwire.Command) bool {
		failure := f.checkCommand(command, isRelayed)
		if failure != nil {
			response := &wire.Response{Error: failure}
			f.Refuse(&peerwire.RelayReply{GatewayNonce: batch.GatewayNonce, Token: command.Token, Response: response})
		}
		return failure != nil
	})
	registration := &logwire.Registration{}
	if batch.Registration != nil && registration.UnmarshalVTUnsafe(batch.Registration) == nil {
		registration.IsRestricted, registration.IsMember = true, false
		registration.IsStandby, registration.SealsCell, registration.IsRemoval = false, false, false
		permitted.Registration = wire.AppendMessage(nil, registration)
	}
	return permitted
}

// checkCommand repeats the checks that the other members leave to the gateway of the client.
func (f Filter) checkCommand(command *logwire.Command, isRelayed bool) *wire.Error {
	request, caller := command.Request, command.Caller
	isAdministration := isRelayed && request.GetAdminister() != nil
	if !isAdministration && request.Class() != wire.ClassMutation {
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "a gateway cannot forward %s", request.Describe().Name)
	}
	failure := cmp.Or(
		CheckAuthority(request, caller),
		validateRequest(request),
		request.CheckStateFormat(f.StateFormat),
	)
	switch {
	case failure != nil:
		return failure
	case caller != nil && (caller.Principal == "" || len(caller.Principal) > wire.MaxNameBytes):
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the principal has %d bytes, expected 1 to %d",
			len(caller.Principal), wire.MaxNameBytes)
	case isAdministration && isChange(request) && !f.IsAdministrator(caller):
		return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q lacks the admin permission", caller.Principal)
	default:
		return nil
	}
}

// validateRequest is wire.ValidateRequest without the fields that a router adds.
func validateRequest(request *wire.Request) *wire.Error {
	if id := request.Id; id.GetGatewayNonce()&RestrictedNonceBit != 0 && id.SessionId == 0 && id.Key == "" {
		request.Id = nil
		defer func() { request.Id = id }()
	}
	return wire.ValidateRequest(request)
}
