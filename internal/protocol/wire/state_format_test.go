package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsThatAnEarlierPrimaryWouldMisreadNeedFormat4(t *testing.T) {
	newListing := func(filter ListShards_Filter) *Request {
		return &Request{Operation: &Request_ListShards{ListShards: &ListShards{Path: "/group", Filter: filter}}}
	}
	require.Nil(t, newListing(ListShards_OWNED).CheckStateFormat(CommonStateFormat))
	for _, request := range []*Request{
		newListing(ListShards_ALL), newListing(ListShards_UNSERVED), {Operation: &Request_ListQuotas{ListQuotas: &ListQuotas{}}},
	} {
		require.Equal(t, Code_UNAVAILABLE, request.CheckStateFormat(CommonStateFormat).GetCode(), request)
		require.Nil(t, request.CheckStateFormat(StateFormat4), request)
	}
}
