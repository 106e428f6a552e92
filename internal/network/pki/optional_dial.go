package pki

import (
	"crypto/tls"
	"errors"
	"slices"
)

// optionalDialProtocol is the ALPN name by which a client says that it needs the connection only if the member serves
// and has room. No server selects it, and one that does not know it ignores it.
const optionalDialProtocol = "lockcell-optional"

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

// AdmitHandshakes makes config, a result of GatewayConfig, call admit before the key exchange of each handshake. The
// handshake fails with ErrOptionalDialRefused if admit returns false, which it may only if isOptional.
func AdmitHandshakes(config *tls.Config, admit func(isOptional bool) bool) {
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !admit(slices.Contains(hello.SupportedProtos, optionalDialProtocol)) {
			return nil, ErrOptionalDialRefused
		}
		return getConfig(hello)
	}
}

// IsOptionalDialRefusal reports whether err is what a client gets for ErrOptionalDialRefused.
func IsOptionalDialRefusal(err error) bool { return isReceivedAlert(err, errInternalAlert) }
