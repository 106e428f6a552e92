package poller

// NewChild returns a Poller whose sockets can end a Wait of p, so that one goroutine waits for both. The child's own Wait
// must not block. Any goroutine may act as the child's loop, but only one at a time.
func (p *Poller) NewChild() *Poller {
	child := New()
	child.parent = p
	return child
}

// Watch makes the next socket of p that is ready end the parent's Wait, and set the result of TakeReadiness. The caller
// must be the loop of both. Watch fails if the process is out of descriptors or memory; the caller then has to poll.
func (p *Poller) Watch() (isWatched bool) {
	p.repostReadySockets()
	p.mutex.Lock()
	p.isWaiting = true
	isWoken := p.isWoken
	p.mutex.Unlock()
	if isWoken {
		p.notifyParent()
	}
	if p.epoll == nil {
		return true
	}
	return p.parent.ensureEpoll() && p.parent.epoll.watchChild(p.epoll, &p.hasReadySocket)
}

// TakeReadiness reports whether a socket has become ready under Watch since the previous call.
func (p *Poller) TakeReadiness() bool { return p.hasReadySocket.Swap(false) }

func (p *Poller) notifyParent() {
	p.hasReadySocket.Store(true)
	p.parent.Wake()
}
