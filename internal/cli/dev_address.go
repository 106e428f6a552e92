package cli

import "fmt"

// The defaults of "dev" are also the default endpoints of the client commands.
const (
	defaultDevReplicaCount = 5
	defaultDevBasePort     = 7400
)

func formatDevAddress(basePort, replicaIndex int) string {
	return fmt.Sprintf("127.0.0.1:%d", basePort+replicaIndex+1)
}
