package celltest

import (
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

// ReplaceAuthority follows the procedure of docs/operations/security.md for all members, for OperatorFiles, and for
// workerFiles, which are those of an operator named "worker".
func (c *Cell) ReplaceAuthority(workerFiles pki.Files) {
	const reloadDelay = 2 * time.Second
	previous, next := c.Authority, pkitest.NewAuthority(c.t)
	filesByName := map[string]pki.Files{"worker": workerFiles, "operator": c.OperatorFiles}
	for _, member := range c.ListMembers() {
		filesByName[member.Name] = findTLSFiles(member)
	}
	for _, step := range []func(name string, files pki.Files){
		func(_ string, files pki.Files) { pkitest.WriteBundle(c.t, files.CA, previous, next) },
		func(name string, files pki.Files) {
			role := pki.RoleReplica
			if name == "worker" || name == "operator" {
				role = pki.RoleOperator
			}
			next.Reissue(files, name, role)
		},
		func(_ string, files pki.Files) { pkitest.WriteBundle(c.t, files.CA, next) },
	} {
		for name, files := range filesByName {
			step(name, files)
		}
		time.Sleep(reloadDelay)
	}
	c.Authority = next
}

func findTLSFiles(member *localcell.Replica) pki.Files {
	values := map[string]string{}
	for _, argument := range member.Arguments {
		name, value, _ := strings.Cut(argument, "=")
		values[name] = value
	}
	return pki.Files{CA: values["--tls-ca"], Certificate: values["--tls-cert"], Key: values["--tls-key"]}
}
