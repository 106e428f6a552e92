package apijson

import "github.com/rookline/lockcell/internal/protocol/wire"

// Discovery identifies a replica and its cell, and lists the addresses of the members.
type Discovery struct {
	Name   string `json:"name"`
	CellID string `json:"cell_id,omitempty"`
	// AliasIDs and AncestorIDs are those of wire.GatewayStatus.
	AliasIDs    []string `json:"alias_ids,omitempty"`
	AncestorIDs []string `json:"ancestor_ids,omitempty"`
	// Ready says that the replica serves from its own state and is not stopping.
	Ready   bool              `json:"ready"`
	Members []MemberAddresses `json:"members"`
	// IsStandby says that the replica is a standby member, and StandbyAddresses has the HTTP addresses of all.
	IsStandby        bool     `json:"standby,omitempty"`
	StandbyAddresses []string `json:"standby_addresses,omitempty"`
	// IsPromoted is that of wire.GatewayStatus, and ExcludesPromotion that of wire.ServerHello.
	IsPromoted        bool `json:"promoted,omitempty"`
	ExcludesPromotion bool `json:"excludes_promotion,omitempty"`
}

// MemberAddresses holds the addresses that a member has advertised.
type MemberAddresses struct {
	Name          string `json:"name"`
	ClientAddress string `json:"client_address,omitempty"`
	HTTPAddress   string `json:"http_address,omitempty"`
	GatewayOnly   bool   `json:"gateway_only"`
	Zone          string `json:"zone,omitempty"`
}

// NewDiscovery converts the hello that the replica gives to a framed connection.
func NewDiscovery(hello *wire.ServerHello) Discovery {
	status := hello.GetStatus()
	converted := Discovery{
		Name: status.GetName(), IsStandby: status.GetIsStandbyMember(),
		IsPromoted: status.GetIsPromoted(), ExcludesPromotion: hello.GetExcludesPromotion(),
		StandbyAddresses: hello.GetMemberDirectory().GetStandbyHttpAddresses(),
		Ready:            status.GetServing() && !status.GetRelaying() && !status.GetDraining(),
		Members: convertAll(hello.GetMemberDirectory().GetMembers(), func(member *wire.MemberAddresses) MemberAddresses {
			return MemberAddresses{member.Name, member.ClientAddress, member.HttpAddress, member.GatewayOnly, member.Zone}
		}),
	}
	if status.GetCellId() != 0 {
		converted.CellID = formatHex(status.GetCellId())
		converted.AliasIDs, converted.AncestorIDs = convertAll(status.AliasIds, formatHex), convertAll(status.AncestorIds, formatHex)
	}
	return converted
}
