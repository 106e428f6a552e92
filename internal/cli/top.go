package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	clearScreen = "\x1b[H\x1b[2J"
	// topTableCount is the number of tables on the screen, and topFixedLineCount that of the lines outside their rows.
	topTableCount     = 5
	topFixedLineCount = 2*topTableCount + 3
)

type topFlags struct {
	duration time.Duration
	limit    uint32
	sort     string
	isOnce   bool
}

func newTopCommand() *cobra.Command {
	var f topFlags
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest clients and paths of the cell",
		Long: "Count the requests to all members for --duration, and show the busiest principals, hosts, paths and locks.\n" +
			"On a terminal it repeats until Ctrl-C, unless --json or --once is set. It needs the admin permission on /.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.DurationVar(&f.duration, "duration", wire.DefaultTrafficDuration, "how long to count")
	flags.Uint32Var(&f.limit, "limit", wire.DefaultTrafficRows, "rows in each table; a terminal shows fewer by default if they do not fit")
	flags.StringVar(&f.sort, "sort", "requests", `rank by "requests" or by "bytes"`)
	flags.BoolVar(&f.isOnce, "once", false, "print one result, also on a terminal")
	return newClientCommand(command, f.run)
}

func (f *topFlags) validate() error {
	switch {
	case f.duration < time.Millisecond || f.duration > wire.MaxTrafficDuration:
		return newUsageError("--duration is %v, expected 1ms to %v", f.duration, wire.MaxTrafficDuration)
	case f.limit < 1 || f.limit > wire.MaxTrafficRows:
		return newUsageError("--limit is %d, expected 1 to %d", f.limit, wire.MaxTrafficRows)
	case f.sort != "requests" && f.sort != "bytes":
		return newUsageError(`--sort is %q, expected "requests" or "bytes"`, f.sort)
	}
	return nil
}

func (f *topFlags) run(i *invocation, _ []string) error {
	if err := f.validate(); err != nil {
		return err
	}
	i.timeout += f.duration
	for {
		request := &wire.GetTraffic{DurationMs: uint32(f.duration.Milliseconds()), MaxRows: f.limit, OrderByBytes: f.sort == "bytes"}
		lineCount, isTerminal := getTerminalHeight(i.command.OutOrStdout())
		refreshes := isTerminal && !i.isJSON && !f.isOnce
		if refreshes && lineCount > 0 && !i.command.Flags().Changed("limit") {
			request.MaxRows = min(f.limit, uint32(max((lineCount-topFixedLineCount)/topTableCount, 1)))
		}
		response, err := i.execute(&wire.Request{Operation: &wire.Request_GetTraffic{GetTraffic: request}})
		if err != nil {
			return err
		}
		if refreshes {
			fmt.Fprint(i.stdout, clearScreen)
		}
		traffic := apijson.NewTraffic(response)
		err = i.printResult(traffic, func() { printTraffic(i.printer, traffic) })
		if err != nil || !refreshes {
			return err
		}
	}
}

// getTerminalHeight returns 0 lines if the terminal does not know its size.
func getTerminalHeight(output io.Writer) (lineCount int, isTerminal bool) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, false
	}
	size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	if err != nil {
		return 0, false
	}
	return int(size.Row), true
}

func printTraffic(p *printer, traffic apijson.Traffic) {
	p.printLine("%.1f requests/s, %.0f bytes/s in, %.0f bytes/s out, over %v", traffic.Total.RequestsPerSecond,
		traffic.Total.RequestBytesPerSecond, traffic.Total.ResponseBytesPerSecond, time.Duration(traffic.DurationMs)*time.Millisecond)
	if len(traffic.MissingMembers) > 0 {
		p.printLine("Not counted, because they did not answer: %s", strings.Join(traffic.MissingMembers, ", "))
	}
	printTrafficTable(p, traffic.Principals, "PRINCIPAL")
	printTrafficTable(p, traffic.Hosts, "HOST")
	printTrafficTable(p, traffic.Clients, "PRINCIPAL", "HOST")
	printTrafficTable(p, traffic.Paths, "PATH")
	printTrafficTable(p, traffic.Locks, "LOCK")
}

func printTrafficTable(p *printer, rows []apijson.TrafficRow, nameHeadings ...any) {
	if len(rows) == 0 {
		return
	}
	p.printLine("")
	p.printRow(append([]any{"REQUESTS/S", "BYTES IN/S", "BYTES OUT/S"}, nameHeadings...)...)
	for _, row := range rows {
		cells := []any{fmt.Sprintf("%.1f", row.RequestsPerSecond), uint64(row.RequestBytesPerSecond), uint64(row.ResponseBytesPerSecond)}
		if row.Principal != nil {
			cells = append(cells, *row.Principal)
		}
		if name := row.Host + row.Path; name != "" { // No row has both.
			cells = append(cells, name)
		}
		p.printRow(cells...)
	}
}
