package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
)

func TestQuotaRoutes(t *testing.T) {
	t.Parallel()
	api := startSingleReplica(t)
	api.send("PATCH /v1/quotas", `{"path": "/team", "max_stored_bytes": 5000000000}`).requireSuccess()
	api.send("PATCH /v1/quotas", `{"principal": "billing", "max_sessions": 2}`).requireSuccess()
	for _, body := range []string{``, `{"path": "/team"}`, `{"max_sessions": 1}`, `{"principal": "a", "max_sessions": -1}`} {
		api.send("PATCH /v1/quotas", body).requireError(http.StatusBadRequest, "invalid_argument")
	}
	api.send("PUT /v1/files/team/a", "1").requireSuccess()
	require.Equal(t, apijson.QuotaList{
		Paths:      []apijson.PathQuota{{Path: "/team", MaxStoredBytes: 5_000_000_000, StoredBytes: 72}},
		Principals: []apijson.PrincipalQuota{{Principal: "billing", MaxSessions: 2}},
	}, decodeResponse[apijson.QuotaList](api.send("GET /v1/quotas", "")))
}

func TestTrafficRoute(t *testing.T) {
	t.Parallel()
	api := startSingleReplica(t)
	api.send("GET /v1/traffic?sort=size", "").requireError(http.StatusBadRequest, "invalid_argument")
	for sample := api.start(t.Context(), "GET /v1/traffic?limit=1&sort=bytes", ""); ; {
		select {
		case response := <-sample:
			require.Equal(t, "/a", decodeResponse[apijson.Traffic](response).Paths[0].Path)
			return
		default:
			api.send("GET /v1/files/a", "").requireError(http.StatusNotFound, "not_found")
		}
	}
}
