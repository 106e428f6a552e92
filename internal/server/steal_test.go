package server

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
)

func TestSlowdownIsTheStealRelativeToTheWork(t *testing.T) {
	first := procfs.CPUStat{User: 100, System: 50, Idle: 900, Steal: 70}
	busy := procfs.CPUStat{User: 102, System: 51, Idle: 901, Steal: 74}
	assert.InDelta(t, 2, computeSlowdown(first, busy, 2*time.Second), 0.001)
	idle := procfs.CPUStat{User: 100, System: 50, Idle: 907.9, Steal: 70.1}
	assert.InDelta(t, 1.1, computeSlowdown(first, idle, 2*time.Second), 0.001)
	assert.InDelta(t, 1, computeSlowdown(busy, first, 2*time.Second), 0.001, "a migration has reset the counters")
}
