package network

import "io"

// zoneAnnouncementPrefix starts no connection of another client. A byte with the length of the zone's name follows it.
const zoneAnnouncementPrefix = "\xffzone"

// AnnounceZone tells the Proxy at the other end of a new connection the zone of the worker.
func AnnounceZone(connection io.Writer, zone string) error {
	announcement := append([]byte(zoneAnnouncementPrefix), byte(len(zone)))
	_, err := connection.Write(append(announcement, zone...))
	return err
}

// ReadClientZone is the readSource of a listener whose workers may call AnnounceZone.
func ReadClientZone(connection io.Reader) (string, error) {
	header := make([]byte, len(zoneAnnouncementPrefix)+1)
	_, err := io.ReadFull(connection, header)
	if err != nil || string(header[:len(zoneAnnouncementPrefix)]) != zoneAnnouncementPrefix {
		return Clients, err
	}
	zone := make([]byte, header[len(zoneAnnouncementPrefix)])
	_, err = io.ReadFull(connection, zone)
	return FormatZoneClients(string(zone)), err
}
