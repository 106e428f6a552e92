// Command lockcell is the server, the command-line client and the drill runner of lockcell, a
// replicated lock and small-file service.
package main

import (
	"os"

	"github.com/rookline/lockcell/internal/cli"
	"github.com/rookline/lockcell/internal/companion"
)

func main() {
	companion.MaybeRun()
	os.Exit(cli.Main())
}
