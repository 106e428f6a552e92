package pki_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// writeChain returns the files of the replica r1, whose certificate outlasts its intermediate CA.
func writeChain(t *testing.T, intermediateExpiry time.Time, usages ...x509.ExtKeyUsage) pki.Files {
	t.Helper()
	files := pkitest.NewAuthority(t).Issue("r1", pki.RoleReplica)
	files.Logger, files.ReplicaName = slog.New(slog.DiscardHandler), "r1"
	replica, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	if usages != nil {
		replica.Leaf.ExtKeyUsage = usages
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	newAuthority := func(name string, expiry time.Time) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	}
	signCertificate := func(template, parent *x509.Certificate, publicKey any) []byte {
		encoded, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, key)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	}
	root, intermediate := newAuthority("root", replica.Leaf.NotAfter), newAuthority("intermediate", intermediateExpiry)
	chain := slices.Concat(signCertificate(replica.Leaf, intermediate, replica.Leaf.PublicKey), signCertificate(intermediate, root, key.Public()))
	require.NoError(t, os.WriteFile(files.Certificate, chain, 0o600))
	require.NoError(t, os.WriteFile(files.CA, signCertificate(root, root, key.Public()), 0o600))
	return files
}

func TestCredentialsExpireWithTheirIntermediate(t *testing.T) {
	expected := time.Now().Add(time.Hour).Truncate(time.Second).UTC()
	require.Equal(t, expected, load(t, writeChain(t, expected)).GetExpiryTime())
}

func TestReplicaKeepsItsCertificateIfPeersWouldRefuseTheNext(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		files := writeChain(t, time.Now().Add(time.Hour))
		credentials := load(t, files)
		info, err := os.Stat(files.Certificate)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(files.Certificate, info.Size()-100))
		time.Sleep(pki.ReloadInterval)
		require.NoError(t, credentials.CheckReplica("r1"), "the truncated file is in use")

		pkitest.NewAuthority(t).Reissue(files, "r1", pki.RoleClient)
		time.Sleep(pki.ReloadInterval)
		require.NoError(t, credentials.CheckReplica("r1"), "the client certificate is in use")
	})
}

func TestReplicaCertificateNeedsBothKeyUsages(t *testing.T) {
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		_, err := pki.Load(writeChain(t, time.Now().Add(time.Hour), usage))
		require.ErrorContains(t, err, "key usage")
	}
}
