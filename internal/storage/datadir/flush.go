package datadir

// FlushState makes every batch durable whose Commit returned before the call.
func (d *Directory) FlushState() error { return d.state.Load().Flush() }
