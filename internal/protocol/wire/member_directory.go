package wire

import (
	"hash/fnv"

	"google.golang.org/protobuf/proto"
)

// FindMember returns the member called name, or nil. d may be nil.
func (d *MemberDirectory) FindMember(name string) *MemberAddresses {
	for _, member := range d.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// SetChecksum computes Checksum from the other fields.
func (d *MemberDirectory) SetChecksum() {
	d.Checksum = 0
	encoded, _ := d.MarshalVT() // Every value has an encoding.
	hash := fnv.New64a()
	_, _ = hash.Write(encoded) // A hash returns no error.
	d.Checksum = hash.Sum64()
}

// SelectUsable returns d, which can be nil, without the members that refuse the client's changes. It keeps the checksum.
func (d *MemberDirectory) SelectUsable(isOperator bool) *MemberDirectory {
	if d == nil || !isOperator {
		return d
	}
	usable := &MemberDirectory{MembershipVersion: d.MembershipVersion, Checksum: d.Checksum}
	usable.StandbyAddresses, usable.StandbyHttpAddresses = d.StandbyAddresses, d.StandbyHttpAddresses
	for _, member := range d.Members {
		if !member.IsRestricted {
			usable.Members = append(usable.Members, member)
		}
	}
	return usable
}

// SelectUsable returns h with the result of MemberDirectory.SelectUsable.
func (h *ServerHello) SelectUsable(isOperator bool) *ServerHello {
	if h == nil || !isOperator {
		return h
	}
	usable := proto.CloneOf(h)
	usable.MemberDirectory = h.MemberDirectory.SelectUsable(true)
	return usable
}
