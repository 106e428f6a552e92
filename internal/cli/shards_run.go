//go:build linux

package cli

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const runShardsHelp = `Join the shard group GROUP and run COMMAND as its worker.

COMMAND reads one JSON object per line from its standard input, answers on its standard output, and logs to
its standard error:

  to COMMAND    {"type":"acquired","index":7,"lock":"/dispatch/shards/7","sequencer":"1799382000000001"}
  to COMMAND    {"type":"revoke","index":7}
  from COMMAND  {"type":"released","index":7}    answers a revoke, after all work on the shard has ended
  from COMMAND  {"type":"failed","index":7}      reports a failure, with an optional "message"; a revoke follows

With --prepare, a shard stays with its previous owner until COMMAND has loaded it. "acquired" can also come
without a preparation, or before its answer.

  to COMMAND    {"type":"prepare","index":7}
  from COMMAND  {"type":"prepared","index":7}    or "failed"
  to COMMAND    {"type":"cancel","index":7}      the shard does not come after all

Neither COMMAND nor any process that it starts outlives its ownership. If the session cannot be renewed, every
shard is revoked when a quarter of the lease is left. Unless COMMAND releases them all, its processes get
SIGTERM when a twelfth is left and SIGKILL at the end of the lease, even if lockcell is stopped. They get
SIGKILL at once if lockcell dies.

SIGTERM or SIGINT revokes every shard, hands each over when it is released, and then closes the standard input
of COMMAND. A second signal is passed to COMMAND.`

type runShardsFlags struct {
	name, value           string
	weight                int
	labels                []string
	prepares              bool
	lease, releaseTimeout time.Duration
}

func newRunShardsCommand() *cobra.Command {
	var f runShardsFlags
	command := &cobra.Command{
		Use:     "run GROUP [flags] -- COMMAND...",
		Short:   "Run a program in any language as a worker of a group",
		Long:    runShardsHelp,
		Example: "  lockcell shards run /dispatch --name a --value 10.0.0.7:8080 -- node worker.js",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New(`expected one GROUP, then "--" and a COMMAND`)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.name, "name", "", "name of the worker, to which cordons and pins refer (default: HOST:PID)")
	flags.IntVar(&f.weight, "weight", 1, "the worker's share of the shards, relative to the other workers")
	flags.StringVar(&f.value, "value", "", "text that routers see for each shard of the worker, such as an address")
	flags.StringArrayVar(&f.labels, "label", nil, "a label `KEY=VALUE` of the worker, to which cordons refer; can be repeated")
	flags.BoolVar(&f.prepares, "prepare", false, "let COMMAND load a shard before its previous owner gives it up")
	flags.DurationVar(&f.lease, "lease", wire.DefaultSessionLease, "how long the shards stay owned after this process dies")
	flags.DurationVar(&f.releaseTimeout, "release-timeout", 30*time.Second, "end COMMAND if it has not answered a revoke in this time")
	return newClientCommand(command, f.run)
}

func (f *runShardsFlags) validate() error {
	switch {
	case f.weight < 1:
		return newUsageError("--weight is %d, expected at least 1", f.weight)
	case f.releaseTimeout <= 0:
		return newUsageError("--release-timeout is %v, expected a positive duration", f.releaseTimeout)
	}
	return cmp.Or(validateLeaseFlag(f.lease), convertFailure(wire.ValidateLabels(f.labels...)))
}

func (f *runShardsFlags) run(i *invocation, arguments []string) error {
	restoreIgnoredSignals()
	if err := cmp.Or(f.validate(), convertFailure(wire.ValidatePath(arguments[0]))); err != nil {
		return err
	}
	command, err := findCommand(arguments[1:])
	if err != nil {
		return err
	}
	if err := i.connect(); err != nil {
		return err
	}
	name := cmp.Or(f.name, formatDefaultSessionName())
	// A full standard error must not delay the release of a shard.
	command.Stderr = i.stderr
	i.stderr = queueStandardError(i.command)
	job := newShardJob(i, f.lease, f.releaseTimeout)
	defer close(job.exited)
	ctx, cancel := i.newRequestContext()
	defer cancel()
	config := shards.Config{
		Path: arguments[0], Name: name, Weight: f.weight, Value: []byte(f.value), Labels: wire.ParseLabels(f.labels),
		SessionOptions: []client.SessionOption{client.WithName(name), client.WithLease(f.lease)},
		Logger:         slog.New(slog.NewTextHandler(i.stderr, nil)),
	}
	if f.prepares {
		config.Prepare = job.prepareShard
	}
	// Closing the client ends the session, which hands over the shards that COMMAND owned at its exit.
	job.worker, err = shards.Join(ctx, i.cell, config, job.serveShard)
	if rejection, isRejected := errors.AsType[*client.Error](err); isRejected && errors.Is(err, client.ErrNotFound) {
		return addGroupHint(rejection)
	} else if err != nil {
		return convertAcquireError(i.annotateTimeout(err))
	}
	command.Env = i.buildEnvironment(nil)
	return job.run(command)
}
