package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/shellword"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

const (
	defaultRequestTimeout = 15 * time.Second
	// closeTimeout bounds the closing of sessions at exit. A session that stays open expires.
	closeTimeout = 5 * time.Second
)

// invocation is one run of a command that is a client of a cell.
type invocation struct {
	*printer
	ctx     context.Context
	command *cobra.Command
	config  client.Config
	tls     tlsFlags
	// timeout bounds each request, including its retries.
	timeout time.Duration
	// cell is nil until the first request, so invalid input is reported without a connection.
	cell *client.Client
}

// newClientCommand adds the flags of all client commands to command and makes it call run. A command
// that gives --timeout another meaning registers that flag first.
func newClientCommand(command *cobra.Command, run func(i *invocation, arguments []string) error) *cobra.Command {
	i := &invocation{command: command, timeout: defaultRequestTimeout}
	flags := command.Flags()
	flags.StringSliceVar(&i.config.Endpoints, "endpoints", nil,
		"client `addresses` of the replicas, as HOST:PORT,... (default: those of 'lockcell dev')")
	flags.StringVar(&i.config.Zone, "zone", "", "`name` of this machine's zone, whose members the client prefers")
	i.tls.register(flags)
	flags.BoolVar(&i.config.Insecure, "insecure", os.Getenv(insecureClientVariable) == "true",
		"without TLS, also use replicas that another user of this machine runs")
	registerJSONFlag(command)
	if flags.Lookup("timeout") == nil {
		flags.DurationVar(&i.timeout, "timeout", defaultRequestTimeout, "time limit of each request, including retries")
	}
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = i.completeArgument
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := i.resolveFlags(); err != nil {
			return err
		}
		defer i.close()
		return cmp.Or(run(i, arguments), i.flush())
	}
	return command
}

// resolveFlags validates the flags.
func (i *invocation) resolveFlags() error {
	i.ctx, i.printer = i.command.Context(), newPrinter(i.command)
	if err := i.setTimeout(i.timeout); err != nil {
		return err
	}
	if usesDefaultEndpoints(i.command) {
		for index := range defaultDevReplicaCount {
			i.config.Endpoints = append(i.config.Endpoints, formatDevAddress(defaultDevBasePort, index))
		}
	}
	if len(i.config.Endpoints) == 0 {
		return newUsageError("--endpoints is empty")
	}
	for index, endpoint := range i.config.Endpoints {
		i.config.Endpoints[index] = strings.TrimSpace(endpoint)
		if _, _, err := net.SplitHostPort(endpoint); err != nil || strings.Contains(endpoint, "/") {
			return newUsageError("endpoint %q is not HOST:PORT; use the --listen-client address of a replica", endpoint)
		}
	}
	usesTLS, err := i.tls.isEnabled()
	if usesTLS {
		i.config.Credentials, err = client.LoadCredentials(i.tls.caFile, i.tls.certificateFile, i.tls.keyFile)
	}
	return err
}

func (i *invocation) setTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return newUsageError("--timeout is %v, expected a positive duration", timeout)
	}
	i.timeout = timeout
	return nil
}

func usesDefaultEndpoints(command *cobra.Command) bool { return !command.Flags().Changed("endpoints") }

func (i *invocation) newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(i.ctx, i.timeout)
}

// startPolling returns a context that ends after timeout, and limits each later request to defaultStatusTimeout.
func (i *invocation) startPolling(timeout time.Duration) (context.Context, context.CancelFunc, error) {
	if err := i.setTimeout(timeout); err != nil {
		return nil, nil, err
	}
	ctx, cancel := i.newRequestContext()
	i.timeout = defaultStatusTimeout
	return ctx, cancel, nil
}

// connect sets i.cell. After it has succeeded, execute is safe for concurrent use.
func (i *invocation) connect() (err error) {
	if i.cell == nil {
		ctx, cancel := i.newRequestContext()
		defer cancel()
		i.cell, err = client.New(ctx, i.config)
	}
	if err = i.annotateTimeout(err); errors.Is(err, client.ErrUnavailable) && usesDefaultEndpoints(i.command) {
		return addHint(err, "Start a local cell with 'lockcell dev', or name a cell with --endpoints or LOCKCELL_ENDPOINTS.")
	}
	return err
}

func (i *invocation) annotateTimeout(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the cell did not answer within %v: %w", i.timeout, err)
	}
	return err
}

func (i *invocation) close() {
	if i.cell == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(i.ctx), closeTimeout)
	defer cancel()
	if err := i.cell.Close(ctx); err != nil {
		i.printNote("the session was not closed and will expire: %v", err)
	}
}

// execute sends request until it is answered or --timeout has passed.
func (i *invocation) execute(request *wire.Request) (*wire.Response, error) {
	return i.sendRequest(request, false)
}

// sendRequest is execute. With hasOptionalKey, it sets request.Id to nil if the cell's disks have no space for the key.
func (i *invocation) sendRequest(request *wire.Request, hasOptionalKey bool) (*wire.Response, error) {
	if err := convertFailure(wire.ValidateRequest(request)); err != nil {
		return nil, err
	}
	if err := i.connect(); err != nil {
		return nil, err
	}
	ctx, cancel := i.newRequestContext()
	defer cancel()
	if hasOptionalKey {
		ctx = rawclient.WithOptionalKey(ctx)
	}
	response, err := rawclient.Execute(ctx, i.cell, request)
	return response, i.annotateTimeout(err)
}

// executeMutation executes a mutation under requestID or, if that is empty, a random ID. After an unknown
// outcome the user can repeat the command with that ID.
func (i *invocation) executeMutation(requestID string, request *wire.Request) (*wire.Response, error) {
	mayBeRepeated := requestID != ""
	requestID = cmp.Or(requestID, rand.Text())
	request.Id = &wire.RequestId{Key: requestID}
	// Full disks refuse a write in any case, so it keeps its key.
	isWrite := slices.ContainsFunc(request.GetTransaction().GetOperations(),
		func(operation *wire.FileOperation) bool { return operation.GetKind() == wire.FileOperation_PUT })
	response, err := i.sendRequest(request, !mayBeRepeated && !isWrite)
	// These failures precede the lookup of the stored result.
	if code := getErrorCode(err); mayBeRepeated && (code.IsRetryable() || code == wire.Code_UNAUTHENTICATED) {
		err = convertFailure(wire.NewError(wire.Code_OUTCOME_UNKNOWN, "an earlier command with this request ID may have taken effect; this one failed: %v", err))
	}
	if getErrorCode(err) == wire.Code_OUTCOME_UNKNOWN && request.Id != nil && i.command.Flags().Lookup("request-id") != nil {
		err = addHint(err, fmt.Sprintf("Repeat the command with --request-id %s to make it take effect exactly once.", shellword.Quote(requestID)))
	}
	return response, err
}

// printResponse executes request and prints the converted response, as JSON or with printText.
func printResponse[Result any](i *invocation, request *wire.Request, convert func(*wire.Response) Result, printText func(*printer, Result)) error {
	response, err := i.execute(request)
	if err != nil {
		return err
	}
	result := convert(response)
	return i.printResult(result, func() { printText(i.printer, result) })
}

// changeSettings executes a mutation that returns only a revision, which is printed with --json.
func (i *invocation) changeSettings(request *wire.Request) error {
	response, err := i.executeMutation("", request)
	if err != nil {
		return err
	}
	return i.printResult(apijson.NewRevision(response), nil)
}

func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary}
	group.AddCommand(subcommands...)
	return group
}
