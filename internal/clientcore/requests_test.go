package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestLowestOutstandingWaitsForTheOldestRequest(t *testing.T) {
	var numbers RequestNumbers
	for expected := range uint64(3) {
		require.Equal(t, &wire.RequestId{SessionId: 7, Number: expected + 1, LowestOutstanding: 1}, numbers.Begin(7))
	}
	numbers.Finish(2)
	require.EqualValues(t, 1, numbers.Begin(7).GetLowestOutstanding())
	numbers.Finish(1)
	require.Equal(t, &wire.RequestId{SessionId: 7, Number: 5, LowestOutstanding: 3}, numbers.Begin(7))
	require.Equal(t, 3, numbers.WindowSize())
}

func TestOutcomeAccountsForEveryCopy(t *testing.T) {
	const success, loss = wire.Code(0), wire.Code(-1)
	write := &wire.Request{Operation: &wire.Request_Transaction{}}
	read := &wire.Request{Operation: &wire.Request_GetFile{}}
	addMember := &wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{Action: wire.Administer_ADD_MEMBER}}}
	listMembers := &wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{}}}
	for name, test := range map[string]struct {
		request   *wire.Request
		copyCount int
		replies   []wire.Code
		// expected is the outcome of the last reply or, if isPending, of Abandon.
		expected  Outcome
		isPending bool
	}{
		"never sent":                     {write, 0, nil, NotExecuted, true},
		"unanswered":                     {write, 1, nil, Unknown, true},
		"every copy refused":             {write, 2, []wire.Code{wire.Code_UNAVAILABLE, wire.Code_OVERLOADED}, NotExecuted, true},
		"one refused, one unanswered":    {write, 2, []wire.Code{wire.Code_UNAVAILABLE}, Unknown, true},
		"one lost, one refused":          {write, 2, []wire.Code{loss, wire.Code_UNAVAILABLE}, Unknown, true},
		"one unknown, one refused":       {write, 2, []wire.Code{wire.Code_OUTCOME_UNKNOWN, wire.Code_UNAVAILABLE}, Unknown, true},
		"one lost, one succeeded":        {write, 2, []wire.Code{loss, success}, Succeeded, false},
		"one lost, one mismatched":       {write, 2, []wire.Code{loss, wire.Code_REVISION_MISMATCH}, Rejected, false},
		"only copy in an ended session":  {write, 1, []wire.Code{wire.Code_SESSION_EXPIRED}, Rejected, false},
		"retry in an ended session":      {write, 2, []wire.Code{loss, wire.Code_SESSION_EXPIRED}, Unknown, false},
		"hedge denied, first unanswered": {write, 2, []wire.Code{wire.Code_PERMISSION_DENIED}, Unknown, true},
		"both denied":                    {write, 2, []wire.Code{wire.Code_PERMISSION_DENIED, wire.Code_PERMISSION_DENIED}, Rejected, false},
		"lost read":                      {read, 1, []wire.Code{loss}, NotExecuted, true},
		"lost member listing":            {listMembers, 1, []wire.Code{loss}, NotExecuted, true},
		"lost member change":             {addMember, 1, []wire.Code{loss}, Unknown, false},
		"refused member change":          {addMember, 1, []wire.Code{wire.Code_UNAVAILABLE}, NotExecuted, false},
	} {
		copies, actual := NewCopies(test.request), Pending
		for range test.copyCount {
			copies.RecordSend()
		}
		for _, code := range test.replies {
			switch code {
			case loss:
				actual = copies.RecordLoss()
			case success:
				actual = copies.RecordReply(&wire.Response{})
			default:
				actual = copies.RecordReply(wire.NewErrorResponse(code, ""))
			}
		}
		require.Equal(t, test.isPending, actual == Pending, name)
		if test.isPending {
			actual = copies.Abandon()
		}
		require.Equal(t, test.expected, actual, name)
	}
}
