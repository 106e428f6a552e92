package wire

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// validRequests has one request for each operation.
var validRequests = []string{
	`id{key:"k"} transaction{conditions{kind:SEQUENCER path:"/l" value:1} operations{kind:PUT path:"/f"}}`,
	`id{session_id:1 number:2 lowest_outstanding:2} acquire{path:"/l" session_id:1 lock_delay_ms:60000}`,
	`release{path:"/l" session_id:1 sequencer:1}`, `renew_sessions{session_ids:1}`,
	`cancel_acquire{path:"/l" session_id:1 acquire_id{key:"k"}}`, `create_session{lease_ms:1000}`,
	`close_session{session_id:1}`, `revoke_session{session_id:1}`, `set_acl{rule{path:"/" principal:"*"}}`, `set_limits{limits{}}`,
	`get_file{path:"/é/a b/..."}`, `list_directory{path:"/" page_size:1000}`, `get_lock{path:"/l"}`,
	`check_sequencer{path:"/l" sequencer:1}`, `list_locks{path:"/"}`, `get_lock_history{path:"/l"}`, `list_sessions{}`,
	`set_quota{path:"/a" max_stored_bytes:0}`, `list_quotas{}`, `get_traffic{}`,
	`get_session{session_id:1}`, `list_acls{}`, `get_usage{}`, `wait_lock{path:"/l" session_id:1}`, `watch{path:"/"}`,
	`get_files{paths:"/a" paths:"/b"}`, `read_tree{path:"/" cursor{revision:1 target_revision:2 next_path:"/a"}}`,
	`set_history_retention{path:"/a" max_bytes:0}`, `purge_history{path:"/" recursive:true}`,
	`list_versions{path:"/a"}`, `list_changes{path:"/a" from{revision:1} to{age_us:0}}`,
	`list_history_retentions{}`, `list_administrative_changes{}`,
	`ping{}`, `batch_boundary{max_hold_ms:10}`, `cancel_call{tag:1}`, `get_status{}`, `initialize_cell{}`, `save_backup{}`, `confirm_disk{}`,
	`promote{step:FREEZE promotion{cell_id:1 members{name:"a" address:"a:1"} members{name:"b" address:"b:1"}
		members{name:"c" address:"c:1"}}}`,
	`administer{action:ADD_MEMBER name:"f" peer_address:"host:1"}`,
	`change_group{action:CREATE path:"/g" settings{shard_count:1}}`, `join_group{path:"/g" session_id:1 settings{}}`,
	`leave_group{path:"/g" session_id:1}`, `release_shards{path:"/g" session_id:1 grants{sequencer:1}}`,
	`report_shard_failure{path:"/g" session_id:1 sequencer:1}`, `assign_shards{path:"/g" assignments{}}`,
	`report_preparations{path:"/g" session_id:1 preparations{revision:1}}`,
	`list_groups{path:"/"}`, `get_group{path:"/g"}`, `list_shards{path:"/g"}`, `get_worker_shards{path:"/g" session_id:1}`,
}

func parseRequest(tb testing.TB, text string) *Request {
	tb.Helper()
	request := new(Request)
	require.NoError(tb, prototext.Unmarshal([]byte(text), request))
	return request
}

func TestUnknownFieldIsRejectedInEveryMessage(t *testing.T) {
	require.Len(t, validRequests, new(Request).ProtoReflect().Descriptor().Oneofs().Get(0).Fields().Len())
	unknownField := append(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	for _, text := range validRequests {
		request := parseRequest(t, text)
		require.Nil(t, ValidateRequest(request), text)
		require.NoError(t, protorange.Range(request.ProtoReflect(), func(values protopath.Values) error {
			if nested, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
				nested.SetUnknown(unknownField)
				require.Equal(t, Code_INVALID_ARGUMENT, ValidateRequest(request).GetCode(), values.Path.String())
				nested.SetUnknown(nil)
			}
			return nil
		}))
	}
}

