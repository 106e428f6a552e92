package frontend

// ZonePath says whether the two ends of a connection are in one zone.
type ZonePath uint8

// The values of a ZonePath. It is unknown unless both ends have a zone label.
const (
	ZonePathUnknown ZonePath = iota
	ZonePathSameZone
	ZonePathCrossZone
	zonePathCount
)

// GetZonePath takes two zone labels, which can be empty.
func GetZonePath(ownZone, otherZone string) ZonePath {
	switch {
	case ownZone == "" || otherZone == "":
		return ZonePathUnknown
	case ownZone == otherZone:
		return ZonePathSameZone
	default:
		return ZonePathCrossZone
	}
}

// String returns the value of the metrics' label.
func (p ZonePath) String() string { return [...]string{"unknown", "same_zone", "cross_zone"}[p] }

func (c *connection) countBytes(sizeBytes int) { c.loop.bytesByPath[c.zonePath].Add(uint64(sizeBytes)) }

// SumClientBytes returns the size of all requests and responses of the framed protocol, by ZonePath.
func (s *Service) SumClientBytes() (bytesByPath [zonePathCount]uint64) {
	for _, loop := range s.loops {
		for path := range bytesByPath {
			bytesByPath[path] += loop.bytesByPath[path].Load()
		}
	}
	return bytesByPath
}
