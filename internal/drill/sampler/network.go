package sampler

import (
	"encoding/binary"

	"github.com/mdlayher/netlink"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/drill/history"
)

// The layout of struct tcmsg and struct tc_stats, from rtnetlink(7) and linux/pkt_sched.h.
const (
	queueMessageBytes   = 20
	queueParentOffset   = 12
	queueRootParent     = 0xffffffff // TC_H_ROOT
	queueStatsAttribute = 3          // TCA_STATS
	queueDropsOffset    = 12
	queueLengthOffset   = 28
)

// measureNetwork returns the traffic of the network namespace of self since the previous sample. It counts only
// the busiest interface, because a packet through a tunnel or a bridge passes several.
func (s *Sampler) measureNetwork(self procfs.Proc) (used history.Counters) {
	countPackets := func(c history.Counters) int64 { return c[history.ReceivedPackets] + c[history.SentPackets] }
	interfaces, _ := self.NetDev() // A failure leaves the list empty.
	for name, line := range interfaces {
		traffic := s.measureSharedIncrease("interface "+name, history.Counters{
			history.ReceivedBytes: int64(line.RxBytes), history.SentBytes: int64(line.TxBytes),
			history.ReceivedPackets: int64(line.RxPackets), history.SentPackets: int64(line.TxPackets),
			history.DroppedPackets: int64(line.RxDropped + line.TxDropped),
		})
		if countPackets(traffic) > countPackets(used) {
			used = traffic
		}
	}
	snmp, err := self.Snmp()
	if err == nil && snmp.RetransSegs != nil {
		current := history.Counters{history.Retransmissions: int64(*snmp.RetransSegs)}
		used.Add(s.measureSharedIncrease("tcp", current))
	}
	queuedCount, droppedCount, err := readSendQueues()
	if err == nil {
		used.Add(s.measureSharedIncrease("queues", history.Counters{history.DroppedPackets: droppedCount}))
		used[history.SendQueueTime] = queuedCount * s.elapsed.Milliseconds()
	}
	return used
}

// readSendQueues sums the root queueing disciplines, which /proc does not have.
func readSendQueues() (queuedCount, droppedCount int64, err error) {
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, nil)
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close()
	header := netlink.Header{Type: unix.RTM_GETQDISC, Flags: netlink.Request | netlink.Dump}
	queues, err := conn.Execute(netlink.Message{Header: header, Data: make([]byte, queueMessageBytes)})
	for _, queue := range queues {
		if len(queue.Data) < queueMessageBytes ||
			binary.NativeEndian.Uint32(queue.Data[queueParentOffset:]) != queueRootParent {
			continue
		}
		attributes, _ := netlink.UnmarshalAttributes(queue.Data[queueMessageBytes:])
		for _, attribute := range attributes {
			if attribute.Type == queueStatsAttribute && len(attribute.Data) >= queueLengthOffset+4 {
				queuedCount += int64(binary.NativeEndian.Uint32(attribute.Data[queueLengthOffset:]))
				droppedCount += int64(binary.NativeEndian.Uint32(attribute.Data[queueDropsOffset:]))
			}
		}
	}
	return queuedCount, droppedCount, err
}
