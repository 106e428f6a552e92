package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ReloadInterval is the minimum time between two reads of the files.
const ReloadInterval = time.Second

var byteOrderMark = []byte("\ufeff")

// Files names the PEM files of one process.
type Files struct {
	// CA holds one or more trusted CA certificates.
	CA          string
	Certificate string
	Key         string
	// ClientCA, unless it is empty, holds further CA certificates that can certify only the role client.
	ClientCA string
	// ReplicaName, unless it is empty, makes Load and each reload refuse a certificate that fails CheckReplica.
	ReplicaName string
	// IsGateway says that ReplicaName runs with --role gateway, and so may have a gateway certificate.
	IsGateway bool
	// Logger receives the result of each reload. nil selects slog.Default.
	Logger *slog.Logger
}

// Credentials are the last consistent content of Files. Each use reads the files again if the last
// read is over a second old, so there is no goroutine to stop. All methods are safe for concurrent use.
type Credentials struct {
	files   Files
	current atomic.Pointer[generation]

	reloadMutex sync.Mutex
	lastRead    time.Time
	lastProblem string
}

// fileContents holds the CA, certificate, key and client CA files.
type fileContents [4][]byte

// generation is one version of the files, with the caches that must not outlive it.
type generation struct {
	contents    fileContents
	certificate tls.Certificate
	chain       []*x509.Certificate
	expiryTime  time.Time
	authorities []*x509.Certificate
	roots       *x509.CertPool
	// clientAuthorities and clientRoots add the client CAs to authorities and roots.
	clientAuthorities []*x509.Certificate
	clientRoots       *x509.CertPool
	sessions          tls.ClientSessionCache
	// replicaChains maps the DER form of a verified replica certificate to its chains.
	replicaChains sync.Map
}

// Load reads files, of which only ClientCA is optional.
func Load(files Files) (*Credentials, error) {
	if files.CA == "" || files.Certificate == "" || files.Key == "" {
		return nil, errors.New("TLS requires all three of a CA file, a certificate file and a key file")
	}
	files.Logger = cmp.Or(files.Logger, slog.Default())
	c := &Credentials{files: files, lastRead: time.Now()}
	if _, err := c.reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Certificate returns the certificate in use.
func (c *Credentials) Certificate() *x509.Certificate { return c.getGeneration().certificate.Leaf }

// HasGatewayRole reports whether the certificate is a gateway's. It returns false for nil credentials, and reads no file.
func (c *Credentials) HasGatewayRole() bool {
	return c != nil && GetRole(c.current.Load().chain[0]) == RoleGateway
}

// GetExpiryTime returns when the certificate in use, or a CA on which it depends, expires.
func (c *Credentials) GetExpiryTime() time.Time { return c.getGeneration().expiryTime }

func (g *generation) computeExpiryTime() time.Time {
	chains, err := g.verifyChain(g.chain, x509.ExtKeyUsageAny)
	if err != nil {
		chains = [][]*x509.Certificate{g.chain}
	}
	var expiryTimes []time.Time
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		expiryTimes = append(expiryTimes, first.NotAfter)
	}
	return slices.MaxFunc(expiryTimes, time.Time.Compare)
}

// CheckReplica returns an error unless peers would accept these credentials from the replica name.
func (c *Credentials) CheckReplica(name string) error { return c.checkReplica(c.getGeneration(), name) }

func (c *Credentials) checkReplica(g *generation, name string) error {
	if GetRole(g.chain[0]) == RoleGateway && !c.files.IsGateway {
		return fmt.Errorf("certificate file %q has role gateway, which requires --role gateway", c.files.Certificate)
	}
	if err := g.verifyMember(g.chain, name, true); err != nil {
		return fmt.Errorf("certificate file %q: %w", c.files.Certificate, err)
	}
	if _, err := g.verifyChain(g.chain, x509.ExtKeyUsageClientAuth); err != nil {
		return fmt.Errorf("certificate file %q: a replica needs the key usage clientAuth to connect to its peers: %w", c.files.Certificate, err)
	}
	return nil
}

// IsTrusted reports whether one of the chains that an earlier handshake verified is still unexpired
// and ends in a CA that may certify the role of its certificate.
func (c *Credentials) IsTrusted(chains [][]*x509.Certificate) bool {
	return c.getGeneration().isTrusted(chains)
}

// IsTrustedReplica reports whether the replica at the other end of an established connection would
// still be accepted. It reads no file.
func (c *Credentials) IsTrustedReplica(state tls.ConnectionState) bool {
	return c.current.Load().verifyMember(state.PeerCertificates, anyReplica, true) == nil
}

func (g *generation) isTrusted(chains [][]*x509.Certificate) bool {
	now := time.Now()
	isExpired := func(certificate *x509.Certificate) bool { return now.After(certificate.NotAfter) }
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
		authorities := g.authorities
		if GetRole(chain[0]) == RoleClient {
			authorities = g.clientAuthorities
		}
		return !slices.ContainsFunc(chain, isExpired) && slices.ContainsFunc(authorities, chain[len(chain)-1].Equal)
	})
}

