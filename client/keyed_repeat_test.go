package client_test

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestKeyedRepeatThatIsNotSentHasAnUnknownOutcome(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		id := client.WithRequestID("order")
		f.putFile("/a", "x", id)
		f.network.Refuse(f.cell.Endpoints...)
		time.Sleep(time.Second)
		requireClass(t, getError(f.Put(f.newContext(time.Second), "/a", []byte("x"), id)), client.ErrOutcomeUnknown)
		f.Abort()
		requireClass(t, getError(f.Put(f.getContext(), "/a", []byte("x"), id)), client.ErrOutcomeUnknown, client.ErrClosed)
	})
}
