//go:build linux

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvertisedIPAddressBecomesANameInTheDomain(t *testing.T) {
	for address, expected := range map[string]string{
		"10.1.2.3:7501":   "10-1-2-3.example.com:7501",
		"[10.1.2.3]:7501": "10-1-2-3.example.com:7501",
		"[fd00::]:7501":   "fd00-0000-0000-0000-0000-0000-0000-0000.example.com:7501",
	} {
		actual, err := formatAddressInDomain(address, "example.com")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, address := range []string{"", "10.1.2.3", "g1.example.com:7501", "0.0.0.0:7501"} {
		_, err := formatAddressInDomain(address, "example.com")
		require.ErrorContains(t, err, "--advertise-http-domain requires IP:PORT", address)
	}
}
