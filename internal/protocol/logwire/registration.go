package logwire

// HasListingOf reports whether r and other, which can be nil, give clients and other members the same information.
func (r *Registration) HasListingOf(other *Registration) bool {
	return other != nil && r.Name == other.Name && r.Zone == other.Zone && r.IsStandby == other.IsStandby &&
		(r.IsReady == other.IsReady || r.IsStandby) &&
		r.PeerAddress == other.PeerAddress && r.ClientAddress == other.ClientAddress &&
		r.HttpAddress == other.HttpAddress && r.IsMember == other.IsMember && r.IsRestricted == other.IsRestricted
}
