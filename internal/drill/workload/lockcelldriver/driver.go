// Package lockcelldriver connects the drill's workers to a cell, through the public Go client or the
// HTTP API, and records every call and reply for the checker.
package lockcelldriver

import (
	"context"
	"crypto/tls"
	"strconv"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/pki"
)

// Driver implements workload.Driver. The zero value connects without TLS.
type Driver struct {
	credentials *client.Credentials
	httpTLS     *tls.Config
}

// New returns a Driver that uses mutual TLS with the given PEM files, or no TLS if caFile is empty.
func New(caFile, certificateFile, keyFile string) (*Driver, error) {
	if caFile == "" {
		return &Driver{}, nil
	}
	credentials, err := client.LoadCredentials(caFile, certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	httpCredentials, err := pki.Load(pki.Files{CA: caFile, Certificate: certificateFile, Key: keyFile})
	if err != nil {
		return nil, err
	}
	return &Driver{credentials: credentials, httpTLS: httpCredentials.ClientConfig()}, nil
}

// Connect implements workload.Driver.
func (d *Driver) Connect(ctx context.Context, config workload.ClientConfig) (workload.Client, error) {
	if config.Protocol == workload.ProtocolHTTP {
		return newHTTPClient(config, d.httpTLS), nil
	}
	return connectNativeClient(ctx, &config, d.credentials)
}

func formatSessionName(workerID uint64) string { return "worker-" + strconv.FormatUint(workerID, 10) }
