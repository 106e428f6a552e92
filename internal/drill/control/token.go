package control

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"github.com/rookline/lockcell/internal/drill/textfile"
)

// minTokenBytes is the length of 128 random bits in hexadecimal.
const minTokenBytes = 32

// ErrTokenMismatch means that the other side of a connection has a different token.
var ErrTokenMismatch = errors.New("the runner and the agent have different tokens")

// LoadTLSConfig returns the configuration of both ends of a connection between runner and agent.
//
// Both ends derive one key pair from the token in the file at tokenPath and accept only a peer that
// proves possession of it. Unlike certificates from a CA, this depends on neither host names nor
// wall clocks, which a drill may change.
func LoadTLSConfig(tokenPath string) (*tls.Config, error) {
	token, err := readToken(tokenPath)
	if err != nil {
		return nil, err
	}
	seed, err := hkdf.Key(sha256.New, []byte(token), nil, "lockcell drill agent", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection replaces the verification of a chain
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return ErrTokenMismatch
			}
			return nil
		},
	}, nil
}

func readToken(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", fmt.Errorf("read the token: %w", err)
	}
	defer file.Close()
	lines, err := textfile.ReadLines(path, file)
	if err != nil {
		return "", err
	}
	if len(lines) != 1 || len(lines[0].Text) < minTokenBytes {
		return "", fmt.Errorf("%s: expected one line of at least %d random characters, as from `openssl rand -hex 32`",
			path, minTokenBytes)
	}
	return lines[0].Text, nil
}
