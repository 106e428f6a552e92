package cli

import (
	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newWatchCommand() *cobra.Command {
	var options client.WatchOptions
	var afterRevision, eventLimit positiveFlag
	command := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print each change of a file, a subtree or a lock",
		Long:  "Print each change of a file, a subtree or a lock, one per line, in revision order and across failovers.",
		Args:  cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.BoolVarP(&options.Recursive, "recursive", "r", false, "include everything below PATH")
	flags.BoolVar(&options.Locks, "locks", false, "watch locks instead of files")
	flags.Var(&afterRevision, "after-revision", "start after this revision (default: the current one)")
	flags.Var(&eventLimit, "count", "exit after this many events and the rest of their last revision (default: run until interrupted)")
	runWatch := func(i *invocation, arguments []string) error {
		path := getDirectoryArgument(arguments)
		if err := convertFailure(wire.ValidatePath(path)); err != nil {
			return err
		}
		if err := i.connect(); err != nil {
			return err
		}
		ctx, cancel := i.newRequestContext()
		defer cancel()
		options.AfterRevision = client.Revision(afterRevision)
		watcher, err := i.cell.Watch(ctx, path, options)
		if err != nil {
			return err
		}
		defer watcher.Close()
		if !options.Recursive && !options.Locks && !i.isJSON && hasFilesBelow(i, path, nil) {
			i.printNote("%q is a directory; changes below it are printed only with --recursive", path)
		}
		return printEvents(i, watcher, uint64(eventLimit))
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		err := runWatch(i, arguments)
		if eventLimit > 0 {
			return err
		}
		return ignoreTermination(i.ctx, err)
	})
}

// printEvents runs until it has printed eventLimit events, or without limit if that is 0. It completes the last
// revision, because a watch resumes only after a whole one.
func printEvents(i *invocation, watcher *client.Watcher, eventLimit uint64) error {
	for eventCount := uint64(0); ; {
		events, err := watcher.Next(i.ctx)
		if err != nil {
			return err
		}
		for index, event := range events {
			eventCount++
			endsRevision := index == len(events)-1 || events[index+1].Revision != event.Revision
			if err := printEvent(i.printer, event); err != nil || endsRevision && eventLimit > 0 && eventCount >= eventLimit {
				return err
			}
		}
	}
}

func printEvent(p *printer, event client.Event) error {
	message := &wire.Event{
		Type: wire.Event_Type(event.Type), Path: event.Path, Revision: uint64(event.Revision), Cause: wire.Event_Cause(event.Cause),
		Sequencer: uint64(event.Sequencer), SessionId: uint64(event.SessionID),
	}
	if event.IsShared {
		message.Mode = wire.LockMode_SHARED
	}
	return p.printResult(apijson.NewEvent(message), func() {
		switch {
		case event.Sequencer != 0:
			p.printLine("%d %s %s session=%d cause=%s sequencer=%d", event.Revision, event.Type, event.Path, event.SessionID, event.Cause, event.Sequencer)
		case event.SessionID != 0:
			p.printLine("%d %s %s session=%d cause=%s", event.Revision, event.Type, event.Path, event.SessionID, event.Cause)
		default:
			p.printLine("%d %s %s", event.Revision, event.Type, event.Path)
		}
	})
}
