package cli

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestStatusShowsTheZonesTheTreeAndWhyThePrimaryMoved(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{Arguments: []string{"--zone=a"}})
	_, err := cell.StartGateway(celltest.NewContext(t), localcell.Addresses{}, "--role=gateway", "--zone=b")
	require.NoError(t, err)
	former, successor := cell.WaitForPrimary().Name, cell.WaitForBackups()[0].Name
	runner.getOutput("member", "transfer-primary", successor)

	expected := regexp.MustCompile(fmt.Sprintf(`(?s)%s +primary [^\n]* a +-\n.*g1 +gateway-only [^\n]* b +r\d\n`+
		`.*ago, %[1]s got the primary role from %s, because an operator's`, successor, former))
	celltest.WaitUntil(t, func() error {
		if output := runner.run("status").stdout; !expected.MatchString(output) {
			return fmt.Errorf("the output of status does not match %s:\n%s", expected, output)
		}
		return nil
	})
}
