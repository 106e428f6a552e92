package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
	"github.com/rookline/lockcell/internal/server/frontend"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// DefaultLogRetentionBytes is how much applied log a replica keeps, so that a backup that was down
// briefly needs no snapshot.
const DefaultLogRetentionBytes = 512 << 20

// The values of Config.Role.
const (
	RoleVoter = "voter"
	// RoleGateway is a subscriber that serves clients.
	RoleGateway = "gateway"
	// RoleStandby is a subscriber that serves no clients, and a voter once it is promoted.
	RoleStandby = "standby"
)

// Config holds the settings of one replica.
type Config struct {
	Name          string
	DataDirectory string
	// Role, if empty, is RoleVoter. Zone can be empty.
	Role, Zone string
	// PrimaryPriority orders the healthy voters as primaries, the highest first.
	PrimaryPriority int32
	// Peers maps every replica's name, this one included, to its peer address. A subscriber with a PeerAddress can omit itself.
	Peers map[string]string
	// PeerAddress, if empty, is this replica's address in Peers.
	PeerAddress, ClientAddress, HTTPAddress string
	// The advertised addresses are where clients reach this replica. Empty ones follow from the listeners and Peers.
	AdvertisedClientAddress, AdvertisedHTTPAddress string
	// DebugAddress, if not empty, serves net/http/pprof. It must be a loopback address.
	DebugAddress string
	// Credentials are nil without TLS, which Insecure must permit off loopback.
	Credentials *pki.Credentials
	Insecure    bool
	// RuntimeDirectory is a directory on tmpfs for the continuity record.
	RuntimeDirectory string
	Confirmations    replica.Confirmations

	// CrashNotifier, if not nil, tells the peers of this process's exit sooner than the kernel does.
	CrashNotifier transport.CrashNotifier

	// Environment, if nil, is SystemEnvironment.
	Environment Environment

	// ScrubDelay is the approximate time from a start or a failed scrub of the state files to the next
	// scrub, and ScrubInterval that from a successful one. Zero selects the default.
	ScrubDelay, ScrubInterval time.Duration

	Timing            consensus.Timing
	LogRetentionBytes uint64
	Storage           datadir.Options
	Gateway           frontend.Config
	// PollInterval is node.Node.PollInterval. The heartbeat interval bounds it.
	PollInterval time.Duration
	// Logger must not block, because consensus uses it.
	Logger *slog.Logger
	// AuditHandlers, if not nil, replaces Logger for the audit records.
	AuditHandlers *audit.Handlers
	// CountDroppedLogLines, if not nil, returns the number of lines that Logger has discarded.
	CountDroppedLogLines func() uint64
}

// ParsePeers parses "NAME=HOST:PORT,...".
func ParsePeers(text string) (map[string]string, error) {
	addressByName, nameByAddress := map[string]string{}, map[string]string{}
	for item := range strings.SplitSeq(text, ",") {
		name, address, found := strings.Cut(item, "=")
		if !found {
			return nil, fmt.Errorf("peer %q is not NAME=HOST:PORT", item)
		}
		name, address = strings.TrimSpace(name), strings.TrimSpace(address)
		// A founding member obeys the same rules as one that is added later.
		if failure := wire.ValidateRequest(&wire.Request{Operation: &wire.Request_Administer{
			Administer: &wire.Administer{Action: wire.Administer_ADD_MEMBER, Name: name, PeerAddress: address},
		}}); failure != nil {
			return nil, fmt.Errorf("peer %q: %s", item, failure.Message)
		}
		if _, isRepeated := addressByName[name]; isRepeated {
			return nil, fmt.Errorf("peer name %q is listed twice", name)
		}
		if other, isRepeated := nameByAddress[address]; isRepeated {
			return nil, fmt.Errorf("peers %q and %q have the same address %s", other, name, address)
		}
		addressByName[name], nameByAddress[address] = address, name
	}
	return addressByName, nil
}

// Validate checks the settings that need no I/O.
func (c *Config) Validate() error {
	if err := cmp.Or(c.validateRole(), validateLabel("--name", c.Name), validateLabel("--zone", c.Zone)); err != nil {
		return err
	}
	if err := validateAdvertisedAddress("--advertise-client", c.AdvertisedClientAddress); err != nil {
		return err
	}
	if err := validateAdvertisedAddress("--advertise-http", c.AdvertisedHTTPAddress); err != nil {
		return err
	}
	if err := c.Timing.Validate(); err != nil {
		return err
	}
	if c.PollInterval < 0 {
		return fmt.Errorf("round interval %v is negative", c.PollInterval)
	}
	return nil
}

func (c *Config) startsAsSubscriber() bool { return c.Role == RoleGateway || c.Role == RoleStandby }

func (c *Config) validateRole() error {
	_, isListed := c.Peers[c.Name]
	switch {
	case c.Role != "" && c.Role != RoleVoter && !c.startsAsSubscriber():
		return fmt.Errorf("--role is %q, expected %s, %s or %s", c.Role, RoleVoter, RoleGateway, RoleStandby)
	case c.Role == RoleGateway && c.PrimaryPriority != 0:
		return fmt.Errorf("--primary-priority is %d, but a gateway cannot be the primary", c.PrimaryPriority)
	case c.startsAsSubscriber() && isListed && len(c.Peers) == 1:
		return fmt.Errorf("--peers lists only this %s, expected the voters too", c.Role)
	case isListed:
		return nil
	case !c.startsAsSubscriber():
		return fmt.Errorf("--peers does not list this replica's name %s", strconv.Quote(c.Name))
	}
	if host, _, _ := net.SplitHostPort(c.PeerAddress); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("--listen-peer is %q, expected a HOST:PORT that other members can dial, "+
			"because --peers does not list %q", c.PeerAddress, c.Name)
	}
	return nil
}

func validateLabel(flagName, label string) error {
	if failure := wire.ValidateName(flagName, label); failure != nil {
		return errors.New(failure.Message)
	}
	return nil
}

// listSelf adds this member to a copy of Peers if it is missing, with the port on which it listens.
func (c *Config) listSelf(listening net.Addr) {
	if _, isListed := c.Peers[c.Name]; !isListed {
		host, _, _ := net.SplitHostPort(c.PeerAddress)
		_, port, _ := net.SplitHostPort(listening.String())
		c.Peers = maps.Clone(c.Peers)
		c.Peers[c.Name] = net.JoinHostPort(host, port)
	}
}

func validateAdvertisedAddress(flagName, address string) error {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if address != "" && (err != nil || port == 0 || host == "" || strings.ContainsAny(host, "/@ ") || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%s is %q, expected a HOST:PORT that clients can dial", flagName, address)
	}
	return nil
}
