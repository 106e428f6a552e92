package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/cli/mirrordirectory"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// mirrorStatusInterval is how often an idle mirror updates status.json.
	mirrorStatusInterval = time.Second
	// minVersionInterval bounds the number of versions within the retention.
	minVersionInterval = 100 * time.Millisecond
	// staleMirrorAge is three times the interval at which a client.Mirror confirms its snapshot.
	staleMirrorAge = 15 * time.Second
)

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror PATH DIRECTORY",
		Short: "Keep a local copy of a file or a subtree, always at one revision",
		Long: "Keep DIRECTORY/current, a symbolic link that is replaced atomically, at one revision of the files at and below PATH.\n" +
			"A reader that resolves the link once sees a state that the cell had. DIRECTORY/status.json has the revision and\n" +
			"when it was last confirmed. The command runs until it is interrupted, across failovers and outages.",
		Args: cobra.ExactArgs(2),
	}
	var options mirrordirectory.Options
	flags := command.Flags()
	flags.DurationVar(&options.Retention, "retention", 10*time.Second, "how long a replaced version stays readable")
	flags.BoolVar(&options.IsWorldReadable, "world-readable", false, "let all local users read the copy (default: only the owner)")
	isOnce := flags.Bool("once", false, "exit after the first version")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		options.Path = getDirectoryArgument(arguments)
		if err := convertFailure(wire.ValidatePath(options.Path)); err != nil {
			return err
		}
		if options.Retention < 0 {
			return newUsageError("--retention is %v, expected at least 0", options.Retention)
		}
		// --timeout limits this request instead of the first snapshot, which takes any number of requests.
		if _, err := i.execute(&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: options.Path, PageSize: 1}}}); err != nil {
			return err
		}
		directory, err := mirrordirectory.Open(arguments[1], options)
		if err != nil {
			return err
		}
		defer directory.Close()
		mirror, err := i.cell.Mirror(i.ctx, options.Path)
		if err != nil {
			return err
		}
		defer mirror.Close()
		job := &mirrorJob{invocation: i, mirror: mirror, directory: directory, isOnce: *isOnce}
		return job.run()
	})
}

// mirrorJob copies the snapshots of mirror to directory.
type mirrorJob struct {
	*invocation
	mirror    *client.Mirror
	directory *mirrordirectory.Directory
	isOnce    bool

	snapshot *client.Snapshot
	// isPublished says that the current version has the files of snapshot.
	isPublished bool
	lastProblem string
}

func (j *mirrorJob) run() error {
	err := j.publishSnapshot(j.mirror.ReadCached())
	for err == nil {
		if err = j.directory.RemoveExpiredVersions(); err != nil || j.isOnce {
			break
		}
		err = j.followChange()
	}
	return err
}

// followChange publishes the next snapshot or, after mirrorStatusInterval without a change, confirms the last.
func (j *mirrorJob) followChange() error {
	ctx, cancel := context.WithTimeout(j.ctx, mirrorStatusInterval)
	defer cancel()
	// If the wait finds no change, this earlier snapshot has none either.
	cached := j.mirror.ReadCached()
	next, err := j.mirror.WaitForChange(ctx, j.snapshot)
	switch {
	case err == nil:
		if err := j.publishSnapshot(next); err != nil {
			return err
		}
		return clock.Sleep(j.ctx, minVersionInterval)
	case j.ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded):
		return err
	case !j.isPublished:
	case cached != j.snapshot:
		j.snapshot = cached
		j.reportProblem("")
		_, err := j.directory.Confirm(cached)
		return err
	case time.Since(cached.ConfirmedAt()) > staleMirrorAge:
		j.reportProblem(fmt.Sprintf("the cell has not confirmed revision %d since %s; retrying", cached.Revision(), cached.ConfirmedAt().UTC().Format(time.RFC3339)))
	}
	return nil
}

func (j *mirrorJob) publishSnapshot(snapshot *client.Snapshot) error {
	status, err := j.directory.Publish(j.ctx, snapshot)
	j.snapshot, j.isPublished = snapshot, err == nil
	if errors.Is(err, mirrordirectory.ErrUnrepresentable) && !j.isOnce {
		j.reportProblem(fmt.Sprintf("the copy is not updated: %v", err))
		return nil
	} else if err != nil {
		return err
	}
	j.reportProblem("")
	return j.printResult(status, func() {
		j.printLine("revision %d: %d files, confirmed at %s", status.Revision, status.FileCount, status.ConfirmedAt.Format(time.RFC3339))
	})
}

// reportProblem prints problem when it begins, and a note when an empty one ends it.
func (j *mirrorJob) reportProblem(problem string) {
	if problem != j.lastProblem {
		j.lastProblem = problem
		j.printNote("%s", cmp.Or(problem, "the copy is current again"))
	}
}
