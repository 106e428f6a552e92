package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// route is one operation of the API.
type route struct {
	method string
	// pattern is a URL path with at most one "*", which matches any text.
	pattern string
	serve   func(*call) *wire.Error
	// parameters and headers list the query parameters and the checkedHeaders that are accepted.
	parameters []string
	headers    []string
	hasBody    bool
	// isProbe marks the health checks, which need no client certificate.
	isProbe bool
	// staysOnLoop marks the frequent routes, whose serve can be a coroutine of a socket loop: it takes only microseconds,
	// starts no goroutine, and waits only for the Service and the client, under the context of the request.
	staysOnLoop bool
}

var (
	pageParameters    = []string{"page_token", "page_size"}
	mutationHeaders   = []string{headerIdempotencyKey, headerRequestID, headerSessionSecret}
	fileReadHeaders   = []string{headerIfMatch, headerIfNoneMatch}
	fileChangeHeaders = slices.Concat(mutationHeaders, fileReadHeaders)
	fileWriteHeaders  = slices.Concat(fileChangeHeaders, []string{headerEphemeralSessionSecret})
)

var routes = []route{
	{method: http.MethodGet, pattern: "/v1/files/*", serve: getFile, staysOnLoop: true, headers: fileReadHeaders,
		parameters: []string{"at"}},
	{method: http.MethodPut, pattern: "/v1/files/*", serve: putFile, staysOnLoop: true, headers: fileWriteHeaders, hasBody: true,
		parameters: []string{"lock", "sequencer", "ephemeral_session_id"}},
	{method: http.MethodDelete, pattern: "/v1/files/*", serve: deleteFile, staysOnLoop: true, headers: fileChangeHeaders,
		parameters: []string{"lock", "sequencer"}},
	{method: http.MethodGet, pattern: "/v1/directories/*", serve: listDirectory,
		parameters: []string{"page_token", "page_size", "recursive", "at"}},
	{method: http.MethodPost, pattern: "/v1/reads", serve: getFiles, hasBody: true, parameters: []string{"at"}},
	{method: http.MethodGet, pattern: "/v1/trees/*", serve: readTree, staysOnLoop: true, parameters: []string{"cursor"}},
	{method: http.MethodGet, pattern: "/v1/watch/*", serve: watchPath, staysOnLoop: true, headers: []string{headerLastEventID},
		parameters: []string{"after_revision", "recursive", "locks"}},
	{method: http.MethodPost, pattern: "/v1/transactions", serve: commitTransaction, headers: mutationHeaders, hasBody: true},

	{method: http.MethodGet, pattern: "/v1/versions/*", serve: listVersions,
		parameters: []string{"recursive", "page_token", "page_size"}},
	{method: http.MethodDelete, pattern: "/v1/versions/*", serve: purgeHistory, headers: mutationHeaders,
		parameters: []string{"recursive"}},
	{method: http.MethodGet, pattern: "/v1/changes/*", serve: listChanges,
		parameters: []string{"from", "to", "recursive", "page_token", "page_size"}},
	{method: http.MethodGet, pattern: "/v1/diffs/*", serve: getDifference, parameters: []string{"from", "to"}},
	{method: http.MethodPost, pattern: "/v1/reverts/*", serve: revertFiles,
		parameters: []string{"to", "recursive", "dry_run", "atomic", "if_unchanged_after", "lock", "sequencer"}},
	{method: http.MethodGet, pattern: "/v1/retentions", serve: listRetentions},
	{method: http.MethodPatch, pattern: "/v1/retentions/*", serve: setRetention, headers: mutationHeaders,
		hasBody: true},
	{method: http.MethodDelete, pattern: "/v1/retentions/*", serve: removeRetention, headers: mutationHeaders},
	{method: http.MethodGet, pattern: "/v1/administrative-history", serve: listAdministrativeChanges,
		parameters: pageParameters},

	{method: http.MethodGet, pattern: "/v1/locks/*", serve: getLock, staysOnLoop: true, parameters: []string{"sequencer"}},
	{method: http.MethodPost, pattern: "/v1/locks/*", serve: acquireLock, staysOnLoop: true, headers: mutationHeaders, hasBody: true},
	{method: http.MethodDelete, pattern: "/v1/locks/*", serve: releaseLock, staysOnLoop: true, headers: mutationHeaders,
		parameters: []string{"session_id", "sequencer"}},
	{method: http.MethodPost, pattern: "/v1/lock-queue/*", serve: joinLockQueue, staysOnLoop: true, headers: mutationHeaders, hasBody: true},
	{method: http.MethodGet, pattern: "/v1/lock-queue/*", serve: pollLockQueue, staysOnLoop: true, parameters: []string{"session_id", "wait_ms"}},
	{method: http.MethodDelete, pattern: "/v1/lock-queue/*", serve: leaveLockQueue, staysOnLoop: true, headers: mutationHeaders,
		parameters: []string{"session_id", "acquire_number", "release"}},
	{method: http.MethodGet, pattern: "/v1/lock-list/*", serve: listLocks, parameters: pageParameters},
	{method: http.MethodGet, pattern: "/v1/lock-history/*", serve: getLockHistory, parameters: pageParameters},

	{method: http.MethodGet, pattern: "/v1/group-list/*", serve: listGroups, parameters: pageParameters},
	{method: http.MethodGet, pattern: "/v1/groups/*", serve: getGroup, parameters: pageParameters},
	newGroupChangeRoute(http.MethodPost, "/v1/groups/*", wire.ChangeGroup_CREATE),
	newGroupChangeRoute(http.MethodPatch, "/v1/groups/*", wire.ChangeGroup_CONFIGURE),
	newGroupChangeRoute(http.MethodDelete, "/v1/groups/*", wire.ChangeGroup_DELETE),
	newCordonRoute(http.MethodPut, wire.ChangeGroup_CORDON),
	newCordonRoute(http.MethodDelete, wire.ChangeGroup_UNCORDON),
	newGroupChangeRoute(http.MethodPut, "/v1/disabled-shards/*", wire.ChangeGroup_DISABLE, "index"),
	newGroupChangeRoute(http.MethodDelete, "/v1/disabled-shards/*", wire.ChangeGroup_ENABLE, "index"),
	{method: http.MethodPatch, pattern: "/v1/shard-costs/*", serve: setShardCosts, headers: mutationHeaders, hasBody: true},
	newGroupChangeRoute(http.MethodPut, "/v1/group-pins/*", wire.ChangeGroup_PIN, "index", "worker_name"),
	newGroupChangeRoute(http.MethodDelete, "/v1/group-pins/*", wire.ChangeGroup_UNPIN, "index"),
	{method: http.MethodPost, pattern: "/v1/group-workers/*", serve: joinGroup, headers: mutationHeaders, hasBody: true},
	{method: http.MethodGet, pattern: "/v1/group-workers/*", serve: getWorkerShards, staysOnLoop: true, parameters: []string{"session_id"}},
	{method: http.MethodDelete, pattern: "/v1/group-workers/*", serve: leaveGroup, headers: mutationHeaders, parameters: []string{"session_id"}},
	{method: http.MethodGet, pattern: "/v1/shards/*", serve: listShards, parameters: listShardsParameters},
	{method: http.MethodPost, pattern: "/v1/shard-preparations/*", serve: reportPreparations, headers: mutationHeaders, hasBody: true},
	{method: http.MethodPost, pattern: "/v1/shard-releases/*", serve: releaseShards, headers: mutationHeaders, hasBody: true},
	{method: http.MethodPost, pattern: "/v1/shard-failures/*", serve: reportShardFailure, headers: mutationHeaders, hasBody: true},

	{method: http.MethodPost, pattern: "/v1/sessions", serve: createSession, staysOnLoop: true, headers: mutationHeaders, hasBody: true},
	{method: http.MethodPost, pattern: "/v1/sessions/*/renew", serve: renewSession, staysOnLoop: true, headers: mutationHeaders, hasBody: true},
	{method: http.MethodPost, pattern: "/v1/renewals", serve: renewSessions, staysOnLoop: true, headers: mutationHeaders, hasBody: true},
	{method: http.MethodDelete, pattern: "/v1/sessions/*", serve: closeSession, staysOnLoop: true, headers: mutationHeaders},
	{method: http.MethodGet, pattern: "/v1/sessions", serve: listSessions, parameters: pageParameters},
	{method: http.MethodGet, pattern: "/v1/sessions/*", serve: getSession},

	{method: http.MethodGet, pattern: "/v1/status", serve: getStatus},
	{method: http.MethodGet, pattern: "/v1/health", serve: getHealth},
	{method: http.MethodGet, pattern: "/v1/discovery", serve: getDiscovery},
	{method: http.MethodGet, pattern: "/v1/members", serve: listMembers},
	{method: http.MethodGet, pattern: "/v1/usage", serve: getUsage},
	{method: http.MethodGet, pattern: "/v1/quotas", serve: listQuotas},
	{method: http.MethodPatch, pattern: "/v1/quotas", serve: setQuota, headers: mutationHeaders, hasBody: true},
	{method: http.MethodGet, pattern: "/v1/traffic", serve: getTraffic, parameters: []string{"duration_ms", "limit", "sort"}},
	{method: http.MethodGet, pattern: "/v1/acls", serve: listACLs},
	{method: http.MethodGet, pattern: "/metrics", serve: getMetrics},
	{method: http.MethodGet, pattern: "/readyz", serve: checkReadiness, isProbe: true,
		parameters: []string{"standby"}},
	{method: http.MethodGet, pattern: "/livez", serve: checkLiveness, isProbe: true},

	{method: http.MethodGet, pattern: "/", serve: serveAsset("text/html", statusPageHTML)},
	{method: http.MethodGet, pattern: "/page.js", serve: serveAsset("text/javascript", statusPageScript)},
	{method: http.MethodGet, pattern: "/common.js", serve: serveAsset("text/javascript", statusPageCommonScript)},
	{method: http.MethodGet, pattern: "/groups.js", serve: serveAsset("text/javascript", statusPageGroupsScript)},
	{method: http.MethodGet, pattern: "/history.js", serve: serveAsset("text/javascript", statusPageHistoryScript)},
	{method: http.MethodGet, pattern: "/page.css", serve: serveAsset("text/css", statusPageStyle)},
}

