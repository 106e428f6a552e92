package celltest

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
)

const healthRefusalPattern = `would lose (the|its) majority|reachable, caught-up voter`

// CompleteChange calls change, a request of an operator, until it succeeds. On a busy machine an election can leave its
// outcome unknown, and a running member can seem unhealthy. Any other error fails the test.
func CompleteChange(t testing.TB, change func(ctx context.Context, mayHaveCompleted bool) error) {
	t.Helper()
	ctx, mayHaveCompleted := NewContext(t), false
	WaitUntil(t, func() error {
		err := change(ctx, mayHaveCompleted)
		if errors.Is(err, client.ErrOutcomeUnknown) {
			mayHaveCompleted = true
		} else if err != nil {
			require.Regexp(t, healthRefusalPattern, err.Error())
		}
		return err
	})
}

// TransferPrimary returns the first list of members in which name is the primary. It repeats a transfer that an
// election has undone.
func TransferPrimary(t testing.TB, operator *client.Client, name string) (members client.ReplicaStatus) {
	t.Helper()
	WaitUntil(t, func() (err error) {
		CompleteChange(t, func(ctx context.Context, _ bool) (err error) {
			members, err = operator.TransferPrimary(ctx, name)
			return err
		})
		require.Equal(t, name, members.Primary)
		term := members.Term
		members, err = operator.ListMembers(NewContext(t))
		require.NoError(t, err)
		if members.Primary == name {
			return nil
		}
		require.Greater(t, members.Term, term)
		return fmt.Errorf("the primary is %s, expected %s", members.Primary, name)
	})
	return members
}
