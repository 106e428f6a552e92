// Package clienttest supports tests of the Go client. Network drops, delays and rewrites the messages
// of a client, and Cell serves them from memory, so that a test can run on virtual time.
package clienttest

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"

	"github.com/rookline/lockcell/internal/network/frameconn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DialFunc opens a connection to a gateway.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// Message is a frame in transit. In the client's hello both Request and Response are nil.
type Message struct {
	Endpoint string
	// Request is the request that is sent or answered. It is nil in a status that the gateway pushes.
	Request *wire.Request
	// Response is nil in a message from the client.
	Response *wire.Response

	payload             wire.Message
	destination, client *frameconn.Conn
}

// IsRequest reports whether the message is a request from the client.
func (m Message) IsRequest() bool { return m.Request != nil && m.Response == nil }

// Deliver delivers a message that a filter withheld.
func (m Message) Deliver() { _ = m.destination.Send(m.payload) }

// ReplyWithError answers the message's request in place of the gateway.
func (m Message) ReplyWithError(code wire.Code) {
	response := wire.NewErrorResponse(code, "injected %s", code.Name())
	response.Tag = m.Request.GetTag()
	_ = m.client.Send(response)
}

// Network relays the plain connections of clients through a filter.
type Network struct {
	dial DialFunc

	mutex  sync.Mutex
	filter func(Message) bool
	links  []*link
	// refusedEndpoints refuse connections.
	refusedEndpoints []string
}

type link struct {
	endpoint        string
	client, gateway *frameconn.Conn
	requestsByTag   sync.Map
}

// NewNetwork returns a Network that reaches gateways with dial, or with TCP if dial is nil.
func NewNetwork(dial DialFunc) *Network {
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	return &Network{dial: dial}
}

// SetFilter makes the network deliver only the messages for which shouldDeliver returns true; nil
// delivers all. Its calls do not overlap each other or SetFilter, and must not call the Network.
func (n *Network) SetFilter(shouldDeliver func(Message) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = shouldDeliver
}

// Withhold replaces the filter with one that sends the messages that match to the returned channel.
func (n *Network) Withhold(matches func(Message) bool) <-chan Message {
	const maxWithheldMessages = 1 << 14
	withheld := make(chan Message, maxWithheldMessages)
	n.SetFilter(func(message Message) bool {
		if !matches(message) {
			return true
		}
		withheld <- message
		return false
	})
	return withheld
}

// Refuse closes the connections to endpoints and refuses new ones, until the next call.
func (n *Network) Refuse(endpoints ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.refusedEndpoints = endpoints
	for _, l := range n.links {
		if slices.Contains(endpoints, l.endpoint) {
			l.close()
		}
	}
}

// Dial is a client's Config.Dialer.
func (n *Network) Dial(ctx context.Context, endpoint string) (net.Conn, error) {
	upstream, err := n.dial(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	clientEnd, relayEnd := net.Pipe()
	options := frameconn.Options{MaxQueuedBytes: math.MaxInt} // Only the filter may drop a message.
	l := &link{endpoint: endpoint, client: frameconn.New(relayEnd, options), gateway: frameconn.New(upstream, options)}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if slices.Contains(n.refusedEndpoints, endpoint) {
		l.close()
		return nil, errors.New("dial " + endpoint + ": connection refused")
	}
	n.links = append(n.links, l)
	go n.relayRequests(l)
	go n.relayResponses(l)
	return clientEnd, nil
}

func (l *link) close() {
	_ = l.client.Close()
	_ = l.gateway.Close()
}

func (n *Network) relayRequests(l *link) {
	defer l.close()
	hello := &wire.ClientHello{}
	if l.client.ReadMessage(hello) != nil {
		return
	}
	n.applyFilter(l, Message{payload: hello, destination: l.gateway})
	for request := new(wire.Request); l.client.ReadMessage(request) == nil; request = new(wire.Request) {
		l.requestsByTag.Store(request.GetTag(), request)
		n.applyFilter(l, Message{Request: request, payload: request, destination: l.gateway})
	}
}

func (n *Network) relayResponses(l *link) {
	defer l.close()
	hello := &wire.ServerHello{}
	if l.gateway.ReadMessage(hello) != nil || l.client.Send(hello) != nil {
		return
	}
	for response := new(wire.Response); l.gateway.ReadMessage(response) == nil; response = new(wire.Response) {
		stored, _ := l.requestsByTag.Load(response.GetTag())
		request, _ := stored.(*wire.Request)
		n.applyFilter(l, Message{Request: request, Response: response, payload: response, destination: l.client})
	}
}

func (n *Network) applyFilter(l *link, message Message) {
	message.Endpoint, message.client = l.endpoint, l.client
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.filter == nil || n.filter(message) {
		message.Deliver()
	}
}
