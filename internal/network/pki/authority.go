// Package pki issues the certificates of a cell and builds its mutual TLS configurations.
//
// A certificate's common name is the principal or replica name, and its organizational unit is
// its Role. A CA belongs to one cell.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"regexp"
	"time"
)

// Default validity periods.
const (
	DefaultAuthorityValidity   = 10 * 365 * 24 * time.Hour
	DefaultCertificateValidity = 365 * 24 * time.Hour
)

// clockSkewAllowance makes a new certificate valid on a machine whose wall clock is behind.
const clockSkewAllowance = 24 * time.Hour

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// KeyPair is a certificate and its private key.
type KeyPair struct {
	CertificatePEM []byte
	KeyPEM         []byte
}

// CertificateRequest describes a certificate to issue.
type CertificateRequest struct {
	Name string
	Role Role
	// Hosts are the DNS names and IP addresses at which HTTP clients reach a replica.
	Hosts []string
	// Validity is limited to that of the CA. 0 selects DefaultCertificateValidity.
	Validity time.Duration
}

// CreateAuthority returns a self-signed CA. A validity of 0 selects DefaultAuthorityValidity.
func CreateAuthority(name string, validity time.Duration) (KeyPair, error) {
	if validity == 0 {
		validity = DefaultAuthorityValidity
	}
	template := &x509.Certificate{
		// The random attribute keeps two CAs of one name apart in a bundle.
		Subject:               pkix.Name{CommonName: name, SerialNumber: rand.Text()},
		NotAfter:              time.Now().Add(validity),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	return signCertificate(template, template, nil)
}

// IssueCertificate returns a new key and its certificate, signed by authority.
func IssueCertificate(authority KeyPair, request CertificateRequest) (KeyPair, error) {
	signer, err := parseKeyPair(authority.CertificatePEM, authority.KeyPEM)
	if err != nil {
		return KeyPair{}, fmt.Errorf("load CA: %w", err)
	}
	if !signer.Leaf.IsCA {
		return KeyPair{}, fmt.Errorf("certificate %q is not a CA", signer.Leaf.Subject.CommonName)
	}
	if time.Now().After(signer.Leaf.NotAfter) {
		return KeyPair{}, fmt.Errorf("CA %q expired at %s", signer.Leaf.Subject.CommonName, signer.Leaf.NotAfter)
	}
	template, err := request.buildTemplate()
	if err != nil {
		return KeyPair{}, err
	}
	if template.NotAfter.After(signer.Leaf.NotAfter) {
		template.NotAfter = signer.Leaf.NotAfter
	}
	return signCertificate(template, signer.Leaf, signer.PrivateKey)
}

// ErrUnknownRole is wrapped by the error of a CertificateRequest whose Role is none of the constants.
var ErrUnknownRole = errors.New("unknown role")

func (r CertificateRequest) buildTemplate() (*x509.Certificate, error) {
	if err := validateName(r.Name); err != nil {
		return nil, err
	}
	if r.Validity == 0 {
		r.Validity = DefaultCertificateValidity
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: r.Name, OrganizationalUnit: []string{r.Role.organizationalUnit()}},
		NotAfter:              time.Now().Add(r.Validity),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	switch r.Role {
	case RoleStandby:
		units := &template.Subject.OrganizationalUnit
		*units = append(*units, RoleReplica.organizationalUnit())
		fallthrough
	case RoleReplica, RoleGateway:
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	case RoleClient, RoleOperator:
		if len(r.Hosts) > 0 {
			return nil, fmt.Errorf("role %s cannot have hosts; only a replica or a gateway serves clients", r.Role)
		}
	default:
		return nil, fmt.Errorf("%w %q; expected replica, gateway, standby, client or operator", ErrUnknownRole, r.Role)
	}
	for _, host := range r.Hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("invalid host %q; expected a DNS name or an IP address, without a port", host)
		}
	}
	return template, nil
}

// signCertificate generates a P-256 key, which every TLS library accepts and which has the fastest
// signatures in Go. A nil parentKey makes the certificate self-signed.
func signCertificate(template, parent *x509.Certificate, parentKey crypto.PrivateKey) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if parentKey == nil {
		parentKey = key
	}
	template.NotBefore = time.Now().Add(-clockSkewAllowance)
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, nil
}
