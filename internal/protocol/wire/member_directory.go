package wire

import "hash/fnv"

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
