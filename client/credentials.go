package client

import (
	"crypto/tls"

	"github.com/rookline/lockcell/internal/network/pki"
)

// Credentials are the TLS files of a client. Any number of clients may share them.
type Credentials struct {
	config, optionalConfig *tls.Config
	source                 *pki.Credentials
}

// LoadCredentials reads three PEM files: the trusted CAs, the client's certificate and its key. New
// connections read them again, at most once a second, so a rotation needs no restart. While the files
// are inconsistent, the previous ones stay in use, and calls retry if the cell refuses those.
func LoadCredentials(caFile, certificateFile, keyFile string) (*Credentials, error) {
	credentials, err := pki.Load(pki.Files{CA: caFile, Certificate: certificateFile, Key: keyFile})
	if err != nil {
		return nil, err
	}
	return &Credentials{
		config: credentials.ClientConfig(), optionalConfig: credentials.OptionalClientConfig(), source: credentials,
	}, nil
}
