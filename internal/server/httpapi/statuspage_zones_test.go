package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestStatusPageShowsTheZonesTheTreeAndTheElection(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, Arguments: []string{"--zone=a"}})
	_, err := cell.StartGateway(celltest.NewContext(t), localcell.Addresses{}, "--role=gateway", "--zone=<b>")
	require.NoError(t, err)
	page.Navigate(cell.URL(cell.Replicas[0]))
	page.waitForText("r1\tprimary\ta\t", "g1\tgateway-only\t<b>\tr1\t", "r1\twas elected the primary")
	page.SaveScreenshot("zones")
}
