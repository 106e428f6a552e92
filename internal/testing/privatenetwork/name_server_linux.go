package privatenetwork

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
)

// NameServer answers that every name has the address 127.0.0.1, unless IsSilent is set.
type NameServer struct{ IsSilent atomic.Bool }

// StartNameServers makes count new servers those of /etc/resolv.conf, with the resolver's default timeouts. It requires
// that Enter has returned true.
func StartNameServers(t *testing.T, count int) []*NameServer {
	t.Helper()
	require.NotEmpty(t, os.Getenv(namespaceVariable), "the process has no private network")
	servers, configuration := make([]*NameServer, count), []byte(nil)
	for index := range servers {
		address := fmt.Sprintf("127.0.53.%d", index+1)
		socket, err := net.ListenPacket("udp", address+":53")
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		servers[index], configuration = &NameServer{}, fmt.Appendf(configuration, "nameserver %s\n", address)
		go servers[index].serve(socket)
	}
	replaceFile(t, "/etc/resolv.conf", configuration)
	replaceFile(t, "/etc/nsswitch.conf", []byte("hosts: files dns\n")) // A caching daemon is outside the namespace.
	return servers
}

func replaceFile(t *testing.T, path string, content []byte) {
	t.Helper()
	source := filepath.Join(t.TempDir(), filepath.Base(path))
	require.NoError(t, os.WriteFile(source, content, 0o600))
	if err := unix.Mount(source, path, "", unix.MS_BIND, ""); err != nil {
		t.Skipf("replace %s in the mount namespace: %v", path, err)
	}
}

func (s *NameServer) serve(socket net.PacketConn) {
	buffer := make([]byte, 1500)
	for {
		byteCount, sender, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		var query dnsmessage.Message
		if err := query.Unpack(buffer[:byteCount]); err != nil || s.IsSilent.Load() {
			continue
		}
		reply := dnsmessage.Message{
			Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions,
		}
		if question := query.Questions[0]; question.Type == dnsmessage.TypeA {
			reply.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
			}}
		}
		encoded, _ := reply.Pack()
		_, _ = socket.WriteTo(encoded, sender) // The resolver repeats its query.
	}
}
