// Command lockcell is the server, the command-line client and the drill runner of lockcell, a
// replicated lock and small-file service.
package main

import (
	"os"

	"github.com/rookline/lockcell/internal/cli"
)

func main() {
	maybeRunCompanion()
	os.Exit(cli.Main())
}
