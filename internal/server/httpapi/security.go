package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// securityHeaders forbid a browser to render, execute, embed or cache a response. The status page
// replaces the Content-Security-Policy. All responses share the values.
var securityHeaders = http.Header{
	"Cache-Control":                {"no-store"},
	"Content-Security-Policy":      {"default-src 'none'; frame-ancestors 'none'; sandbox"},
	"Cross-Origin-Resource-Policy": {"same-origin"},
	"X-Content-Type-Options":       {"nosniff"},
}

// checkOrigin rejects a request that a browser sent for a page of another origin. Such a request
// carries the user's authority: a client certificate, or access to loopback. Unlike
// http.CrossOriginProtection it covers reads too, whose status and timing would reveal which files
// exist.
func checkOrigin(request *http.Request, isLoopback bool) *wire.Error {
	// With TLS the browser checks the host name against the certificate.
	if isLoopback && request.TLS == nil && canBeRebound(request.Host) {
		return wire.NewError(wire.Code_PERMISSION_DENIED,
			"header Host is %.100q, but this replica listens on loopback; use localhost or an IP address", request.Host)
	}
	if request.URL.Path == "/" {
		return nil // Other sites may link to the status page, whose HTML holds no data.
	}
	switch site := request.Header.Get("Sec-Fetch-Site"); site {
	case "same-origin", "none":
		return nil
	case "":
	default:
		return wire.NewError(wire.Code_PERMISSION_DENIED, "cross-origin requests are refused: header Sec-Fetch-Site is %.100q", site)
	}
	origin := request.Header.Get("Origin")
	if origin == "" {
		return nil
	}
	if parsed, err := url.Parse(origin); err == nil && parsed.Host != "" && strings.EqualFold(parsed.Host, request.Host) {
		return nil
	}
	return wire.NewError(wire.Code_PERMISSION_DENIED, "cross-origin requests are refused: header Origin is %.100q", origin)
}

// canBeRebound reports whether the Host header holds a name whose owner could point it at this
// machine, which would make the owner's pages same-origin with the API.
func canBeRebound(host string) bool {
	name := strings.ToLower((&url.URL{Host: host}).Hostname())
	if _, err := netip.ParseAddr(name); err == nil {
		return false
	}
	return name != "" && name != "localhost" && name != "localhost."
}

// authenticate returns the caller named by the client certificate, or nil for a permitted user without TLS.
func authenticate(request *http.Request) (*logwire.Caller, *wire.Error) {
	if request.TLS == nil {
		return nil, checkLocalUser(request)
	}
	if caller := logwire.NewCaller(pki.IdentifyClient(*request.TLS)); caller.GetPrincipal() != "" {
		return caller, nil
	}
	return nil, wire.NewError(wire.Code_UNAUTHENTICATED, "a client certificate is required; 'lockcell cert' issues one")
}

// pathsWithoutData report the health of a replica, or are the static parts of its status page.
var pathsWithoutData = []string{
	"/livez", "/readyz", "/metrics", "/v1/status", "/v1/health", "/", "/page.js", "/common.js", "/groups.js", "/page.css",
}

func checkLocalUser(request *http.Request) *wire.Error {
	if err := localuser.CheckContext(request.Context()); err != nil && !slices.Contains(pathsWithoutData, request.URL.Path) {
		return wire.NewError(wire.Code_PERMISSION_DENIED, "%v", err)
	}
	return nil
}
