package lockcellsystem

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// admin implements system.Admin and all its optional interfaces.
type admin struct {
	replica    system.Member
	usesTLS    bool
	httpClient *http.Client
	// Status requests have their own connection, so that they never wait behind a command.
	statusConnection, commandConnection *localcell.Connection
}

// NewAdmin implements system.System.
func (System) NewAdmin(replica system.Member, operator system.TLSFiles) (system.Admin, error) {
	tlsConfig, err := loadClientConfig(operator)
	if err != nil {
		return nil, err
	}
	address := replica.FormatAddress(replica.ClientPort)
	return &admin{
		replica: replica, usesTLS: tlsConfig != nil,
		httpClient:        &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableCompression: true}},
		statusConnection:  localcell.NewConnection(address, tlsConfig),
		commandConnection: localcell.NewConnection(address, tlsConfig),
	}, nil
}

func (a *admin) GetStatus(ctx context.Context) (system.Status, error) {
	status, err := a.statusConnection.GetStatus(ctx)
	election := status.GetElection()
	return system.Status{
		IsPrimary: status.GetRole() == wire.RolePrimary, IsReady: status.GetReady(), Problem: status.GetProblem(), Term: status.GetTerm(),
		AppliedIndex: status.GetAppliedIndex(), Revision: status.GetRevision(), Checksum: status.GetStateChecksum(), Version: status.GetVersion(),
		IsSubscriber: status.GetIsSubscriber(),
		IsStandby:    status.GetStandby() != nil, IsReplaced: status.GetRole() == wire.RoleReplaced,
		IsVoter: slices.ContainsFunc(status.GetMembers(), func(member *wire.MemberStatus) bool {
			return member.GetName() == a.replica.Name && member.GetVoter()
		}),
		Election: system.Election{
			LastHeartbeat: election.GetLastHeartbeatUnixNs(), Suspected: election.GetSuspectedUnixNs(),
			LeaseEnded: election.GetLeaseEndedUnixNs(), Elected: election.GetElectedUnixNs(), FirstCommit: election.GetFirstCommitUnixNs(),
		},
	}, err
}

func (a *admin) sendCommand(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	response, err := a.commandConnection.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, localcell.ConvertError(response.GetError())
}

func (a *admin) SendPromotionRequest(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	switch request.GetOperation().(type) {
	case *wire.Request_GetStatus, *wire.Request_Promote, *wire.Request_InitializeCell:
		return a.sendCommand(ctx, request)
	}
	return nil, fmt.Errorf("the operation %T is not a step of a promotion", request.GetOperation())
}

func (a *admin) Initialize(ctx context.Context, prefix string, principals []string) error {
	if err := a.commandConnection.InitializeCell(ctx); err != nil || !a.usesTLS {
		return err
	}
	// The steps that change a shard group use the workers' certificate, and need the admin permission.
	const permissions = wire.PermissionRead | wire.PermissionWrite | wire.PermissionLock | wire.PermissionAdmin
	for _, principal := range principals {
		change := &wire.SetAcl{Rule: &wire.AclRule{Path: prefix, Principal: principal, Permissions: permissions}}
		if _, err := a.sendCommand(ctx, &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: change}}); err != nil {
			return err
		}
	}
	return nil
}

func (a *admin) Administer(ctx context.Context, action wire.Administer_Action, member system.Member) error {
	command := &wire.Administer{Action: wire.Administer_LIST_MEMBERS}
	request := &wire.Request{Operation: &wire.Request_Administer{Administer: command}}
	response, err := a.sendCommand(ctx, request)
	if err != nil {
		return err
	}
	status := response.GetStatus()
	isMember := slices.ContainsFunc(status.GetMembers(), func(listed *wire.MemberStatus) bool { return listed.GetName() == member.Name })
	isApplied := map[wire.Administer_Action]bool{
		wire.Administer_ADD_MEMBER:       isMember,
		wire.Administer_REMOVE_MEMBER:    !isMember,
		wire.Administer_TRANSFER_PRIMARY: status.GetPrimary() == member.Name,
	}
	if isApplied[action] {
		return nil
	}
	command.Action, command.Name = action, member.Name
	if action == wire.Administer_ADD_MEMBER {
		command.PeerAddress, command.GatewayOnly = member.FormatAddress(member.PeerPort), member.IsGatewayOnly
	}
	_, err = a.sendCommand(ctx, request)
	return err
}

func (a *admin) ReadUsage(ctx context.Context) (system.Usage, error) {
	scheme := "http://"
	if a.usesTLS {
		scheme = "https://"
	}
	url := scheme + a.replica.FormatAddress(a.replica.HTTPPort) + "/metrics"
	var metrics bytes.Buffer
	if err := a.downloadURL(ctx, &metrics, url); err != nil {
		return system.Usage{}, err
	}
	goroutineCount, goroutineError := parseGauge(metrics.Bytes(), "go_goroutines")
	heapBytes, heapError := parseGauge(metrics.Bytes(), "go_gc_heap_live_bytes")
	storedBytes, storedError := parseGauge(metrics.Bytes(), "lockcell_stored_bytes")
	return system.Usage{
		GoroutineCount: goroutineCount, HeapBytes: heapBytes, StoredBytes: storedBytes,
		SentBytesByPeer: parseSentBytes(metrics.String()),
	}, errors.Join(goroutineError, heapError, storedError)
}

var sentBytesPattern = regexp.MustCompile(`lockcell_peer_sent_bytes_total\{member="([^"]+)"[^}]*\} (\S+)`)

func parseSentBytes(metrics string) map[string]uint64 {
	bytesByPeer := map[string]uint64{}
	for _, match := range sentBytesPattern.FindAllStringSubmatch(metrics, -1) {
		value, err := strconv.ParseFloat(match[2], 64)
		if err == nil {
			bytesByPeer[match[1]] = uint64(value)
		}
	}
	return bytesByPeer
}

func parseGauge(metrics []byte, name string) (uint64, error) {
	_, rest, found := bytes.Cut(metrics, []byte("\n"+name+" "))
	if !found {
		return 0, fmt.Errorf("metric %s is missing", name)
	}
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	value, err := strconv.ParseFloat(string(text), 64)
	return uint64(value), err
}

func (a *admin) WriteProfile(ctx context.Context, output io.Writer, kind string, duration time.Duration) error {
	resource := kind
	if kind == "cpu" {
		resource = "profile"
	}
	if kind != "heap" {
		resource += fmt.Sprintf("?seconds=%d", max(1, int(duration.Seconds())))
	}
	return a.downloadURL(ctx, output, "http://"+formatDebugAddress(a.replica)+"/debug/pprof/"+resource)
}

func (a *admin) downloadURL(ctx context.Context, output io.Writer, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := a.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}

func (a *admin) Close() error {
	a.httpClient.CloseIdleConnections()
	defer a.commandConnection.Close()
	return a.statusConnection.Close()
}
