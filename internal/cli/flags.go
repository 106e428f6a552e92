package cli

import (
	"github.com/spf13/pflag"
)

// tlsFlags are the TLS flags of servers and clients.
type tlsFlags struct {
	caFile          string
	certificateFile string
	keyFile         string
}

func (f *tlsFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.caFile, "tls-ca", "", "PEM `file` with the trusted CA certificates")
	flags.StringVar(&f.certificateFile, "tls-cert", "", "PEM `file` with the certificate of this process")
	flags.StringVar(&f.keyFile, "tls-key", "", "PEM `file` with the private key of --tls-cert")
}
