package lockcelldriver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestCallWindowShrinksWhileCallsAreSlow(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		window := newCallWindow()
		fillWindow := func(callTime time.Duration) (callCount int) {
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			defer cancel()
			for ; ; callCount++ {
				finishCall, err := window.startCall(ctx)
				if err != nil {
					return callCount
				}
				defer finishCall()
			}
		}
		require.Equal(t, maxCallsInFlight, fillWindow(slowCallTime))
		require.Equal(t, maxSlowCallsInFlight, fillWindow(time.Millisecond))
		require.Equal(t, maxCallsInFlight, fillWindow(time.Millisecond))
	})
}
