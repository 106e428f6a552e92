package compatibility

import (
	"log"
	"os"
	"testing"

	"github.com/rookline/lockcell/internal/storage/continuity"
)

// runtimeDirectory holds the continuity records of the replicas that start on a fixture. All copies of a fixture have
// one Raft ID, so in the default directory a concurrent run of these tests would remove the records as obsolete.
var runtimeDirectory string

func TestMain(m *testing.M) {
	var err error
	if runtimeDirectory, err = os.MkdirTemp(continuity.DefaultDirectory, "lockcell-test-"); err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := os.RemoveAll(runtimeDirectory); err != nil {
		log.Fatal(err)
	}
}
