package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func silenceEndpoints(f *fixture, endpoints ...string) {
	f.network.SetFilter(func(m message) bool { return !slices.Contains(endpoints, m.Endpoint) })
}

// readConcurrently starts one read every interval and waits for all of them.
func readConcurrently(f *fixture, readCount int, interval time.Duration) {
	var readers errgroup.Group
	ctx := f.getContext()
	for range readCount {
		readers.Go(func() error { return getError(f.GetLock(ctx, "/any")) })
		time.Sleep(interval)
	}
	require.NoError(f.t, readers.Wait())
}

func TestActiveConnectionsAvoidThePrimaryAndRebalance(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const clientCount = 120
		cell := clienttest.StartCell(t)
		primary := cell.Endpoints[0]
		cell.SetStatus(primary, &wire.GatewayStatus{Serving: true, IsPrimary: true})
		recorders := make([]clienttest.Recorder, clientCount)
		for index := range recorders {
			cell.Connect(client.Config{Observer: &recorders[index]})
		}
		countActive := func() (counts map[string]int, standbyCount int) {
			counts = map[string]int{}
			for index := range recorders {
				active, others := recorders[index].GetConnections()
				counts[active]++
				standbyCount += len(others)
			}
			return counts, standbyCount
		}
		time.Sleep(standbyDialTime)
		counts, standbyCount := countActive()
		require.Equal(t, clientCount, standbyCount)
		require.Zero(t, counts[primary])
		for _, backup := range cell.Endpoints[1:] {
			require.InDelta(t, clientCount/4, counts[backup], 25, "5 standard deviations")
		}

		cell.SetStatus(primary, &wire.GatewayStatus{Serving: true})
		time.Sleep(8 * time.Minute)
		counts, standbyCount = countActive()
		require.InDelta(t, clientCount/5, counts[primary], 22, "5 standard deviations")
		require.InDelta(t, clientCount, standbyCount, 12, "only draining connections are extra")
	})
}

func TestActiveConnectionLeavesADemotedGateway(t *testing.T) {
	for _, status := range []*wire.GatewayStatus{{Serving: true, IsPrimary: true}, {Serving: true, Relaying: true}, {}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			watcher, err := f.Watch(f.getContext(), "/a", client.WatchOptions{})
			require.NoError(t, err)
			defer watcher.Close()
			time.Sleep(time.Second)
			result := startCall(func() error { return getError(watcher.Next(f.getContext())) })
			previous, standbys := f.recorder.GetConnections()
			f.cell.SetStatus(previous, status)
			time.Sleep(3 * time.Second)

			active, _ := f.recorder.GetConnections()
			require.Equal(t, standbys[0], active)
			events := f.recorder.Events()
			require.Len(t, events.Sends, 2)
			require.Equal(t, active, events.Sends[1].Replica)
			activations := slices.DeleteFunc(slices.Clone(events.Connections), func(event client.ConnectionEvent) bool {
				return event.Kind != client.ConnectionActivated
			})
			require.Greater(t, events.Sends[1].At, activations[len(activations)-1].At, "the watch moves after a delay")
			f.putFile("/a", "")
			require.NoError(t, <-result)
		})
	}
}

func TestOrdinaryFailoverCausesNoHedgeAndOneProbe(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			probeCount := 0
			f.network.SetFilter(func(m message) bool {
				if m.IsRequest() && m.Request.GetPing() != nil {
					probeCount++
				}
				return true
			})
			f.cell.Suspend(outage)
			readConcurrently(f, 50, 0)
			f.network.SetFilter(nil)
			require.Equal(t, 50, f.cell.CountRequests())
			require.LessOrEqual(t, probeCount, 1)
		})
	}
}

func TestSilentGatewayCostsOneHedgeDelayAndIsReplaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		silent, _ := f.recorder.GetConnections()
		silenceEndpoints(f, silent)
		startTime := time.Now()
		readConcurrently(f, 100, 0)
		require.Equal(t, 50*time.Millisecond, time.Since(startTime))
		require.Zero(t, f.measureRead())

		time.Sleep(10 * time.Second)
		active, standbys := f.recorder.GetConnections()
		require.Len(t, standbys, 1)
		require.NotContains(t, append(standbys, active), silent)
	})
}

func TestSilentIdleStandbyIsReplaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		_, silent := f.recorder.GetConnections()
		silenceEndpoints(f, silent...)
		time.Sleep(20 * time.Second)
		_, standbys := f.recorder.GetConnections()
		require.Len(t, standbys, 1)
		require.NotEqual(t, silent, standbys)
		require.True(t, slices.ContainsFunc(f.recorder.Events().Connections, func(event client.ConnectionEvent) bool {
			return event.Endpoint == standbys[0] && event.IsReconnect
		}))
	})
}

func TestHedgesStayWithinTheBudgetUnderOverload(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		const readCount = 2000
		f.network.SetFilter(func(m message) bool {
			if isOperation(m) {
				time.AfterFunc(3*time.Second, m.Deliver)
			}
			return !isOperation(m)
		})
		readConcurrently(f, readCount, 10*time.Millisecond)
		require.Positive(t, f.recorder.CountSends(clientcore.SendHedge))
		require.LessOrEqual(t, f.recorder.CountSends(clientcore.SendHedge), readCount/10+10)
	})
}

// Every gateway is slow but alive. Replacing such connections adds handshakes to the overload.
func TestSlowGatewaysCauseFewHandshakes(t *testing.T) {
	for _, maxDelay := range []time.Duration{8 * time.Second, time.Second} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			handshakeCount := 0
			f.network.SetFilter(func(m message) bool {
				if m.Request == nil && m.Response == nil {
					handshakeCount++
				}
				if m.Response == nil {
					// A starved process handles everything that has arrived, once in each period.
					time.AfterFunc(time.Until(time.Now().Truncate(maxDelay).Add(maxDelay)), m.Deliver)
				}
				return m.Response != nil
			})
			readConcurrently(f, 200, 300*time.Millisecond)
			f.network.SetFilter(nil)
			assert.Less(t, len(f.recorder.Events().Sends), 300)
			assert.LessOrEqual(t, handshakeCount, len(f.cell.Endpoints)+2)
		})
	}
}

// The cell serves one request in each serviceTime, in order of arrival, and is offered five times as many.
func TestOverloadDoesNotDelayRenewals(t *testing.T) {
	const serviceTime = 50 * time.Millisecond
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		session, err := f.NewSession(t.Context())
		require.NoError(t, err)
		var busyUntil time.Time
		var longestDelay time.Duration
		f.network.SetFilter(func(m message) bool {
			if m.Request == nil || m.Response != nil {
				return true
			}
			delay := max(time.Until(busyUntil), 0) + serviceTime
			busyUntil, longestDelay = time.Now().Add(delay), max(longestDelay, delay)
			time.AfterFunc(delay, m.Deliver)
			return false
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for ctx.Err() == nil {
			go func() { _, _ = f.Stat(ctx, "/absent") }()
			time.Sleep(serviceTime / 5)
			require.Equal(t, client.SessionSafe, session.State())
		}
		f.network.SetFilter(nil)
		assert.Less(t, longestDelay, 4*time.Second)
	})
}

func TestDisabledHedgingWaitsUntilTheSilentConnectionCloses(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := connect(t, clienttest.StartCell(t), client.Config{DisableHedging: true})
		active, _ := f.recorder.GetConnections()
		silenceEndpoints(f, active)
		require.Equal(t, 3050*time.Millisecond, f.measureRead())
		require.Zero(t, f.recorder.CountSends(clientcore.SendHedge))
	})
}

func TestPinnedClientWaitsForItsPausedReplica(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := clienttest.StartCell(t)
		f := connect(t, cell, client.Config{PinnedEndpoint: cell.Endpoints[2]})
		requests := f.network.Withhold(message.IsRequest)
		result := startCall(func() error { return getError(f.GetLock(f.getContext(), "/any")) })
		time.Sleep(15 * time.Second)
		(<-requests).Deliver()
		require.NoError(t, <-result)
		require.Len(t, f.recorder.Events().Sends, 1)
		require.Equal(t, cell.Endpoints[2], f.recorder.Events().Sends[0].Replica)
	})
}

