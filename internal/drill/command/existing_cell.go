package command

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/pflag"

	"github.com/rookline/lockcell/internal/drill/runner"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/pki"
)

// existingCellFlags select a cell that the drill does not start. The flag is not named --endpoints,
// so that a LOCKCELL_ENDPOINTS left in the environment cannot direct load at a production cell.
type existingCellFlags struct {
	endpoints, httpEndpoints []string
	tls                      pki.Files
}

func (f *existingCellFlags) register(set *pflag.FlagSet) {
	set.StringSliceVar(&f.endpoints, "existing-cell", nil, "client `addresses` of a running cell to load and check, without faults")
	set.StringSliceVar(&f.httpEndpoints, "http-endpoints", nil, "HTTP `addresses` of the existing cell, in the same order")
	set.StringVar(&f.tls.CA, "tls-ca", "", "PEM `file` with the CA certificates of the existing cell")
	set.StringVar(&f.tls.Certificate, "tls-cert", "", "PEM `file` with the workers' certificate for the existing cell")
	set.StringVar(&f.tls.Key, "tls-key", "", "PEM `file` with the private key of --tls-cert; it is sent to the worker agents")
}

// loadCell returns nil without --existing-cell.
func (f *existingCellFlags) loadCell() (*runner.ExternalCell, error) {
	if len(f.httpEndpoints) > 0 && len(f.httpEndpoints) != len(f.endpoints) {
		return nil, fmt.Errorf("--http-endpoints has %d addresses and --existing-cell %d", len(f.httpEndpoints), len(f.endpoints))
	}
	if len(f.endpoints) == 0 {
		return nil, nil
	}
	for _, address := range slices.Concat(f.endpoints, f.httpEndpoints) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, err
		}
	}
	cell := &runner.ExternalCell{}
	for index, address := range f.endpoints {
		cell.Replicas = append(cell.Replicas, workload.Replica{Name: address, ClientAddress: address})
		if len(f.httpEndpoints) > 0 {
			cell.Replicas[index].HTTPAddress = f.httpEndpoints[index]
		}
	}
	if f.tls == (pki.Files{}) {
		return cell, nil
	}
	if _, err := pki.Load(f.tls); err != nil {
		return nil, err
	}
	var caErr, certificateErr, keyErr error
	cell.Credentials.CA, caErr = pki.ReadFile(f.tls.CA)
	cell.Credentials.CertificatePEM, certificateErr = pki.ReadFile(f.tls.Certificate)
	cell.Credentials.KeyPEM, keyErr = pki.ReadFile(f.tls.Key)
	return cell, errors.Join(caErr, certificateErr, keyErr)
}

// checkKeyMayBeSent keeps a key that has every permission from reaching the agents. An operator's shell
// commonly has one in LOCKCELL_TLS_KEY, and only a new CA revokes it. cell may be nil.
func checkKeyMayBeSent(cell *runner.ExternalCell) error {
	if cell == nil || cell.Credentials.KeyPEM == nil {
		return nil
	}
	chain, err := pki.ParseCertificates(cell.Credentials.CertificatePEM)
	if err != nil {
		return err
	}
	if role := pki.GetRole(chain[0]); role != pki.RoleClient {
		return fmt.Errorf("--tls-cert has the role %s, expected client: --inventory sends its key to every worker agent", role)
	}
	return nil
}
