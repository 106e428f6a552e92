package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// newBaseConfig selects classical key exchange: the post-quantum default doubles the cost of a
// resumed handshake and leaves larger buffers in every connection. Records have their full size
// from the start because each one is a system call.
func newBaseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		DynamicRecordSizingDisabled: true,
	}
}

// GatewayConfig returns the server configuration of the framed client protocol.
func (c *Credentials) GatewayConfig() *tls.Config {
	return c.newServerConfig(tls.RequireAndVerifyClientCert, c.verifyClient)
}

// HTTPConfig returns the server configuration of the HTTP API. It admits a client without a
// certificate, such as a health probe, for which IdentifyClient returns an empty principal.
func (c *Credentials) HTTPConfig() *tls.Config {
	config := c.newServerConfig(tls.VerifyClientCertIfGiven, c.verifyClient)
	// The order of the server decides, and most clients of HTTP/2 cannot offer it alone.
	config.NextProtos = []string{"h2", "http/1.1"}
	return config
}

// PeerServerConfig returns the configuration for one connection accepted from the replica peerName, or from a gateway
// certificate. The caller must limit the latter.
func (c *Credentials) PeerServerConfig(peerName string) *tls.Config {
	config := c.newServerConfig(tls.RequireAndVerifyClientCert, func(state tls.ConnectionState) error {
		return c.current.Load().verifyMember(state.PeerCertificates, peerName, true)
	})
	config.SessionTicketsDisabled = true
	return config
}

// PeerClientConfig returns the configuration for dialing the replica peerName. A gateway certificate proves no name, so
// the caller decides whether it may answer.
func (c *Credentials) PeerClientConfig(peerName string, acceptsGateway bool) *tls.Config {
	config := newBaseConfig()
	config.CurvePreferences = []tls.CurveID{tls.CurveP256} // the fastest in Go; see journal/decisions/tls.md
	// VerifyConnection replaces the built-in verification, which cannot follow a reloaded CA file
	// and identifies a server by its address instead of its role and name.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := c.getGeneration().verifyMember(state.PeerCertificates, peerName, acceptsGateway); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current.Load().certificate, nil
	}
	return config
}

// ClientConfig returns a configuration that accepts any member of the cell at any address, follows
// reloads and resumes sessions. It needs no ServerName. For nil credentials it returns nil.
func (c *Credentials) ClientConfig() *tls.Config {
	if c == nil {
		return nil
	}
	config := c.PeerClientConfig(anyReplica, true)
	config.ClientSessionCache = sessionCache{c}
	return config
}

// GetReloadProblem returns why the files are not in use, or "" if they are.
func (c *Credentials) GetReloadProblem() string {
	c.MaybeReload()
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	return c.lastProblem
}

// newServerConfig keeps its session ticket keys across reloads. That is safe because crypto/tls
// resumes a session only if its chain is unexpired and ends in the current ClientCAs.
func (c *Credentials) newServerConfig(clientAuth tls.ClientAuthType, verify func(tls.ConnectionState) error) *tls.Config {
	outer := newBaseConfig()
	outer.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := c.getGeneration()
		config := newBaseConfig()
		config.Certificates = []tls.Certificate{current.certificate}
		config.ClientCAs = current.clientRoots // verify limits the client CAs to the role client.
		config.ClientAuth = clientAuth
		config.VerifyConnection = verify
		config.NextProtos = outer.NextProtos
		config.SessionTicketsDisabled = outer.SessionTicketsDisabled
		return config, nil
	}
	return outer
}

// verifyClient follows the verification of the chain, also in a resumed session.
func (c *Credentials) verifyClient(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	leaf := state.PeerCertificates[0]
	principal := GetPrincipal(leaf)
	if principal == "" {
		return fmt.Errorf("the certificate has no common name and %d URI names, expected one", len(leaf.URIs))
	}
	if role := GetRole(leaf); role != RoleClient && !c.current.Load().isTrusted(state.VerifiedChains) {
		return fmt.Errorf("certificate %q has role %s, which a client CA cannot certify", principal, role)
	}
	return validateName(principal)
}

// anyReplica is not a valid name in a certificate or in a peer's preamble.
const anyReplica = ""

// verifyMember checks that chain, leaf first, belongs to the replica expectedName or, if acceptsGateway, to a gateway.
func (g *generation) verifyMember(chain []*x509.Certificate, expectedName string, acceptsGateway bool) error {
	leaf := chain[0]
	name := leaf.Subject.CommonName
	switch role := GetRole(leaf); {
	case role == RoleGateway && acceptsGateway:
	case role != RoleReplica:
		return fmt.Errorf("certificate %q has role %s, expected replica", name, role)
	case expectedName != anyReplica && name != expectedName:
		return fmt.Errorf("certificate names replica %q, expected %q", name, expectedName)
	}
	if cached, ok := g.replicaChains.Load(string(leaf.Raw)); ok && g.isTrusted(cached.([][]*x509.Certificate)) {
		return nil
	}
	chains, err := g.verifyChain(chain, x509.ExtKeyUsageServerAuth)
	if err == nil {
		g.replicaChains.Store(string(leaf.Raw), chains)
	}
	return err
}

// sessionCache drops its sessions at a reload, since a resumed session keeps the old identity.
type sessionCache struct{ credentials *Credentials }

func (s sessionCache) Get(key string) (*tls.ClientSessionState, bool) {
	return s.credentials.getGeneration().sessions.Get(key)
}

func (s sessionCache) Put(key string, session *tls.ClientSessionState) {
	s.credentials.current.Load().sessions.Put(key, session)
}

func (g *generation) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	return chain[0].Verify(x509.VerifyOptions{
		Roots:         g.roots,
		Intermediates: newPool(chain[1:]),
		KeyUsages:     []x509.ExtKeyUsage{usage},
	})
}