// Both of the client's gateways are cut off from the majority, in each way in which that can look.
func TestSessionSurvivesWhenBothGatewaysMakeNoProgress(t *testing.T) {
	isForwarded := func(m message) bool { return m.IsRequest() && m.Request.GetPing() == nil }
	for name, fault := range map[string]struct {
		isServing     bool
		shouldDeliver func(message) bool
		maxLatency    time.Duration
	}{
		"silent":      {true, func(message) bool { return false }, 600 * time.Millisecond},
		"not serving": {false, func(m message) bool { return !isForwarded(m) }, 900 * time.Millisecond},
		"stalled":     {true, func(m message) bool { return !isForwarded(m) }, 4 * time.Second},
		"unavailable": {true, func(m message) bool {
			if isForwarded(m) {
				m.ReplyWithError(wire.Code_UNAVAILABLE)
			}
			return !isForwarded(m)
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				lockContext := f.acquireLock("/lock").Context()
				active, isolated := f.recorder.GetConnections()
				isolated = append(isolated, active)
				f.network.SetFilter(func(m message) bool { return !slices.Contains(isolated, m.Endpoint) || fault.shouldDeliver(m) })
				for _, endpoint := range isolated {
					f.cell.SetStatus(endpoint, &wire.GatewayStatus{Serving: fault.isServing})
				}
				require.Less(t, f.measureRead(), fault.maxLatency)
				time.Sleep(10 * time.Minute)
				require.NoError(t, lockContext.Err())
			})
		})
	}
}

func TestOutageCostsOneHandshakeForEachEndpoint(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		setServing := func(isServing bool) {
			for _, endpoint := range f.cell.Endpoints {
				f.cell.SetStatus(endpoint, &wire.GatewayStatus{Serving: isServing})
			}
			time.Sleep(45 * time.Second)
		}
		setServing(false)
		setServing(true)
		opened := slices.DeleteFunc(slices.Clone(f.recorder.Events().Connections), func(event client.ConnectionEvent) bool {
			return event.Kind != client.ConnectionOpened
		})
		require.Len(t, opened, len(f.cell.Endpoints))
		_, standbys := f.recorder.GetConnections()
		require.Len(t, standbys, 1)
	})
}

func TestNewReportsWhyNoEndpointIsReachable(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.Refuse(f.cell.Endpoints...)
		config := client.Config{Endpoints: f.cell.Endpoints, Dialer: f.network.Dial}
		_, err := client.New(f.newContext(5*time.Second), config)
		requireClass(t, err, client.ErrNotExecuted, client.ErrUnavailable, context.DeadlineExceeded)

		config.FailFast = true
		startTime := time.Now()
		_, err = client.New(f.getContext(), config)
		require.ErrorContains(t, err, f.cell.Endpoints[4]+": connection refused")
		require.Zero(t, time.Since(startTime))
	})
}

func TestNewSkipsSilentEndpoints(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		silenceEndpoints(f, f.cell.Endpoints[1:]...)
		// Each of the four staggers is at most 750 ms.
		const maxDelay = 4 * 750 * time.Millisecond
		for range 20 {
			connected, err := client.New(f.newContext(maxDelay), client.Config{Endpoints: f.cell.Endpoints, Dialer: f.network.Dial})
			require.NoError(t, err)
			connected.Abort()
		}
	})
}

// The client's only connection is silent for 10 s, and the other gateways do not complete a handshake.
func TestLastConnectionSurvivesWhileOtherGatewaysAreBusy(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		active, standbys := f.recorder.GetConnections()
		f.network.SetFilter(func(m message) bool {
			if m.IsRequest() {
				time.AfterFunc(10*time.Second, m.Deliver)
			}
			return m.Response != nil
		})
		f.network.Refuse(standbys...)
		require.Equal(t, 10*time.Second, f.measureRead())
		actual, _ := f.recorder.GetConnections()
		require.Equal(t, active, actual)
	})
}

// The other replicas are down, and the only connection is lost without a reset.
func TestSilentLastConnectionIsRedialedIfNoOtherGatewayIsReachable(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		active, _ := f.recorder.GetConnections()
		f.network.Refuse(slices.DeleteFunc(slices.Clone(f.cell.Endpoints), func(endpoint string) bool { return endpoint == active })...)
		hasRedialed := false
		f.network.SetFilter(func(m message) bool {
			hasRedialed = hasRedialed || m.Request == nil && m.Response == nil
			return hasRedialed
		})
		require.Less(t, f.measureRead(), 20*time.Second)
	})
}
