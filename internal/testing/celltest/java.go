package celltest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// javaBuildFiles are installed by the Debian packages that clients/java/build.sh needs.
var javaBuildFiles = []string{
	"/usr/share/java/netty-codec-http2.jar", "/usr/share/java/gson.jar", "/usr/share/java/junit-jupiter-engine.jar",
	"/usr/share/maven-repo/org/apache/maven/plugins/maven-compiler-plugin",
	"/usr/share/maven-repo/org/apache/maven/plugins/maven-jar-plugin",
	"/usr/share/maven-repo/org/apache/maven/plugins/maven-resources-plugin",
	"/usr/share/maven-repo/org/apache/maven/plugins/maven-surefire-plugin",
}

// FindJavaBuildProblem returns the reason why this machine cannot build the Java client, or nil.
func FindJavaBuildProblem() error {
	for _, path := range javaBuildFiles {
		if _, err := os.Stat(path); err != nil {
			return err
		}
	}
	_, err := exec.LookPath("mvn")
	return err
}

// BuildJavaClient returns the class path of the Java client, or calls ReportMissingProgram.
func BuildJavaClient(t testing.TB) string {
	t.Helper()
	if err := FindJavaBuildProblem(); err != nil {
		ReportMissingProgram(t, "the packages of docs/guides/java-client.md", err)
	}
	root, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}").Output()
	require.NoError(t, err)
	build := exec.CommandContext(t.Context(), filepath.Join(strings.TrimSpace(string(root)), "clients/java/build.sh"))
	build.Stderr = t.Output()
	classPath, err := build.Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(classPath))
}
