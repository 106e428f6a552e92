//go:build !linux

package poller

import "time"

// epoll is never created on this platform.
type epoll struct{}

func (*Poller) newEpollDriver(*Socket) driver { return nil }

func (*epoll) wait(time.Duration, func(*Socket)) {}
func (*epoll) wake()                             {}
func (*epoll) sleep(time.Duration)               {}
func (*epoll) close()                            {}
