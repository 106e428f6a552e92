package codec

import (
	"cmp"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// GetPageSize returns the effective page size of a listing.
func GetPageSize(requested uint32) int { return cmp.Or(int(requested), wire.DefaultPageSize) }

// NewInvalidTokenResponse refuses the page token of a listing.
func NewInvalidTokenResponse(token string) *wire.Response {
	return wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "page_token %q was not returned by this listing", token)
}
