package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// A full handshake costs a server about 0.4 ms, so this rate takes about a fifth of each core.
	handshakesPerCoreSecond = 500
	// The primary takes fewer, since a stall there starts an election, and so does a replica that has none.
	primaryHandshakesPerCoreSecond = 125
	handshakeBurstPerCore          = 4
	// A handshake that cannot start within maxHandshakeQueueDelay is refused at once, since its
	// client would time out first and the work would be wasted.
	maxHandshakeQueueDelay = 6 * time.Second
)

var errHandshakeQueueFull = errors.New("too many TLS handshakes are waiting")

// handshakeLimiter keeps a reconnect storm from taking the CPU time of consensus. It limits the rate
// and not the concurrency, whose throughput would depend on scheduling delays; see journal/tls.md.
type handshakeLimiter struct{ starts *rate.Limiter }

func newHandshakeLimiter() handshakeLimiter {
	coreCount := runtime.GOMAXPROCS(0)
	return handshakeLimiter{rate.NewLimiter(rate.Limit(coreCount*handshakesPerCoreSecond), coreCount*handshakeBurstPerCore)}
}

func (l handshakeLimiter) setStatus(status *wire.GatewayStatus) {
	perCoreSecond := handshakesPerCoreSecond
	if status.IsPrimary || !status.Serving {
		perCoreSecond = primaryHandshakesPerCoreSecond
	}
	l.starts.SetLimit(rate.Limit(runtime.GOMAXPROCS(0) * perCoreSecond))
}

// waitForAdmission blocks until one handshake may start.
func (l handshakeLimiter) waitForAdmission(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeQueueDelay)
	defer cancel()
	// Wait fails at once if the turn is past the deadline. It returns DeadlineExceeded only to a
	// goroutine that was scheduled late, whose turn has then come.
	switch err := l.starts.Wait(ctx); {
	case err == nil || errors.Is(err, context.DeadlineExceeded):
		return nil
	case errors.Is(err, context.Canceled):
		return err
	default:
		return errHandshakeQueueFull
	}
}

// limitConfig changes config, for a server that runs its own handshakes, so that each waits for
// admission after its ClientHello and before any cryptography. config must have GetConfigForClient.
func (l handshakeLimiter) limitConfig(config *tls.Config) *tls.Config {
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := l.waitForAdmission(hello.Context()); err != nil {
			return nil, err
		}
		return getConfig(hello)
	}
	return config
}
