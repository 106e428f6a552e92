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
	"github.com/rookline/lockcell/internal/rawclient"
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
		Use:   "mirror PATH DIRECTORY [flags] [-- COMMAND [ARGUMENT...]]",
		Short: "Keep a local copy of a file or a subtree, always at one revision",
		Long: "Keep DIRECTORY/current, a symbolic link that is replaced atomically, at one revision of the files at and below PATH.\n" +
			"A reader that resolves the link once sees a state that the cell had. DIRECTORY/status.json has the revision and\n" +
			"when it was last confirmed. The command runs until it is interrupted, across failovers and outages.\n\n" +
			"DIRECTORY/configmap has the same files in the layout of a Kubernetes ConfigMap volume. Point file watchers at it.\n\n" +
			"COMMAND runs after the first version and after each new one, with LOCKCELL_MIRROR_REVISION and\n" +
			"LOCKCELL_MIRROR_DIRECTORY. The copy does not change meanwhile. A COMMAND that fails is repeated about every 5 s.",
		Example: "  lockcell mirror /config/nginx /etc/nginx/cell -- nginx -s reload",
		Args: func(command *cobra.Command, arguments []string) error {
			hasCommand := command.ArgsLenAtDash() == 2
			if len(arguments) != 2 && !hasCommand {
				return errors.New(`expected PATH and DIRECTORY, then optionally "--" and a COMMAND`)
			}
			return nil
		},
	}
	var options mirrordirectory.Options
	flags := command.Flags()
	flags.DurationVar(&options.Retention, "retention", 10*time.Second, "how long a replaced version stays readable")
	flags.BoolVar(&options.IsWorldReadable, "world-readable", false, "let all local users read the copy (default: only the owner)")
	isOnce := flags.Bool("once", false, "exit after the first version")
	hookTimeout := flags.Duration("command-timeout", 30*time.Second, "time limit of each run of COMMAND")
	runMirror := func(i *invocation, arguments []string) error {
		options.Path = getDirectoryArgument(arguments)
		if err := convertFailure(wire.ValidatePath(options.Path)); err != nil {
			return err
		}
		if options.Retention < 0 {
			return newUsageError("--retention is %v, expected at least 0", options.Retention)
		}
		hook, err := newMirrorHook(arguments[2:], arguments[1], *hookTimeout)
		if err != nil {
			return err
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
		mirror, err := startMirror(i, options.Path, *isOnce)
		if err != nil {
			return err
		}
		defer mirror.Close()
		job := &mirrorJob{invocation: i, mirror: mirror, directory: directory, hook: hook, isOnce: *isOnce}
		return job.run()
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		err := runMirror(i, arguments)
		if *isOnce {
			return err
		}
		return ignoreTermination(i.ctx, err)
	})
}

// startMirror applies --timeout to each request if isOnce is set. Otherwise the mirror waits through any outage.
func startMirror(i *invocation, path string, isOnce bool) (*client.Mirror, error) {
	ctx := i.ctx
	if isOnce {
		ctx = rawclient.WithMirrorTimeout(ctx, i.timeout)
	}
	mirror, err := i.cell.Mirror(ctx, path)
	return mirror, i.annotateTimeout(err)
}

// mirrorJob copies the snapshots of mirror to directory.
type mirrorJob struct {
	*invocation
	mirror    *client.Mirror
	directory *mirrordirectory.Directory
	// hook is nil without a COMMAND.
	hook   *mirrorHook
	isOnce bool

	snapshot *client.Snapshot
	// published has the files of the current version. It is older than snapshot while a state is skipped.
	published *client.Snapshot
	// isPublished says that the current version has the files of snapshot.
	isPublished bool
	// isHookDue says that hook has not yet succeeded for the current version.
	isHookDue   bool
	lastProblem string
}

func (j *mirrorJob) run() error {
	err := j.publishSnapshot(j.mirror.ReadCached())
	for err == nil {
		if err := j.directory.RemoveExpiredVersions(); err != nil {
			j.printNote("an expired version was not removed: %v", err)
		}
		if j.isOnce {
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
	case cached != j.snapshot:
		return j.confirmSnapshot(cached)
	case j.isPublished && time.Since(cached.ConfirmedAt()) > staleMirrorAge:
		j.reportProblem(fmt.Sprintf("the cell has not confirmed revision %d since %s; retrying", cached.Revision(), cached.ConfirmedAt().UTC().Format(time.RFC3339)))
	}
	return nil
}

// confirmSnapshot takes a snapshot with the files of j.snapshot. It replaces a copy that was changed locally.
func (j *mirrorJob) confirmSnapshot(snapshot *client.Snapshot) error {
	j.snapshot = snapshot
	if j.isPublished {
		j.published = snapshot
		j.reportProblem("")
	} else if j.published == nil {
		return nil
	}
	difference := j.directory.Verify(j.published)
	if difference == nil {
		// A local change can also come after Verify. An error of the disk recurs in Publish.
		status, err := j.directory.Confirm(j.published)
		if err == nil {
			return j.maybeRunHook(status)
		}
		difference = err
	}
	j.printNote("repairing the copy: %v", difference)
	status, err := j.directory.Publish(j.ctx, j.published)
	if err != nil {
		return err
	}
	return j.announceVersion(status)
}

// writeSnapshot keeps the version of an earlier process if that has the files of the first snapshot.
func (j *mirrorJob) writeSnapshot(snapshot *client.Snapshot) (mirrordirectory.Status, error) {
	if j.snapshot == nil && j.directory.Verify(snapshot) == nil {
		return j.directory.Confirm(snapshot)
	}
	return j.directory.Publish(j.ctx, snapshot)
}

func (j *mirrorJob) publishSnapshot(snapshot *client.Snapshot) error {
	status, err := j.writeSnapshot(snapshot)
	j.snapshot, j.isPublished = snapshot, err == nil
	if errors.Is(err, mirrordirectory.ErrUnrepresentable) && !j.isOnce {
		j.reportProblem(fmt.Sprintf("the copy is not updated: %v", err))
		return nil
	} else if err != nil {
		return err
	}
	j.published = snapshot
	j.reportProblem("")
	return j.announceVersion(status)
}

func (j *mirrorJob) announceVersion(status mirrordirectory.Status) error {
	err := j.printResult(status, func() {
		j.printLine("revision %d: %d files, confirmed at %s", status.Revision, status.FileCount, status.ConfirmedAt.Format(time.RFC3339))
	})
	if err != nil {
		return err
	}
	j.isHookDue = j.hook != nil
	return j.maybeRunHook(status)
}

// maybeRunHook returns a failure of COMMAND only with --once. Otherwise the next confirmation or version repeats it.
func (j *mirrorJob) maybeRunHook(status mirrordirectory.Status) error {
	if !j.isHookDue {
		return nil
	}
	stdout := j.command.OutOrStdout()
	if j.isJSON {
		stdout = j.stderr
	}
	err := j.hook.run(j.ctx, status, stdout, j.stderr)
	j.isHookDue = err != nil
	if err != nil && j.ctx.Err() != nil { // A service manager also signals COMMAND, which may fail first.
		return context.Cause(j.ctx)
	}
	if err == nil || j.isOnce {
		return err
	}
	j.printNote("%v; it will run again", err)
	return nil
}

// reportProblem prints problem when it begins, and a note when an empty one ends it.
func (j *mirrorJob) reportProblem(problem string) {
	if problem != j.lastProblem {
		j.lastProblem = problem
		j.printNote("%s", cmp.Or(problem, "the copy is current again"))
	}
}
