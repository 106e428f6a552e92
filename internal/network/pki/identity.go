package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles. A certificate that names none is a client's.
const (
	RoleReplica  Role = "replica"  // takes part in consensus, serves clients and has every permission
	RoleGateway  Role = "gateway"  // subscribes to the log under any name, and serves clients
	RoleStandby  Role = "standby"  // is a replica's with a second unit, because a promotion makes its holder a voter
	RoleOperator Role = "operator" // has every permission
	RoleClient   Role = "client"   // has the permissions that ACLs grant to its name
)

func (r Role) organizationalUnit() string { return "lockcell-" + string(r) }

// DescribeRole is GetRole, but tells RoleStandby from RoleReplica.
func DescribeRole(certificate *x509.Certificate) Role {
	role := GetRole(certificate)
	if role == RoleReplica && slices.Contains(certificate.Subject.OrganizationalUnit, RoleStandby.organizationalUnit()) {
		return RoleStandby
	}
	return role
}

// GetRole returns the role whose authority certificate claims. It verifies nothing.
func GetRole(certificate *x509.Certificate) Role {
	for _, role := range []Role{RoleReplica, RoleOperator, RoleGateway} {
		if slices.Contains(certificate.Subject.OrganizationalUnit, role.organizationalUnit()) {
			return role
		}
	}
	return RoleClient
}

// GetPrincipal returns the common name of certificate or, if it has none, its only URI name. Otherwise the result is
// empty. It verifies nothing.
func GetPrincipal(certificate *x509.Certificate) string {
	if certificate.Subject.CommonName == "" && len(certificate.URIs) == 1 {
		return certificate.URIs[0].String()
	}
	return certificate.Subject.CommonName
}

// IdentifyClient returns the client of a completed server handshake, and whether it has every permission. Without a
// verified certificate the principal is empty.
func IdentifyClient(state tls.ConnectionState) (principal string, isOperator bool) {
	if len(state.VerifiedChains) == 0 {
		return "", false
	}
	leaf := state.VerifiedChains[0][0]
	role := GetRole(leaf)
	return GetPrincipal(leaf), role == RoleReplica || role == RoleOperator
}

// ServesClients reports whether a certificate with the role is that of a member, and can have hosts.
func (r Role) ServesClients() bool { return r == RoleReplica || r == RoleGateway || r == RoleStandby }

func validateName(name string) error {
	if name == "" || name == "*" || len(name) > wire.MaxNameBytes ||
		!utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf(`invalid certificate name %q; expected 1 to %d bytes of printable text other than "*"`, name, wire.MaxNameBytes)
	}
	return nil
}

// certificateAlerts are the alerts of RFC 8446 by which the other side rejects a certificate:
// bad, unsupported, revoked, expired, unknown, unknown CA, and required.
var certificateAlerts = []tls.AlertError{42, 43, 44, alertCertificateExpired, 46, 48, 116}

const alertCertificateExpired = 45

// IsCredentialError reports whether err says that either side rejected the other's certificate, or
// that the server does not use TLS, so that a retry with the same files cannot succeed. In TLS 1.3 a
// client learns of its own rejection from its first read, not from the handshake.
func IsCredentialError(err error) bool {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return true
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return true
	}
	return slices.ContainsFunc(certificateAlerts, func(alert tls.AlertError) bool { return isReceivedAlert(err, alert) })
}

func isReceivedAlert(err error, alert tls.AlertError) bool {
	remote, ok := errors.AsType[*net.OpError](err)
	// crypto/tls does not export the type of a received alert, only one with the same text.
	return ok && remote.Op == "remote error" && alert.Error() == remote.Err.Error()
}

// ExplainRejection replaces the alert "expired certificate", which a server also sends for a certificate that
// is not yet valid, with an error that names the validity period in config. It returns any other err unchanged.
func ExplainRejection(err error, config *tls.Config) error {
	if !isReceivedAlert(err, alertCertificateExpired) || config.GetClientCertificate == nil {
		return err
	}
	certificate, loadErr := config.GetClientCertificate(&tls.CertificateRequestInfo{})
	if loadErr != nil || certificate.Leaf == nil {
		return err
	}
	leaf, now, problem := certificate.Leaf, time.Now(), "or its CA is not valid at the time of the replica's clock"
	if now.Before(leaf.NotBefore) {
		problem = "is not yet valid"
	} else if now.After(leaf.NotAfter) {
		problem = "has expired"
	}
	return &tls.CertificateVerificationError{Err: fmt.Errorf("client certificate %q %s: its period is %s to %s, and the time here is %s",
		GetPrincipal(leaf), problem, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))}
}
