package cli

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func TestCertCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, step := range []struct {
		commandLine    string
		isSuccess      bool
		expectedOutput string
	}{
		{"issue alice", false, "create-ca"},
		{"create-ca --days 0", false, "expected 1 to 36500"},
		{"create-ca", true, "certs/ca.crt"},
		{"issue r1 --role replica --hosts r1.example.com,192.0.2.1", true, "certs/r1.key"},
		{"create-ca", false, "file exists"},
		{"issue r1", false, "file exists"},
		{"issue ca", false, "file exists"},
		{"issue r1 --output-dir renewed", true, "renewed/r1.crt"},
		{"issue ../r2", false, "slash"},
		{"issue *", false, "invalid certificate name"},
		{"issue r2 --role primary", false, "--help"},
		{"issue r3 --role Voter --output-dir renewed", true, "renewed/r3.crt"},
		{"show renewed/r3.crt", true, "replica"},
		{"issue r2 --role replica --hosts r2:7401", false, "without a port"},
		{"issue alice --hosts example.com", false, "only a replica"},
		{"show certs/r1.crt", true, "r1.example.com"},
		{"show renewed/r1.crt", true, "client"},
		{"show certs/r1.key", false, "no PEM certificate"},
	} {
		var output strings.Builder
		exitCode := Run(t.Context(), strings.Fields("cert "+step.commandLine), nil, &output, &output)
		require.Equal(t, step.isSuccess, exitCode == exitSuccess, "%s: %s", step.commandLine, &output)
		require.Contains(t, output.String(), step.expectedOutput, step.commandLine)
	}

	credentials, err := pki.Load(pki.Files{CA: "certs/ca.crt", Certificate: "certs/r1.crt", Key: "certs/r1.key"})
	require.NoError(t, err)
	require.NoError(t, credentials.CheckReplica("r1"))
	entries, err := os.ReadDir("certs")
	require.NoError(t, err)
	require.Len(t, entries, 4, "a failed command leaves no file")
	for _, path := range []string{"certs/ca.key", "certs/r1.key"} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
}

func TestUnusableCredentialsNameTheCause(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	files := cell.Authority.Issue("admin", pki.RoleOperator)
	runner = runner.withFlags(celltest.BuildTLSArguments(files)...)
	authority, err := tls.X509KeyPair(cell.Authority.CertificatePEM, cell.Authority.KeyPEM)
	require.NoError(t, err)
	issued, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	for startOffset, expectedMessage := range map[time.Duration]string{time.Hour: `"admin" is not yet valid`, -2 * time.Hour: `"admin" has expired`} {
		issued.Leaf.NotBefore = time.Now().Add(startOffset)
		issued.Leaf.NotAfter = issued.Leaf.NotBefore.Add(time.Hour)
		encoded, err := x509.CreateCertificate(rand.Reader, issued.Leaf, authority.Leaf, issued.Leaf.PublicKey, authority.PrivateKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
		runner.run("ls").requireExit(exitAccessDenied, expectedMessage)
	}
	for _, block := range []*pem.Block{
		{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte("ciphertext")},
		{Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}, Bytes: []byte("ciphertext")},
	} {
		require.NoError(t, os.WriteFile(files.Key, pem.EncodeToMemory(block), 0o600))
		runner.run("ls").requireExit(exitFailure, "the private key is encrypted")
	}
}

// The cell may have grown since --peers was written, and its first member then sends snapshots to the others.
func TestReplicaThatIsItsOnlyPeerNeedsTheKeyUsageClientAuth(t *testing.T) {
	issuer := pkitest.NewAuthority(t)
	files := issuer.Issue("r1", pki.RoleReplica)
	authority, err := tls.X509KeyPair(issuer.CertificatePEM, issuer.KeyPEM)
	require.NoError(t, err)
	issued, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	issued.Leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	encoded, err := x509.CreateCertificate(rand.Reader, issued.Leaf, authority.Leaf, issued.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))

	// The data directory is a file, so that a replica which accepts the certificate does not start either.
	arguments := append([]string{
		"serve", "--name=r1", "--peers=r1=127.0.0.1:7601", "--data-dir=" + files.CA,
		"--listen-peer=127.0.0.1:0", "--listen-client=127.0.0.1:0", "--listen-http=127.0.0.1:0",
	}, celltest.BuildTLSArguments(files)...)
	commandRunner{t: t}.run(arguments...).requireExit(exitFailure, "needs the key usage clientAuth")
}