func (c *Credentials) getGeneration() *generation {
	c.MaybeReload()
	return c.current.Load()
}

// MaybeReload reads the files unless they were read in the last second. If they are unreadable or
// inconsistent, it logs the cause once and keeps the previous credentials.
func (c *Credentials) MaybeReload() {
	if !c.reloadMutex.TryLock() {
		return
	}
	defer c.reloadMutex.Unlock()
	if time.Since(c.lastRead) < ReloadInterval {
		return
	}
	c.lastRead = time.Now()
	isChanged, err := c.reload()
	if err != nil {
		if err.Error() != c.lastProblem {
			c.files.Logger.Error("TLS files rejected; the previous credentials stay in use", "error", err)
		}
		c.lastProblem = err.Error()
		return
	}
	c.lastProblem = ""
	if isChanged {
		current := c.current.Load()
		c.files.Logger.Info("TLS files reloaded", "expires", current.certificate.Leaf.NotAfter, "ca_count", len(current.authorities))
	}
}

func (c *Credentials) reload() (isChanged bool, err error) {
	var contents fileContents
	for index, path := range []string{c.files.CA, c.files.Certificate, c.files.Key, c.files.ClientCA} {
		if path == "" {
			continue
		}
		if contents[index], err = ReadFile(path); err != nil {
			return false, err
		}
	}
	current := c.current.Load()
	if current != nil && slices.EqualFunc(current.contents[:], contents[:], bytes.Equal) {
		return false, nil
	}
	next := &generation{contents: contents, sessions: tls.NewLRUClientSessionCache(0)}
	if err := next.parseAuthorities(c.files); err != nil {
		return false, err
	}
	if next.certificate, err = parseKeyPair(contents[1], contents[2]); err != nil {
		return false, fmt.Errorf("certificate file %q and key file %q: %w", c.files.Certificate, c.files.Key, err)
	}
	if next.chain, err = ParseCertificates(contents[1]); err != nil {
		return false, fmt.Errorf("certificate file %q: %w", c.files.Certificate, err)
	}
	if c.files.ReplicaName != "" && (current == nil || !bytes.Equal(current.contents[1], contents[1])) {
		if err := c.checkReplica(next, c.files.ReplicaName); err != nil {
			return false, err
		}
		if role := GetRole(next.chain[0]); current != nil && role != GetRole(current.chain[0]) {
			return false, fmt.Errorf("certificate file %q changes the role to %s, which requires a restart",
				c.files.Certificate, role)
		}
	}
	next.expiryTime = next.computeExpiryTime()
	c.current.Store(next)
	return true, nil
}

// parseAuthorities takes the files from which g.contents was read.
func (g *generation) parseAuthorities(files Files) (err error) {
	g.authorities, err = parseBundle(files.CA, g.contents[0])
	if err != nil {
		return err
	}
	var clientOnly []*x509.Certificate
	if files.ClientCA != "" {
		clientOnly, err = parseBundle(files.ClientCA, g.contents[3])
	}
	g.clientAuthorities = slices.Concat(g.authorities, clientOnly)
	g.roots, g.clientRoots = newPool(g.authorities), newPool(g.clientAuthorities)
	return err
}

func parseBundle(path string, content []byte) ([]*x509.Certificate, error) {
	authorities, err := ParseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("CA file %q: %w", path, err)
	}
	for _, authority := range authorities {
		if !authority.IsCA {
			return nil, fmt.Errorf("CA file %q: certificate %q is not a CA", path, authority.Subject.CommonName)
		}
	}
	return authorities, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// parseKeyPair is tls.X509KeyPair with a clear error for an encrypted key, in the PKCS #8 or the legacy form.
func parseKeyPair(certificatePEM, keyPEM []byte) (tls.Certificate, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil && (bytes.Contains(keyPEM, []byte("BEGIN ENCRYPTED PRIVATE KEY")) || bytes.Contains(keyPEM, []byte("Proc-Type: 4,ENCRYPTED"))) {
		err = errors.New("the private key is encrypted, expected one without a passphrase; 'openssl pkey -in FILE -out NEW_FILE' decrypts it")
	}
	return pair, err
}

// ReadFile returns a PEM file without byte order marks, of which a concatenated bundle can have several.
func ReadFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.ReplaceAll(content, byteOrderMark, nil), err
}

// ParseCertificates returns the certificates in content. Unlike x509.CertPool it fails on a damaged
// block, so that a half-written bundle does not remove a CA.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) != bytes.Count(content, []byte("-----BEGIN CERTIFICATE-----")) {
		return nil, errors.New("a PEM certificate block is truncated or malformed")
	}
	if len(certificates) == 0 {
		return nil, errors.New("no PEM certificate found")
	}
	return certificates, nil
}
