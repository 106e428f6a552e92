package server_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// resolvedAddress is the IPv4 address of every host name in this test process.
var resolvedAddress atomic.Pointer[[4]byte]

// dialNameServer returns an in-memory connection to a name server that answers one query.
func dialNameServer(context.Context, string, string) (net.Conn, error) {
	resolverEnd, serverEnd := net.Pipe()
	go func() {
		defer serverEnd.Close()
		_ = answerQuery(serverEnd) // The resolver reports the missing answer.
	}()
	return resolverEnd, nil
}

func answerQuery(connection net.Conn) error {
	const lengthBytes = 2
	query := make([]byte, 1024)
	count, err := io.ReadAtLeast(connection, query, lengthBytes)
	if err != nil {
		return err
	}
	var message dnsmessage.Message
	if err := message.Unpack(query[lengthBytes:count]); err != nil {
		return err
	}
	message.Response, message.Authoritative, message.Additionals = true, true, nil
	if question, address := message.Questions[0], resolvedAddress.Load(); question.Type == dnsmessage.TypeA && address != nil {
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: *address},
		}}
	}
	time.Sleep(20 * time.Millisecond) // A lookup is then in progress when the address changes.
	answer, err := message.Pack()
	if err == nil {
		_, err = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}
	return err
}

// setResolvedAddress returns once lookups of moved.test yield address. The replicas share one resolver, which
// joins a new lookup to one in progress, and that one can have read the previous address.
func setResolvedAddress(t *testing.T, address [4]byte) {
	t.Helper()
	resolvedAddress.Store(&address)
	for isResolved := false; !isResolved; {
		actual, err := net.ResolveTCPAddr("tcp", "moved.test:1")
		require.NoError(t, err)
		isResolved = actual.IP.Equal(address[:])
	}
}

func TestPeersFollowAHostNameToItsNewAddress(t *testing.T) {
	cell := servertest.New(t, servertest.Options{})
	moved := cell.Replicas[2]
	moved.Peers[moved.Name], moved.PeerAddress = strings.Replace(moved.PeerAddress, "127.0.0.1", "moved.test", 1), ""
	setResolvedAddress(t, [4]byte{127, 0, 0, 2})
	cell.StartReplicas()
	cell.Initialize()
	load := celltest.StartLoad(t, cell.Endpoints(), 100)

	moved.Stop()
	setResolvedAddress(t, [4]byte{127, 0, 0, 3})
	moved.Start()
	cell.WaitUntilHealthy()
	require.Contains(t, moved.ReadLog(), "peer_address=127.0.0.3:")
	cell.Replicas[0].Stop()
	load.Stop()
}