// match returns the part of urlPath that corresponds to the "*" of the pattern.
func (r *route) match(urlPath string) (resource string, isMatch bool) {
	prefix, suffix, hasWildcard := strings.Cut(r.pattern, "*")
	if !hasWildcard {
		return "", urlPath == r.pattern
	}
	if resource, isMatch = strings.CutPrefix(urlPath, prefix); !isMatch {
		return "", false
	}
	return strings.CutSuffix(resource, suffix)
}

// trimEncodedSlash removes the leading slash of resource if rawPath has it percent-encoded, which is how
// a generated client sends the path of a response. A literal one stays, and makes the path invalid: it
// is what an unset variable leaves in /v1/files/$directory/name.
func (r *route) trimEncodedSlash(resource, rawPath string) string {
	prefix, _, _ := strings.Cut(r.pattern, "*")
	if encoded := strings.TrimPrefix(rawPath, prefix); strings.HasPrefix(encoded, "%2F") || strings.HasPrefix(encoded, "%2f") {
		return strings.TrimPrefix(resource, "/")
	}
	return resource
}

// findRoute returns nil if no route matches. urlPath is matched as it is, never cleaned.
func findRoute(method, urlPath string) (matched *route, resource string) {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	for index := range routes {
		if routes[index].method != method {
			continue
		}
		if resource, isMatch := routes[index].match(urlPath); isMatch {
			return &routes[index], resource
		}
	}
	return nil, ""
}

// rejectUnknownRoute uses the code invalid_argument, so that not_found always means an absent file.
func (c *call) rejectUnknownRoute() {
	var methods []string
	for index := range routes {
		if _, isMatch := routes[index].match(c.request.URL.Path); isMatch {
			methods = append(methods, routes[index].method)
		}
	}
	if len(methods) == 0 {
		c.writeError(http.StatusNotFound, newInvalidError("no route matches the URL path %.200q", c.request.URL.Path))
		return
	}
	allowed := strings.Join(methods, ", ")
	c.writer.Header().Set("Allow", allowed)
	c.writeError(http.StatusMethodNotAllowed, newInvalidError("method %.20q is not allowed, expected one of: %s", c.request.Method, allowed))
}
