package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newSessionCommand() *cobra.Command {
	return newCommandGroup("session", "List, inspect and revoke sessions",
		newListSessionsCommand(), newShowSessionCommand(), newRevokeSessionCommand())
}

func newListSessionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls", Aliases: []string{"list"}, Short: "List the open sessions", Args: cobra.NoArgs}
	return newClientCommand(command, func(i *invocation, _ []string) error {
		return listing[apijson.SessionSummary]{
			field: "sessions",
			buildRequest: func(pageToken string) *wire.Request {
				return &wire.Request{Operation: &wire.Request_ListSessions{ListSessions: &wire.ListSessions{PageToken: pageToken}}}
			},
			convertPage: func(response *wire.Response) ([]apijson.SessionSummary, string) {
				return apijson.NewSessionList(response).Sessions, response.GetSessions().GetNextPageToken()
			},
			header: []any{"SESSION", "NAME", "PRINCIPAL", "LOCKS", "CREATED", "REMAINING"},
			printItem: func(p *printer, session apijson.SessionSummary) {
				p.printRow(session.SessionID, session.Name, session.Principal, session.HeldLockCount, session.CreatedAt, formatRemainingLease(session))
			},
		}.printAll(i)
	})
}

func formatRemainingLease(session apijson.SessionSummary) string {
	remaining := (time.Duration(session.RemainingMs) * time.Millisecond).String()
	if session.Revoked {
		return remaining + " (revoked)"
	}
	return remaining
}

func newShowSessionCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Show the lease, locks and ephemeral files of a session", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		sessionID, err := parsePositiveArgument("ID", arguments[0])
		if err != nil {
			return err
		}
		request := &wire.Request{Operation: &wire.Request_GetSession{GetSession: &wire.GetSession{SessionId: sessionID}}}
		return printResponse(i, request, apijson.NewSession, printSession)
	})
}

func printSession(p *printer, session apijson.Session) {
	p.printRow("session:", session.SessionID)
	p.printRow("name:", session.Name)
	p.printRow("principal:", session.Principal)
	p.printRow("created:", session.CreatedAt)
	p.printRow("lease:", time.Duration(session.LeaseMs)*time.Millisecond)
	p.printRow("remaining:", formatRemainingLease(session.SessionSummary))
	p.printRow("held locks:", session.HeldLockCount)
	printSessionPaths(p, "holds:", session.HeldLocks, session.HeldLockCount)
	printSessionPaths(p, "awaits:", session.AwaitedLocks, session.AwaitedLockCount)
	printSessionPaths(p, "ephemeral file:", session.EphemeralFiles, session.EphemeralFileCount)
}

func printSessionPaths(p *printer, label string, paths []string, totalCount uint32) {
	for _, path := range paths {
		p.printRow(label, path)
	}
	if omittedCount := int(totalCount) - len(paths); omittedCount > 0 {
		p.printRow(label, fmt.Sprintf("(%d more are not listed)", omittedCount))
	}
}

func newRevokeSessionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID",
		Short: "Refuse further renewals of a session",
		Long: "Refuse further renewals of a session. Its locks are freed when its lease ends and not before,\n" +
			"because its client may rely on them until then.",
		Args: cobra.ExactArgs(1),
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		sessionID, err := parsePositiveArgument("ID", arguments[0])
		if err != nil {
			return err
		}
		return i.changeSettings(&wire.Request{Operation: &wire.Request_RevokeSession{RevokeSession: &wire.RevokeSession{SessionId: sessionID}}})
	})
}
