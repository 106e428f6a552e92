package runner

import (
	"os"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// connectionVariables are never inherited, so that a copy cannot reach another cell than the drill's.
var connectionVariables = []string{"LOCKCELL_ENDPOINTS", "LOCKCELL_HTTP_ENDPOINTS", "LOCKCELL_TLS_CA", "LOCKCELL_TLS_CERT", "LOCKCELL_TLS_KEY"}

// prepareEnvironment does nothing after its first call.
func (p *copyPool) prepareEnvironment(replicas []workload.Replica, credentials agent.Credentials) (err error) {
	if p.environment != nil {
		return nil
	}
	var clientAddresses, httpAddresses []string
	for _, replica := range replicas {
		if clientAddresses = append(clientAddresses, replica.ClientAddress); replica.HTTPAddress != "" {
			httpAddresses = append(httpAddresses, replica.HTTPAddress)
		}
	}
	if credentials.CA != nil {
		if p.credentialsDirectory, err = os.MkdirTemp("", "lockcell-drill-"); err != nil {
			return err
		}
	}
	files, err := credentials.SaveFiles(p.credentialsDirectory, "command")
	p.environment = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.Contains(connectionVariables, name)
	})
	for index, value := range []string{strings.Join(clientAddresses, ","), strings.Join(httpAddresses, ","), files.CA, files.Certificate, files.Key} {
		if value != "" {
			p.environment = append(p.environment, connectionVariables[index]+"="+value)
		}
	}
	return err
}
