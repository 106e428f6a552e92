// Package administration describes administrative requests, for the audit log and the administrative history.
package administration

import (
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Change describes an administrative request. It holds no secret and no reference to the request.
type Change struct {
	Operation string
	// Arguments alternates between keys and values.
	Arguments []any
}

// DescribeChange returns nil, without an allocation, unless request is an administrative change. A backup
// counts as one, because it copies every file whatever the access rules say.
func DescribeChange(request *wire.Request) *Change {
	switch operation := request.Operation.(type) {
	case *wire.Request_SetAcl:
		rule := apijson.NewACLRule(operation.SetAcl.GetRule())
		return newChange("set_acl", "path", rule.Path, "rule_principal", rule.Principal,
			"permissions", strings.Join(rule.Permissions, ","))
	case *wire.Request_SetLimits:
		return newChange("set_limits").addSetFields(operation.SetLimits.GetLimits().ProtoReflect())
	case *wire.Request_SetQuota:
		return newChange("set_quota").addSetFields(operation.SetQuota.ProtoReflect())
	case *wire.Request_SetHistoryRetention:
		return newChange("set_history_retention").addSetFields(operation.SetHistoryRetention.ProtoReflect())
	case *wire.Request_PurgeHistory:
		return newChange("purge_history").addSetFields(operation.PurgeHistory.ProtoReflect())
	case *wire.Request_ChangeGroup:
		return describeGroupChange(operation.ChangeGroup)
	case *wire.Request_RevokeSession:
		return newChange("revoke_session", "session_id", formatNumber(operation.RevokeSession.GetSessionId()))
	case *wire.Request_InitializeCell:
		return newChange("initialize_cell", "floor", formatNumber(operation.InitializeCell.GetFloor()))
	case *wire.Request_ConfirmDisk:
		return newChange("confirm_disk", "accept_data_loss", operation.ConfirmDisk.GetAcceptDataLoss())
	case *wire.Request_Promote:
		return newChange("promote", "step", strings.ToLower(operation.Promote.GetStep().String()))
	case *wire.Request_SaveBackup:
		return newChange("save_backup")
	case *wire.Request_Administer:
		if member := operation.Administer; !member.IsReadOnly() {
			return newChange(strings.ToLower(member.GetAction().String()),
				"member", member.GetName(), "peer_address", member.GetPeerAddress(),
				"gateway_only", member.GetGatewayOnly())
		}
	}
	return nil
}

func describeGroupChange(request *wire.ChangeGroup) *Change {
	change := newChange("change_group", "action", strings.ToLower(request.GetAction().String()),
		"path", request.GetPath())
	if request.GetWorkerName() != "" {
		change.Arguments = append(change.Arguments, "worker_name", request.GetWorkerName())
	}
	if request.GetLabel() != "" {
		change.Arguments = append(change.Arguments, "label", request.GetLabel())
	}
	switch request.GetAction() {
	case wire.ChangeGroup_PIN, wire.ChangeGroup_UNPIN, wire.ChangeGroup_DISABLE, wire.ChangeGroup_ENABLE:
		change.Arguments = append(change.Arguments, "index", request.GetIndex())
	case wire.ChangeGroup_SET_COSTS:
		var costs []string
		for _, shard := range request.GetCosts() {
			costs = append(costs, fmt.Sprintf("%d=%d", shard.GetIndex(), shard.GetCost()))
		}
		change.Arguments = append(change.Arguments, "costs", strings.Join(costs, ","))
	default:
	}
	return change.addSetFields(request.GetSettings().ProtoReflect())
}

// addSetFields omits the unset fields of message, which the request leaves unchanged.
func (c *Change) addSetFields(message protoreflect.Message) *Change {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); message.Has(field) {
			c.Arguments = append(c.Arguments, string(field.Name()), message.Get(field).Interface())
		}
	}
	return c
}

func newChange(operation string, arguments ...any) *Change {
	return &Change{Operation: operation, Arguments: arguments}
}

// formatNumber returns a string, because many JSON parsers round numbers above 2^53.
func formatNumber(number uint64) string { return strconv.FormatUint(number, 10) }
