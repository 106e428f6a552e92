package membership_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestAcknowledgedRemovalIsInTheAdministrativeHistoryWithItsPrincipal(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{TLS: true})
	files := cell.OperatorFiles
	credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
	require.NoError(t, err)
	config := client.Config{Endpoints: cell.Endpoints(), Credentials: credentials}
	operator, removed := celltest.NewClient(t, config), cell.WaitForBackups()[0]
	celltest.CompleteChange(t, func(ctx context.Context, _ bool) error {
		_, err := operator.RemoveMember(ctx, removed.Name)
		return err
	})
	page, err := operator.ListAdministrativeChanges(celltest.NewContext(t), client.PageOptions{})
	require.NoError(t, err)
	require.Equal(t, "remove_member", page.Entries[0].Operation)
	require.Equal(t, removed.Name, page.Entries[0].Arguments["member"])
	require.NotEmpty(t, page.Entries[0].Principal)
}
