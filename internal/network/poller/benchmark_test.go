package poller

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

const (
	echoMessageBytes = 200
	loadVariable     = "POLLER_BENCHMARK_LOAD"
)

var (
	connectionCount   = flag.Int("connections", 5000, "TLS connections of BenchmarkOpenLoopEcho")
	requestsPerSecond = flag.Int("rate", 25_000, "requests per second of BenchmarkOpenLoopEcho")
)

// echoLoad runs in a child process, so that the benchmark's CPU time and memory are the server's.
type echoLoad struct {
	Address                       string
	Files                         pki.Files
	ConnectionCount, RequestCount int
	Interval                      time.Duration
}

// run prints a line when it has connected, waits for the end of its input, and prints the median and p99 in nanoseconds.
func (load echoLoad) run() error {
	credentials, err := pki.Load(load.Files)
	if err != nil {
		return err
	}
	p := New()
	var sockets []*Socket
	for range load.ConnectionCount {
		conn, err := net.Dial("tcp", load.Address)
		if err != nil {
			return err
		}
		socket := NewSocket(conn, echoMessageBytes)
		if err := socket.StartTLS(tls.Client, credentials.ClientConfig()).Handshake(); err != nil {
			return err
		}
		p.Add(socket)
		sockets = append(sockets, socket)
	}
	start, latencies := time.Now(), make([]time.Duration, 0, load.RequestCount)
	readResponses := func(timeout time.Duration) (socketCount int) {
		ready := p.Wait(timeout)
		for index := 0; index < len(ready) && err == nil; index++ {
			err = ready[index].ReadFrames(func(message []byte) {
				latencies = append(latencies, time.Since(start)-time.Duration(binary.BigEndian.Uint64(message)))
			})
		}
		return len(ready)
	}
	for readResponses(0) > 0 && err == nil {
		continue // The session tickets are read before the timed part.
	}
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
	start = time.Now()
	for due, end := time.Duration(0), time.Duration(load.RequestCount)*load.Interval; len(latencies) < load.RequestCount && err == nil; {
		for now := time.Since(start); due < end && due <= now; due += load.Interval {
			socket := sockets[rand.IntN(len(sockets))]
			binary.BigEndian.PutUint64(socket.AppendFrame(echoMessageBytes), uint64(due))
			socket.Flush()
		}
		readResponses(due - time.Since(start))
	}
	if slices.Sort(latencies); err == nil {
		fmt.Println(int64(latencies[len(latencies)/2]), int64(latencies[len(latencies)*99/100]))
	}
	return err
}

func maybeRunLoad() {
	var load echoLoad
	if json.Unmarshal([]byte(os.Getenv(loadVariable)), &load) != nil {
		return
	}
	if err := load.run(); err != nil {
		panic(err)
	}
	os.Exit(0)
}

type echoServer struct {
	name          string
	roundInterval time.Duration
	// isBlocking selects a goroutine for each connection, which answers by itself, instead of a Poller.
	isBlocking, isWrapped bool
}

func (e echoServer) serveConnection(p *Poller, conn net.Conn, config *tls.Config) {
	if e.isWrapped {
		conn = wrappedConn{conn}
	}
	socket := NewSocket(conn, echoMessageBytes)
	err := socket.StartTLS(tls.Server, config).Handshake()
	if err == nil && !e.isBlocking {
		p.Add(socket)
		return
	}
	defer conn.Close()
	_, _ = io.CopyBuffer(socket.Conn(), socket.Conn(), make([]byte, minBufferBytes))
}

func (e echoServer) start(b *testing.B, config *tls.Config) (address string) {
	b.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	p, ctx := New(), b.Context()
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted := conn
			tasks.Go(func() { e.serveConnection(p, accepted, config) })
		}
	})
	tasks.Go(func() {
		defer p.Close()
		for ctx.Err() == nil {
			sockets, start := p.Wait(time.Hour), time.Now()
			for _, socket := range sockets {
				if socket.ReadFrames(func(message []byte) { copy(socket.AppendFrame(len(message)), message) }) != nil {
					socket.Close()
				}
				socket.Flush()
			}
			time.Sleep(e.roundInterval - time.Since(start))
		}
	})
	b.Cleanup(func() {
		require.NoError(b, listener.Close())
		p.Wake()
		tasks.Wait()
	})
	return listener.Addr().String()
}

func readUsage(b *testing.B) (cpuTime time.Duration, memoryBytes float64) {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(memory.HeapAlloc + memory.StackInuse)
}

// BenchmarkOpenLoopEcho needs a fixed number of requests, such as -benchtime 250000x.
func BenchmarkOpenLoopEcho(b *testing.B) {
	authority := pkitest.NewAuthority(b)
	config, files := authority.Load("r1", pki.RoleReplica).GatewayConfig(), authority.Issue("worker", pki.RoleClient)
	files.Logger = nil
	for _, server := range []echoServer{
		{name: "epoll"}, {name: "epoll-1ms", roundInterval: time.Millisecond},
		{name: "goroutines", isWrapped: true}, {name: "goroutines-1ms", isWrapped: true, roundInterval: time.Millisecond},
		{name: "blocking", isBlocking: true},
	} {
		b.Run(server.name, func(b *testing.B) {
			load, err := json.Marshal(echoLoad{server.start(b, config), files, min(*connectionCount, b.N), b.N, time.Second / time.Duration(*requestsPerSecond)})
			require.NoError(b, err)
			command := exec.CommandContext(b.Context(), os.Args[0])
			command.Env, command.Stderr = append(os.Environ(), loadVariable+"="+string(load)), os.Stderr
			input, err := command.StdinPipe()
			require.NoError(b, err)
			pipe, err := command.StdoutPipe()
			require.NoError(b, err)
			runtime.GC()
			_, initialBytes := readUsage(b)
			require.NoError(b, command.Start())
			output := bufio.NewReader(pipe)
			_, err = output.ReadString('\n')
			require.NoError(b, err)

			runtime.GC()
			initialCPUTime, connectedBytes := readUsage(b)
			require.NoError(b, input.Close())
			var median, p99 float64
			_, err = fmt.Fscan(output, &median, &p99)
			finalCPUTime, _ := readUsage(b)
			require.NoError(b, err)
			require.NoError(b, command.Wait())
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((finalCPUTime-initialCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
			b.ReportMetric(median/1e6, "p50-ms")
			b.ReportMetric(p99/1e6, "p99-ms")
			b.ReportMetric((connectedBytes-initialBytes)/float64(min(*connectionCount, b.N)), "B/connection")
		})
	}
}
