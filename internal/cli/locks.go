package cli

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newLocksCommand() *cobra.Command {
	return newCommandGroup("locks", "Show who holds a lock, who waits, and when and why it moved",
		newListLocksCommand(), newShowLockCommand(), newLockHistoryCommand(), newCheckSequencerCommand())
}

func newListLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "ls [PATH]", Aliases: []string{"list"}, Args: cobra.MaximumNArgs(1),
		Short: "List the held and awaited locks at and below PATH",
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		return listing[apijson.Lock]{
			field: "locks",
			buildRequest: func(pageToken string) *wire.Request {
				list := &wire.ListLocks{Path: getDirectoryArgument(arguments), PageToken: pageToken}
				return &wire.Request{Operation: &wire.Request_ListLocks{ListLocks: list}}
			},
			convertPage: func(response *wire.Response) ([]apijson.Lock, string) {
				return apijson.NewLockList(response).Locks, response.GetLocks().GetNextPageToken()
			},
			header:    []any{"PATH", "MODE", "SEQUENCER", "SESSION", "NAME", "ACQUIRED", "WAITERS"},
			printItem: printLockHolders,
		}.printAll(i)
	})
}

func printLockHolders(p *printer, lock apijson.Lock) {
	for _, holder := range lock.Holders {
		p.printRow(lock.Path, holder.Mode, holder.Sequencer, holder.SessionID, holder.SessionName, holder.AcquiredAt, lock.WaiterCount)
	}
	if len(lock.Holders) == 0 {
		p.printRow(lock.Path, "", "", "", "", "", lock.WaiterCount)
	}
}

func newShowLockCommand() *cobra.Command {
	command := &cobra.Command{Use: "show PATH", Short: "Show the holders and waiters of a lock", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		request := &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: arguments[0]}}}
		return printResponse(i, request, func(response *wire.Response) apijson.Lock { return apijson.NewLock(response.GetLock()) }, printLock)
	})
}

func printLock(p *printer, lock apijson.Lock) {
	switch {
	case lock.DelayRemainingMs > 0:
		p.printLine("lock %s is not granted for another %v (lock-delay)", lock.Path, time.Duration(lock.DelayRemainingMs)*time.Millisecond)
	case len(lock.Holders) == 0:
		p.printLine("lock %s is free", lock.Path)
	}
	if len(lock.Holders)+len(lock.Waiters) > 0 {
		p.printRow("STATE", "MODE", "SEQUENCER", "SESSION", "NAME", "SINCE", "VALUE")
	}
	for _, claim := range slices.Concat(lock.Holders, lock.Waiters) {
		state := "holder"
		if claim.Sequencer == 0 {
			state = "waiter"
		}
		since := cmp.Or(claim.AcquiredAt, claim.WaitingSince)
		p.printRow(state, claim.Mode, formatOptional(claim.Sequencer), claim.SessionID, claim.SessionName, since, claim.Value)
	}
	if omittedCount := int(lock.WaiterCount) - len(lock.Waiters); omittedCount > 0 {
		p.printLine("and %d more waiters", omittedCount)
	}
}

// formatOptional returns "" for 0.
func formatOptional(value apijson.Uint64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(value), 10)
}

func newLockHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history PATH", Short: "Show when and why a lock moved, newest first", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		return listing[apijson.Event]{
			field: "events",
			buildRequest: func(pageToken string) *wire.Request {
				return &wire.Request{Operation: &wire.Request_GetLockHistory{GetLockHistory: &wire.GetLockHistory{Path: arguments[0], PageToken: pageToken}}}
			},
			convertPage: func(response *wire.Response) ([]apijson.Event, string) {
				return apijson.NewLockHistory(response).Events, response.GetLockHistory().GetNextPageToken()
			},
			header: []any{"TIME", "EVENT", "CAUSE", "MODE", "SEQUENCER", "SESSION", "NAME"},
			printItem: func(p *printer, event apijson.Event) {
				p.printRow(event.Time, event.Type, event.Cause, event.Mode, formatOptional(event.Sequencer), event.SessionID, event.SessionName)
			},
		}.printAll(i)
	})
}

func newCheckSequencerCommand() *cobra.Command {
	command := &cobra.Command{Use: "check PATH SEQUENCER", Short: "Succeed only if SEQUENCER is a current grant of the lock", Args: cobra.ExactArgs(2)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		sequencer, err := parsePositiveArgument("SEQUENCER", arguments[1])
		if err != nil {
			return err
		}
		check := &wire.CheckSequencer{Path: arguments[0], Sequencer: sequencer}
		return printResponse(i, &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}},
			apijson.NewRevision, func(*printer, apijson.Revision) {})
	})
}
