package clienttest

import (
	"slices"
	"sync"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/rawclient"
)

// Events is what a client has reported.
type Events struct {
	Sends       []rawclient.SendEvent
	Replies     []rawclient.ReplyEvent
	Connections []client.ConnectionEvent
	Sessions    []client.SessionEvent
}

// Recorder is a client.Observer that keeps every event. The zero value is ready to use.
type Recorder struct {
	mutex  sync.Mutex
	events Events
}

// Events returns the events so far.
func (r *Recorder) Events() Events {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.events
}

// ObserveSend implements rawclient.Observer.
func (r *Recorder) ObserveSend(event rawclient.SendEvent) { appendEvent(r, &r.events.Sends, event) }

// ObserveReply implements rawclient.Observer.
func (r *Recorder) ObserveReply(event rawclient.ReplyEvent) { appendEvent(r, &r.events.Replies, event) }

// ObserveConnection implements client.Observer.
func (r *Recorder) ObserveConnection(event client.ConnectionEvent) {
	appendEvent(r, &r.events.Connections, event)
}

// ObserveSession implements client.Observer.
func (r *Recorder) ObserveSession(event client.SessionEvent) {
	appendEvent(r, &r.events.Sessions, event)
}

func appendEvent[T any](r *Recorder, events *[]T, event T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*events = append(*events, event)
}

// CountSends returns how many copies were sent for reason.
func (r *Recorder) CountSends(reason clientcore.SendReason) (sendCount int) {
	for _, event := range r.Events().Sends {
		if event.Reason == reason {
			sendCount++
		}
	}
	return sendCount
}

// GetConnections returns the endpoint of the active connection and those of the other open ones.
func (r *Recorder) GetConnections() (active string, others []string) {
	remove := func(endpoint string) {
		others = slices.DeleteFunc(others, func(other string) bool { return other == endpoint })
	}
	for _, event := range r.Events().Connections {
		switch event.Kind {
		case client.ConnectionOpened:
			others = append(others, event.Endpoint)
		case client.ConnectionActivated:
			active = event.Endpoint
		case client.ConnectionLost, client.ConnectionClosed, client.ConnectionDialFailed:
			remove(event.Endpoint)
		}
	}
	remove(active)
	return active, others
}
