package conformance

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

const workloadID = "spiffe://example.org/dispatch"

// scenario is the cell of one script, and its clients.
type scenario struct {
	t           *testing.T
	cell        *celltest.Cell
	clientFiles pki.Files
	classPath   string
	subjects    []*subject
	standbys    []*localcell.Replica
}

// injectFault executes a line that starts with "@".
func (s *scenario) injectFault(words []string) {
	s.t.Helper()
	switch words[0] {
	case "start": // [tls] [workload_identity] [faults] [single] [gateway] [standbys]
		s.start(words[1:])
	case "restart_primary":
		s.cell.RestartPrimary()
	case "restart_each":
		for _, replica := range s.cell.Replicas {
			celltest.KillReplicas(s.t, replica)
			celltest.StartReplicas(s.t, replica)
			s.cell.WaitUntilHealthy()
		}
	case "pause": // voters|gateways
		s.waitForStandbys()
		for _, member := range s.selectMembers(words[1]) {
			require.NoError(s.t, member.Pause())
		}
	case "resume": // voters|gateways
		for _, member := range s.selectMembers(words[1]) {
			require.NoError(s.t, member.Resume())
		}
	case "sleep": // DURATION
		duration, err := time.ParseDuration(words[1])
		require.NoError(s.t, err)
		time.Sleep(duration)
	case "revoke": // $SESSION_ID
		s.revokeSessions(words[1])
	case "replace_ca":
		s.cell.ReplaceAuthority(s.clientFiles)
	case "restore":
		s.restoreCell()
	case "create_group": // PATH. The session of a client's write has a long lease, which a promotion would wait for.
		for _, subject := range s.subjects {
			celltest.RequireCommand(s.t, s.cell, "shards", "create", subject.expandWord(words[1]), "--count=1",
				"--start-delay=0")
		}
	case "promote":
		endpoints, _ := formatAddresses(s.standbys)
		celltest.RequireCommand(s.t, s.cell, "promote", "--grant-delay=0", "--endpoints="+endpoints)
	default:
		s.t.Fatalf("unknown fault %q", words[0])
	}
}

func (s *scenario) start(flags []string) {
	options := celltest.Options{TLS: slices.Contains(flags, "tls"), InjectsFaults: slices.Contains(flags, "faults")}
	if slices.Contains(flags, "single") {
		options.ReplicaCount = 1
	}
	hasWorkloadIdentity := slices.Contains(flags, "workload_identity")
	if hasWorkloadIdentity {
		s.clientFiles = pkitest.NewAuthority(s.t).IssueWorkload(workloadID)
		options.Arguments = []string{"--tls-client-ca=" + s.clientFiles.CA}
	}
	s.cell = celltest.Start(s.t, options)
	if slices.Contains(flags, "gateway") {
		_, err := s.cell.AddGateway(celltest.NewContext(s.t), localcell.Addresses{})
		require.NoError(s.t, err)
	}
	for slices.Contains(flags, "standbys") && len(s.standbys) < 3 {
		standby, err := s.cell.StartGateway(celltest.NewContext(s.t), localcell.Addresses{}, "--role=standby")
		require.NoError(s.t, err)
		s.standbys = append(s.standbys, standby)
	}
	endpoints, httpEndpoints := formatAddresses(slices.Concat(s.cell.Replicas, s.standbys))
	if hasWorkloadIdentity {
		s.clientFiles.CA = s.cell.OperatorFiles.CA
		celltest.RequireCommand(s.t, s.cell, "acl", "set", "/", workloadID, "read,write,lock")
	} else if options.TLS {
		s.clientFiles = s.cell.Authority.Issue("worker", pki.RoleOperator)
	}
	s.subjects = startAdapters(s.t, s.classPath, map[string]string{
		"LOCKCELL_ENDPOINTS":      endpoints,
		"LOCKCELL_HTTP_ENDPOINTS": httpEndpoints,
		"LOCKCELL_TLS_CA":         s.clientFiles.CA,
		"LOCKCELL_TLS_CERT":       s.clientFiles.Certificate,
		"LOCKCELL_TLS_KEY":        s.clientFiles.Key,
	})
}

func formatAddresses(members []*localcell.Replica) (endpoints, httpEndpoints string) {
	var clientAddresses, httpAddresses []string
	for _, member := range members {
		clientAddresses = append(clientAddresses, member.ClientAddress)
		httpAddresses = append(httpAddresses, member.HTTPAddress)
	}
	return strings.Join(clientAddresses, ","), strings.Join(httpAddresses, ",")
}

func (s *scenario) waitForStandbys() {
	if len(s.standbys) > 0 {
		celltest.WaitForCurrentIndex(s.t, slices.Concat(s.cell.Replicas, s.standbys))
	}
}

func (s *scenario) selectMembers(role string) []*localcell.Replica {
	if role == "gateways" {
		return s.cell.Gateways
	}
	return s.cell.Replicas
}

func (s *scenario) revokeSessions(variable string) {
	operator := celltest.NewClient(s.t, client.Config{Endpoints: s.cell.Endpoints()})
	for _, each := range s.subjects {
		id, err := strconv.ParseUint(each.expandWord(variable), 10, 64)
		require.NoError(s.t, err)
		require.NoError(s.t, operator.RevokeSession(celltest.NewContext(s.t), client.SessionID(id)))
	}
}

func (s *scenario) restoreCell() {
	backupPath := filepath.Join(s.t.TempDir(), "cell.backup")
	celltest.RequireCommand(s.t, s.cell, "backup", "save", backupPath)
	for _, replica := range s.cell.Replicas {
		require.NoError(s.t, errors.Join(replica.Kill(), os.RemoveAll(replica.DataDirectory)))
		celltest.RequireCommand(s.t, s.cell, "backup", "restore", backupPath, "--data-dir", replica.DataDirectory)
	}
	celltest.StartReplicas(s.t, s.cell.Replicas...)
	s.cell.InitializeAbove(0)
}
