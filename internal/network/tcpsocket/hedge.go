package tcpsocket

import (
	"context"
	"sync"
	"time"
)

// hedgeDelay is the "Connection Attempt Delay" of RFC 8305.
const hedgeDelay = 250 * time.Millisecond

// runHedged starts attemptCount > 0 attempts in order, each when the previous one has failed or is hedgeDelay old. It
// returns the first success and its index, or else the error of the first attempt. It cancels the other attempts, waits
// for them, and passes their successes to discard.
func runHedged[T any](
	ctx context.Context, attemptCount int, attempt func(ctx context.Context, index int) (T, error), discard func(T),
) (selected T, selectedIndex int, firstError error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	var selection sync.Once
	selectedIndex = -1
	for index := 0; index == 0 || index < attemptCount && ctx.Err() == nil; index++ {
		ended := make(chan struct{})
		attempts.Go(func() {
			defer close(ended)
			value, err := attempt(ctx, index)
			if err != nil {
				if index == 0 {
					firstError = err
				}
				return
			}
			selection.Do(func() { selected, selectedIndex = value, index })
			cancel()
			if selectedIndex != index {
				discard(value)
			}
		})
		select {
		case <-ended:
		case <-ctx.Done():
		case <-time.After(hedgeDelay):
		}
	}
	attempts.Wait()
	if selectedIndex >= 0 {
		return selected, selectedIndex, nil
	}
	return selected, selectedIndex, firstError
}
