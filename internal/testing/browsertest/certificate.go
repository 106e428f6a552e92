package browsertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const removalRetryInterval = 10 * time.Millisecond

// certificatePreferences selects the client certificate for loopback, because a headless browser has no dialog for
// that.
const certificatePreferences = `{"profile": {"content_settings": {"exceptions": {"auto_select_certificate":
	{"https://127.0.0.1:*,*": {"setting": {"filters": [{}]}}}}}}}`

// StartWithCertificate starts a browser that trusts the CA of files and presents their certificate. Both are installed
// in a temporary home directory.
func StartWithCertificate(t testing.TB, files pki.Files) *Browser {
	t.Helper()
	homeDirectory := t.TempDir()
	// Child processes of the browser can write to its profile for a moment after it has exited.
	t.Cleanup(func() {
		require.Eventually(t, func() bool {
			return os.RemoveAll(homeDirectory) == nil
		}, celltest.Timeout, removalRetryInterval)
	})
	databaseDirectory := filepath.Join(homeDirectory, ".pki", "nssdb")
	profileDirectory := filepath.Join(homeDirectory, "Default")
	require.NoError(t, os.MkdirAll(databaseDirectory, 0o700))
	require.NoError(t, os.MkdirAll(profileDirectory, 0o700))
	require.NoError(t,
		os.WriteFile(filepath.Join(profileDirectory, "Preferences"), []byte(certificatePreferences), 0o600))
	database, bundlePath := "sql:"+databaseDirectory, filepath.Join(homeDirectory, "client.p12")
	for _, command := range [][]string{
		{
			"openssl", "pkcs12", "-export", "-in", files.Certificate, "-inkey", files.Key, "-out", bundlePath,
			"-passout", "pass:test",
		},
		{"certutil", "-d", database, "-N", "--empty-password"},
		{"certutil", "-d", database, "-A", "-n", "lockcell CA", "-t", "C,,", "-i", files.CA},
		{"pk12util", "-d", database, "-i", bundlePath, "-W", "test"},
	} {
		output, err := exec.CommandContext(t.Context(), celltest.FindProgram(t, command[0]),
			command[1:]...).CombinedOutput()
		require.NoError(t, err, "%q: %s", command, output)
	}
	return startWithOptions(t, chromedp.Env("HOME="+homeDirectory), chromedp.UserDataDir(homeDirectory))
}
