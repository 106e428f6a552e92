package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
)

// A client describes its dial with these ALPN names. No server selects them, and one that does not know them ignores
// them.
const (
	optionalDialProtocol  = "lockcell-optional"
	redundantDialProtocol = "lockcell-redundant"
)

// Handshake describes a connection before its key exchange.
type Handshake struct {
	// Conn is the argument of tls.Server.
	Conn net.Conn
	// IsOptional says that the client needs the connection only if the member serves and has room.
	IsOptional bool
	// IsRedundant says that the cell serves the client on another connection.
	IsRedundant bool
}

// errInternalAlert is what crypto/tls sends if GetConfigForClient fails.
const errInternalAlert tls.AlertError = 80

// ErrOptionalDialRefused is the error of a handshake that a configuration of AdmitHandshakes has refused.
var ErrOptionalDialRefused = errors.New("an optional connection was refused before its key exchange")

// OptionalClientConfig is ClientConfig for a dial that the member may refuse before the key exchange. It is nil for an
// operator, whom every member admits.
func (c *Credentials) OptionalClientConfig() *tls.Config {
	if role := GetRole(c.current.Load().certificate.Leaf); role == RoleOperator || role == RoleReplica {
		return nil
	}
	config := c.ClientConfig()
	config.NextProtos = []string{optionalDialProtocol}
	return config
}

// MarkRedundant returns a copy of config, a client's configuration, for a dial with Handshake.IsRedundant.
func MarkRedundant(config *tls.Config) *tls.Config {
	marked := config.Clone()
	marked.NextProtos = slices.Concat(config.NextProtos, []string{redundantDialProtocol})
	return marked
}

// AdmitHandshakes makes config, a result of GatewayConfig or HTTPConfig, call admit before the key exchange of each
// handshake. The handshake fails with ErrOptionalDialRefused if admit returns false, which it may only for an optional
// or a redundant one.
func AdmitHandshakes(config *tls.Config, admit func(Handshake) bool) {
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		isAdmitted := admit(Handshake{
			Conn:        hello.Conn,
			IsOptional:  slices.Contains(hello.SupportedProtos, optionalDialProtocol),
			IsRedundant: slices.Contains(hello.SupportedProtos, redundantDialProtocol),
		})
		if !isAdmitted {
			return nil, ErrOptionalDialRefused
		}
		return getConfig(hello)
	}
}

// IsOptionalDialRefusal reports whether err is what a client gets for ErrOptionalDialRefused.
func IsOptionalDialRefusal(err error) bool { return isReceivedAlert(err, errInternalAlert) }
