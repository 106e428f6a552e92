package network

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
)

const (
	// A limited link sends the packets of burstTime at once after it was idle, and drops a packet that would wait
	// for more than maxQueueTime.
	burstTime    = 8 * time.Millisecond
	maxQueueTime = 200 * time.Millisecond
	// maxDelayedFrameCount bounds the packets in flight to one name.
	maxDelayedFrameCount = 1 << 14
	// maxWaitTime bounds how long Close takes.
	maxWaitTime     = 100 * time.Millisecond
	highestPriority = -20
)

// Shaper delays and limits the packets that one machine sends on the ports of a drill, so that TCP reacts as it does
// on a real network. It does that in user space, because many kernels lack netem, and because a queueing discipline
// would outlive the process. Packets without such a fault stay in the kernel.
type Shaper struct {
	interceptor *interceptor
	address     netip.Addr
	state       atomic.Pointer[shaperState]
	// droppedCount and queueTime are the results of TakeUsage.
	droppedCount, queueTime atomic.Int64

	// loop is the goroutine of forwardFrames, which isClosed ends.
	loop     errgroup.Group
	isClosed atomic.Bool
	// The remaining fields belong to that goroutine.
	queues         []*frameQueue
	queueByName    map[string]*frameQueue
	bytes, packets tokenBucket
}

// shaperState is the part of the rules that applies to the machine.
type shaperState struct {
	limit           LinkLimit
	nameByAddress   map[netip.Addr]string
	conditionByName map[string]Condition
}

// frameQueue holds the frames to one name, in order.
type frameQueue struct {
	frames    []delayedFrame
	bandwidth tokenBucket
}

type delayedFrame struct {
	data []byte
	due  time.Duration
}

// tokenBucket is the time until which a link is busy.
type tokenBucket time.Duration

// add returns the bucket after size more units at ratePerSecond, where 0 is no limit.
func (b tokenBucket) add(now time.Duration, size, ratePerSecond int) tokenBucket {
	if ratePerSecond == 0 {
		return 0
	}
	duration := time.Duration(size) * time.Second / time.Duration(ratePerSecond)
	return tokenBucket(max(time.Duration(b), now-burstTime) + duration)
}

// NewShaper returns a shaper without faults for the machine's address.
func NewShaper(address netip.Addr) (*Shaper, error) {
	opened, err := newInterceptor(address)
	if err != nil {
		return nil, err
	}
	s := &Shaper{interceptor: opened, address: address, queueByName: map[string]*frameQueue{}}
	s.state.Store(&shaperState{})
	s.loop.Go(s.forwardFrames)
	return s, nil
}

// SetRules replaces the faults. An address that no endpoint has belongs to Clients. It must not be called concurrently.
func (s *Shaper) SetRules(rules Rules, endpoints []Endpoint) error {
	state := &shaperState{nameByAddress: map[netip.Addr]string{}, conditionByName: map[string]Condition{}}
	var ports []int
	for _, endpoint := range endpoints {
		state.nameByAddress[endpoint.Address] = endpoint.Name
		ports = slices.Concat(ports, endpoint.PeerPorts, endpoint.ClientPorts)
	}
	localName := state.getName(s.address)
	state.limit = rules.GetLinkLimit(localName)
	state.conditionByName[Clients] = getShapedCondition(rules, localName, Clients)
	var destinations []netip.Addr
	for _, endpoint := range endpoints {
		condition := getShapedCondition(rules, localName, endpoint.Name)
		state.conditionByName[endpoint.Name] = condition
		if condition != (Condition{}) {
			destinations = append(destinations, endpoint.Address)
		}
	}
	s.state.Store(state)
	slices.Sort(ports)
	includesAllDestinations := state.limit != LinkLimit{} || state.conditionByName[Clients] != Condition{}
	return s.interceptor.selectPackets(slices.Compact(ports), destinations, includesAllDestinations)
}

// getShapedCondition leaves out the loss that a Filter causes. A Filter does not know the zones of the workers.
func getShapedCondition(rules Rules, from, to string) Condition {
	condition, lossPercent := rules.GetCondition(from, to), getLossPercent(rules, from, to)
	if lossPercent == getLossPercent(rules, removeZone(from), removeZone(to)) {
		lossPercent = 0
	}
	condition.IsDropping, condition.LossPercent = false, lossPercent
	return condition
}

func (s *shaperState) getName(address netip.Addr) string {
	if name, exists := s.nameByAddress[address]; exists {
		return name
	}
	return Clients
}

// forwardFrames uses one thread of high priority, because a real link does not wait for a core. Any such wait would
// look like congestion to TCP.
func (s *Shaper) forwardFrames() error {
	// The thread ends with the goroutine. A user namespace does not permit the priority.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), highestPriority)
	buffer := make([]byte, maxFrameBytes)
	for !s.isClosed.Load() {
		frame, destination, err := s.interceptor.readFrame(buffer)
		if err != nil {
			return err
		}
		if frame != nil {
			s.scheduleFrame(frame, destination)
		}
		nextDue := s.sendDueFrames()
		if frame == nil {
			s.interceptor.waitForFrame(nextDue - clock.Now())
		}
	}
	return nil
}

// sendDueFrames returns when it must be called again.
func (s *Shaper) sendDueFrames() (nextDue time.Duration) {
	now := clock.Now()
	nextDue = now + maxWaitTime
	for _, queue := range s.queues {
		for len(queue.frames) > 0 && queue.frames[0].due <= now {
			s.interceptor.sendFrame(queue.frames[0].data)
			queue.frames[0], queue.frames = delayedFrame{}, queue.frames[1:]
		}
		if len(queue.frames) > 0 {
			nextDue = min(nextDue, queue.frames[0].due)
		}
	}
	return nextDue
}

func (s *Shaper) scheduleFrame(frame []byte, destination netip.Addr) {
	state, now := s.state.Load(), clock.Now()
	name := state.getName(destination)
	condition, queue := state.conditionByName[name], s.getQueue(name)
	busyUntil := time.Duration(max(s.bytes, s.packets, queue.bandwidth))
	isFull := busyUntil > now+maxQueueTime || len(queue.frames) == maxDelayedFrameCount
	if isFull || rand.IntN(100) < condition.LossPercent {
		s.droppedCount.Add(1)
		return
	}
	s.queueTime.Add(int64(max(busyUntil-now, 0)))
	s.bytes = s.bytes.add(now, len(frame), state.limit.BytesPerSecond)
	s.packets = s.packets.add(now, 1, state.limit.PacketsPerSecond)
	queue.bandwidth = queue.bandwidth.add(now, len(frame), condition.BytesPerSecond)
	due := max(now, busyUntil) + condition.drawPropagationDelay()
	if due == now && len(queue.frames) == 0 {
		s.interceptor.sendFrame(frame)
	} else {
		queue.frames = append(queue.frames, delayedFrame{bytes.Clone(frame), due})
	}
}

func (s *Shaper) getQueue(name string) *frameQueue {
	queue := s.queueByName[name]
	if queue == nil {
		queue = &frameQueue{}
		s.queues, s.queueByName[name] = append(s.queues, queue), queue
	}
	return queue
}

// TakeUsage returns the dropped packets since its last call, and the total time that packets waited for a link.
func (s *Shaper) TakeUsage() (droppedCount int64, queueTime time.Duration) {
	return s.droppedCount.Swap(0), time.Duration(s.queueTime.Swap(0))
}

// Close ends the faults, and drops the packets in flight.
func (s *Shaper) Close() error {
	s.isClosed.Store(true)
	return errors.Join(s.loop.Wait(), s.interceptor.close())
}