func TestInvalidRequestNamesCause(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                "no known operation",
		`id{key:"k"} get_file{path:"/f"}`: "only a mutation",
		`id{key:"k"} renew_sessions{session_ids:1}`:                       "other than a renewal",
		`id{} create_session{}`:                                           "session_id is required",
		`id{gateway_nonce:1 number:1} create_session{}`:                   "gateway_nonce",
		`id{key:"k" number:1} create_session{}`:                           "not both",
		`id{session_id:1 number:1 lowest_outstanding:2} create_session{}`: "lowest_outstanding",
		`transaction{}`: "no conditions and no operations",
		`transaction{conditions{kind:SEQUENCER path:"/l"}}`:                             "sequencer is required",
		`transaction{conditions{kind:9 path:"/l"}}`:                                     "kind 9",
		`transaction{operations{kind:DELETE path:"/f" content:"x"}}`:                    "takes no content",
		`transaction{operations{kind:PUT path:"/f"} operations{kind:DELETE path:"/f"}}`: "two operations",
		`acquire{path:"/l" session_id:1 mode:2}`:                                        "mode 2",
		`acquire{path:"/l" session_id:1 lock_delay_ms:60001}`:                           "lock_delay_ms is 60001",
		`cancel_acquire{path:"/l" session_id:1}`:                                        "requires acquire_id",
		`id{key:"k"} cancel_acquire{path:"/l" session_id:1 acquire_id{key:"k"}}`:        "own request ID",
		`create_session{nonce:"short"}`:                                                 "nonce has 5 bytes",
		`create_session{lease_ms:999}`:                                                  "lease_ms is 999",
		`renew_sessions{}`:                                                              "session_ids is required",
		`set_acl{}`:                                                                     "no arguments",
		`set_acl{rule{path:"/" principal:"p" permissions:16}}`:                          "permissions is 16",
		`watch{path:"/" recursive:true locks:true tree_updates:true}`:                   "locks true",
		`batch_boundary{max_hold_ms:9}`:                                                 "max_hold_ms is 9",
		`get_file{path:"/"}`:                                                            "cannot name a file",
		`list_directory{path:"/" page_size:1001}`:                                       "page_size is 1001",
		`administer{action:ADD_MEMBER name:"f" peer_address:"host"}`:                    "not HOST:PORT",
	} {
		err := ValidateRequest(parseRequest(t, text))
		require.Equal(t, Code_INVALID_ARGUMENT, err.GetCode(), text)
		require.Contains(t, err.Message, expected)
	}
}

func TestInvalidPathsAreRejected(t *testing.T) {
	longest := "/" + strings.Repeat("a", MaxPathBytes-1)
	require.Nil(t, ValidatePath(longest))
	for _, path := range []string{"", "a", "//", "/a/", "/a//b", "/.", "/a/../b", "/a\x00", "/a\n", "/\u009b", "/\xff", longest + "a"} {
		require.Equal(t, Code_INVALID_ARGUMENT, ValidatePath(path).GetCode(), "%q", path)
	}
}

func TestTransactionSizeLimits(t *testing.T) {
	for _, test := range []struct {
		operationCount, contentBytes int
		expected                     Code
	}{
		{4, MaxFileSizeBytes, 0}, {5, MaxFileSizeBytes, Code_TOO_LARGE}, {1, MaxFileSizeBytes + 1, Code_TOO_LARGE},
		{MaxTransactionOperations, 0, 0}, {MaxTransactionOperations + 1, 0, Code_TOO_LARGE},
	} {
		transaction := new(Transaction)
		for index := range test.operationCount {
			transaction.Operations = append(transaction.Operations,
				&FileOperation{Kind: FileOperation_PUT, Path: fmt.Sprint("/", index), Content: make([]byte, test.contentBytes)})
		}
		require.Equal(t, test.expected, ValidateRequest(&Request{Operation: &Request_Transaction{transaction}}).GetCode(), "%+v", test)
	}
}

func FuzzValidateRequest(f *testing.F) {
	for _, text := range validRequests {
		data, err := parseRequest(f, text).MarshalVT()
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if request := new(Request); request.UnmarshalVT(data) == nil {
			require.Contains(t, []Code{0, Code_INVALID_ARGUMENT, Code_TOO_LARGE}, ValidateRequest(request).GetCode())
		}
	})
}

func TestResultRetentionOutlivesResends(t *testing.T) {
	for seconds, expected := range map[uint64]Code{1: Code_INVALID_ARGUMENT, 599: Code_INVALID_ARGUMENT, 600: Code_CODE_UNSPECIFIED} {
		request := &Request{Operation: &Request_SetLimits{SetLimits: &SetLimits{Limits: &Limits{ResultRetentionSeconds: seconds}}}}
		require.Equal(t, expected, ValidateRequest(request).GetCode(), "%d seconds", seconds)
	}
}
