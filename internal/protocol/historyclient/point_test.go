package historyclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestParsePointAcceptsEquivalentSpellings(t *testing.T) {
	parse := func(text string) *wire.Point {
		point, err := ParsePoint(text)
		require.NoError(t, err)
		return point
	}
	for _, text := range []string{"17", "017", " 17\r\n", "\ufeff17"} {
		assert.Equal(t, uint64(17), parse(text).GetRevision(), text)
	}
	for _, text := range []string{"90m", "1h30m", "1H30M", "1.5h", "5400.000S", "\t90m\r"} {
		assert.Equal(t, uint64(90*60_000_000), parse(text).GetAgeUs(), text)
	}
	expected := time.Date(2027, 1, 10, 14, 30, 0, 250_000_000, time.UTC).UnixMicro()
	for _, text := range []string{
		"2027-01-10T14:30:00.25Z", "2027-01-10t14:30:00.250z", "2027-01-10 15:30:00.25+01:00",
		"2027-01-10 14:30:00.250 UTC", "2027-01-10T15:30:00.25+0100",
	} {
		assert.Equal(t, expected, parse(text).GetTimeUnixUs(), text)
	}
	assert.Greater(t, parse("-1h").GetTimeUnixUs(), time.Now().UnixMicro())
}

func TestParsePointNamesTheCause(t *testing.T) {
	for expected, texts := range map[string][]string{
		"is invalid":        {"", " ", "yesterday", "2d", "10 m", "-5", "1.5", "18446744073709551616", "9999999h"},
		"is ambiguous":      {"2027-01-10", "14:30", "2027-01-10T14:30:00", "2027-01-10T14:30:00 01:00"},
		"no valid time":     {"2027-02-30T00:00:00Z"},
		"minutes or months": {"3M"},
	} {
		for _, text := range texts {
			_, err := ParsePoint(text)
			require.ErrorContains(t, err, expected, text)
			assert.Equal(t, wire.Code_INVALID_ARGUMENT, GetFailure(err).GetCode())
		}
	}
}
