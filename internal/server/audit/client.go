package audit

import (
	"net/http"
	"strings"
)

const maxForwardedBytes = 200

// Client identifies the sender of a request.
type Client struct {
	// Principal is empty without a client certificate.
	Principal  string
	RemoteHost string
	Forwarding Forwarding
}

// Forwarding holds the headers with which HTTP proxies name their clients. The sender can put anything into them.
type Forwarding struct {
	forwardedFor, forwarded string
}

// ParseForwarding returns the X-Forwarded-For and Forwarded fields of header.
func ParseForwarding(header http.Header) Forwarding {
	return Forwarding{forwardedFor: joinHops(header["X-Forwarded-For"]), forwarded: joinHops(header["Forwarded"])}
}

// joinHops keeps the end of a long list, because that is what the nearest proxy has appended.
func joinHops(values []string) string {
	hops := strings.Join(values, ", ")
	if len(hops) > maxForwardedBytes {
		return "..." + hops[len(hops)-maxForwardedBytes:]
	}
	return hops
}

// getAttributes alternates between keys and values.
func (c Client) getAttributes() []any {
	attributes := []any{"principal", c.Principal, "remote_host", c.RemoteHost}
	if c.Forwarding.forwardedFor != "" {
		attributes = append(attributes, "forwarded_for", c.Forwarding.forwardedFor)
	}
	if c.Forwarding.forwarded != "" {
		attributes = append(attributes, "forwarded", c.Forwarding.forwarded)
	}
	return attributes
}
