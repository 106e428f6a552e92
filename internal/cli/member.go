package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "List and change the replicas of the cell",
		newAdministerCommand(wire.Administer_LIST_MEMBERS, &cobra.Command{
			Use: "list", Aliases: []string{"ls"}, Args: cobra.NoArgs,
			Short: "List the members as the primary sees them",
		}),
		newAdministerCommand(wire.Administer_ADD_MEMBER, &cobra.Command{
			Use: "add NAME HOST:PORT", Args: cobra.RangeArgs(1, 2),
			Short: "Add the replica with this peer address; it votes once it has caught up",
		}),
		newAdministerCommand(wire.Administer_REMOVE_MEMBER, &cobra.Command{
			Use: "remove NAME", Aliases: []string{"rm"}, Args: cobra.ExactArgs(1),
			Short: "Remove a member, unless the rest would have no reachable majority",
		}),
		newAdministerCommand(wire.Administer_REPLACE_MEMBER, &cobra.Command{
			Use: "replace NAME HOST:PORT", Args: cobra.RangeArgs(1, 2),
			Short: "Give a member a new peer address, such as that of a replacement machine",
		}),
		newAdministerCommand(wire.Administer_TRANSFER_PRIMARY, &cobra.Command{
			Use: "transfer-primary [NAME]", Args: cobra.MaximumNArgs(1),
			Short: "Make NAME, or the most current backup, the primary",
			Long: "Make NAME, or the most current backup, the primary.\n\n" +
				"A healthy voter with a higher --primary-priority, or a much faster one, soon takes the role back.",
		}),
		newAdministerCommand(wire.Administer_CHECK_STOP, &cobra.Command{
			Use: "check-stop NAME", Args: cobra.ExactArgs(1),
			Short: "Succeed only if the cell keeps its majority without NAME",
		}),
	)
}

// newAdministerCommand makes command perform action and print the resulting membership.
func newAdministerCommand(action wire.Administer_Action, command *cobra.Command) *cobra.Command {
	var isGatewayOnly bool
	if action == wire.Administer_ADD_MEMBER {
		command.Flags().BoolVar(&isGatewayOnly, "gateway-only", false, "the member serves clients but never votes")
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		administer := &wire.Administer{Action: action, GatewayOnly: isGatewayOnly}
		// NAME=HOST:PORT, as in --peers, is the same as two arguments.
		administer.Name, administer.PeerAddress, _ = strings.Cut(strings.Join(arguments, "="), "=")
		if len(arguments) > 0 && administer.Name == "" { // An unset shell variable must not select any backup.
			return newUsageError("NAME is empty")
		}
		request := &wire.Request{Operation: &wire.Request_Administer{Administer: administer}}
		return printResponse(i, request, apijson.NewReplicaStatus, func(p *printer, status apijson.ReplicaStatus) {
			printMembers(p, status)
			if action == wire.Administer_CHECK_STOP {
				p.printLine("%s can be stopped.", administer.Name)
			}
		})
	})
}

func printMembers(p *printer, status apijson.ReplicaStatus) {
	p.printRow("NAME", "PEER", "ROLE", "STATE", "LAG")
	for _, member := range status.Members {
		role := wire.RoleBackup
		switch {
		case member.Name == status.Primary:
			role = wire.RolePrimary
		case member.GatewayOnly:
			role = wire.RoleGatewayOnly
		case member.IsStandby():
			role = wire.RoleStandby
		case !member.Voter:
			role = "learner"
		}
		var lag any = ""
		if member.Subscription != nil && member.MemberProgress != nil && (member.CaughtUp || member.IsStandby()) {
			lag = fmt.Sprintf("%dms behind %s", member.LagMs, member.Parent)
		} else if member.MemberProgress != nil {
			lag = member.LagEntries
		}
		switch {
		case member.MemberProgress == nil:
			p.printRow(member.Name, member.PeerAddress, role, "", "")
		case !member.Reachable:
			p.printRow(member.Name, member.PeerAddress, role, "unreachable", lag)
		case !member.CaughtUp:
			p.printRow(member.Name, member.PeerAddress, role, "catching-up", lag)
		default:
			p.printRow(member.Name, member.PeerAddress, role, "caught-up", lag)
		}
	}
}
