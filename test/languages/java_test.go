package languages

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

const sampleFormat = `import com.rookline.lockcell.*;
import java.time.Duration;

class Samples {
  public static void main(String[] arguments) throws Exception {
%s
  }
}
`

// startCellForJava also returns the class path of the Java client.
func startCellForJava(t *testing.T, usesTLS bool) (cell *celltest.Cell, classPath string) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test mostly drives other processes")
	}
	classPath = celltest.BuildJavaClient(t)
	return celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: usesTLS}), classPath
}

func formatTLSVariables(prefix string, files pki.Files) []string {
	return []string{
		prefix + "_TLS_CA=" + files.CA, prefix + "_TLS_CERT=" + files.Certificate, prefix + "_TLS_KEY=" + files.Key,
	}
}

func newWorkerCommand(t *testing.T, cell *celltest.Cell, program string, arguments ...string) *exec.Cmd {
	t.Helper()
	var httpAddresses []string
	for _, replica := range cell.Replicas {
		httpAddresses = append(httpAddresses, replica.HTTPAddress)
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(append(os.Environ(), formatTLSVariables("LOCKCELL", cell.OperatorFiles)...),
		"LOCKCELL_ENDPOINTS="+strings.Join(cell.Endpoints(), ","),
		"LOCKCELL_HTTP_ENDPOINTS="+strings.Join(httpAddresses, ","),
		"PYTHONPATH=../../clients/python/src", "JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1")
	command.Stdout, command.Stderr = t.Output(), t.Output()
	return command
}

func TestJavaUnitTests(t *testing.T) {
	cell, _ := startCellForJava(t, true)
	maven := newWorkerCommand(t, cell, "mvn", "--batch-mode", "--quiet", "--settings", "debian-settings.xml",
		"-DfailIfNoTests", "surefire:test")
	maven.Dir = "../../clients/java"
	maven.Env = append(maven.Env,
		formatTLSVariables("FOREIGN", pkitest.NewAuthority(t).Issue("foreign", pki.RoleOperator))...)
	require.NoError(t, maven.Run())
}

func TestJavaGuideSamplesRunOutsideTheCheckout(t *testing.T) {
	cell, classPath := startCellForJava(t, false)
	directory := t.TempDir()
	source := fmt.Sprintf(sampleFormat, doctest.ReadCodeBlocks(t, "../../docs/guides/java-client.md", "java"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "Samples.java"), []byte(source), 0o600))
	builtJar, dependencies, _ := strings.Cut(classPath, ":")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", builtJar, filepath.Join(directory, "client.jar")).Run())
	samples := newWorkerCommand(t, cell, "java", "-ea", "-cp", "client.jar:"+dependencies, "Samples.java")
	samples.Dir = directory
	require.NoError(t, samples.Run())
	celltest.RequireContent(t, celltest.ConnectClient(t, cell.Endpoints()...), "/state/7", "booked")
}

func TestJavaExampleWorkerCountsAndDrains(t *testing.T) {
	cell, _ := startCellForJava(t, false)
	worker := newWorkerCommand(t, cell, "../../examples/java-worker/run", "/counters", "1")
	require.NoError(t, worker.Start())
	operator := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	celltest.WaitUntil(t, func() error {
		file, err := operator.Get(t.Context(), "/counters-state/0")
		if err == nil && file.ModifyRevision == file.CreateRevision {
			return fmt.Errorf("the counter is %q, expected a second write", file.Content)
		}
		return err
	})
	require.NoError(t, worker.Process.Signal(syscall.SIGTERM))
	require.EqualError(t, worker.Wait(), "exit status 143")
	require.NoError(t, operator.DeleteGroup(celltest.NewContext(t), "/counters"), "the worker has not left")
}
