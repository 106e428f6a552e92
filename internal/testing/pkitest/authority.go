// Package pkitest issues certificates for tests, in temporary directories.
package pkitest

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
)

// Authority is a CA that fails its test on any error.
type Authority struct {
	pki.KeyPair
	t testing.TB
}

// NewAuthority creates a CA.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	pair, err := pki.CreateAuthority("test CA", 0)
	require.NoError(t, err)
	return &Authority{KeyPair: pair, t: t}
}

// Issue writes a certificate, its key and a private copy of the CA certificate. A replica's
// certificate is valid on loopback.
func (a *Authority) Issue(name string, role pki.Role) pki.Files {
	directory := a.t.TempDir()
	files := pki.Files{
		CA:          filepath.Join(directory, "ca.crt"),
		Certificate: filepath.Join(directory, "tls.crt"),
		Key:         filepath.Join(directory, "tls.key"),
		Logger:      slog.New(slog.DiscardHandler),
	}
	WriteBundle(a.t, files.CA, a)
	a.Reissue(files, name, role)
	return files
}

// Reissue replaces the certificate and key in files.
func (a *Authority) Reissue(files pki.Files, name string, role pki.Role) {
	request := pki.CertificateRequest{Name: name, Role: role}
	if role.ServesClients() {
		request.Hosts = []string{"localhost", "127.0.0.1"}
	}
	pair, err := pki.IssueCertificate(a.KeyPair, request)
	require.NoError(a.t, err)
	replaceFile(a.t, files.Certificate, pair.CertificatePEM)
	replaceFile(a.t, files.Key, pair.KeyPEM)
}

// IssueWorkload is like Issue, for a certificate that has uris as its only names, as a SPIFFE certificate does.
func (a *Authority) IssueWorkload(uris ...string) pki.Files {
	files := a.Issue("workload", pki.RoleClient)
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(a.t, err)
	signer, err := tls.X509KeyPair(a.CertificatePEM, a.KeyPEM)
	require.NoError(a.t, err)
	template := *pair.Leaf
	template.Subject, template.RawSubject = pkix.Name{Organization: []string{"SPIRE"}}, nil
	for _, text := range uris {
		uri, err := url.Parse(text)
		require.NoError(a.t, err)
		template.URIs = append(template.URIs, uri)
	}
	encoded, err := x509.CreateCertificate(rand.Reader, &template, signer.Leaf, pair.Leaf.PublicKey, signer.PrivateKey)
	require.NoError(a.t, err)
	replaceFile(a.t, files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	return files
}

// Load issues and loads a certificate.
func (a *Authority) Load(name string, role pki.Role) *pki.Credentials {
	credentials, err := pki.Load(a.Issue(name, role))
	require.NoError(a.t, err)
	return credentials
}

// WriteBundle replaces the file at path with the certificates of authorities.
func WriteBundle(t testing.TB, path string, authorities ...*Authority) {
	t.Helper()
	var bundle []byte
	for _, authority := range authorities {
		bundle = append(bundle, authority.CertificatePEM...)
	}
	replaceFile(t, path, bundle)
}

func replaceFile(t testing.TB, path string, content []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}
