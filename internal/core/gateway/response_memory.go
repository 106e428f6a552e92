package gateway

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The size of a response is known only after its read. A response of at least transport.MinAccountedBytes is
// therefore admitted a second time, before it is encoded: it must fit into the buffer memory, or it is replaced by
// OVERLOADED, which is correct because a read has no effect.

const (
	// frameMemoryFactor covers a buffer whose capacity is the next power of two.
	frameMemoryFactor = 2
	// jsonMemoryFactor covers the message, its converted form and its encoding.
	jsonMemoryFactor   = 4
	memoryPollInterval = 10 * time.Millisecond
)

var responseMemoryError = wire.NewError(wire.Code_OVERLOADED, "the replica's memory for large responses is exhausted")

// isMemoryScarce reports whether only clients without a backlog get large responses.
func (s *Service) isMemoryScarce() bool {
	return s.memory.UsedBytes() > int64(s.config.MaxBufferedBytes)/2
}

// isMemoryExhausted reports whether no client gets a large response. The last quarter avoids evictions.
func (s *Service) isMemoryExhausted() bool {
	return s.memory.UsedBytes() > int64(s.config.MaxBufferedBytes)*3/4
}

// reserveMemory adds sizeBytes to s.memory if there is room, and reports whether there was.
func (s *Service) reserveMemory(sizeBytes int64, hasBacklog bool) bool {
	s.reservationMutex.Lock()
	defer s.reservationMutex.Unlock()
	if !s.hasMemory(hasBacklog) {
		return false
	}
	s.memory.Add(sizeBytes)
	return true
}

// waitForMemory is reserveMemory for a part of a stream, which cannot be refused.
func (s *Service) waitForMemory(ctx context.Context, sizeBytes int64) error {
	for !s.reserveMemory(sizeBytes, false) {
		if err := clock.Sleep(ctx, memoryPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// hasMemory reports whether a client with or without a backlog may get a large response.
func (s *Service) hasMemory(hasBacklog bool) bool {
	return !s.isMemoryScarce() || !s.isMemoryExhausted() && !hasBacklog
}

// admitResponse returns the result of a read or its replacement, and the bytes that it has reserved.
func (s *Service) admitResponse(response *wire.Response, destination responder) (admitted *wire.Response, reservedBytes int64) {
	if err := destination.CheckBacklog(); err != nil {
		return &wire.Response{Error: err}, 0
	}
	sizeBytes := destination.computeMemoryCharge(response)
	if sizeBytes == 0 || s.reserveMemory(sizeBytes, destination.hasBacklog()) {
		return response, sizeBytes
	}
	return &wire.Response{Error: responseMemoryError}, 0
}

// getAccountedSize returns the size of response, or 0 if it is too small to be charged.
func getAccountedSize(response *wire.Response) int64 {
	if sizeBytes := response.SizeVT(); sizeBytes >= transport.MinAccountedBytes {
		return int64(sizeBytes)
	}
	return 0
}
