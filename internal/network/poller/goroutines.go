package poller

import (
	"net"
	"sync"
	"time"
)

// lingerTimeout bounds the time for which a closed goroutineDriver writes what it has accepted.
const lingerTimeout = 100 * time.Millisecond

// goroutineDriver emulates a kernel's socket buffers above any net.Conn. It has a reader goroutine, and a writer
// goroutine while there is output.
type goroutineDriver struct {
	socket *Socket
	conn   net.Conn

	mutex                 sync.Mutex
	inputConsumed         sync.Cond
	input, output         []byte
	unwrittenBytes        int // in output and in the write in progress
	readError, writeError error
	isReading, isWriting  bool
	isClosed              bool
}

func newGoroutineDriver(socket *Socket) driver {
	d := &goroutineDriver{socket: socket, conn: socket.raw.Conn, isReading: true}
	d.inputConsumed.L = &d.mutex
	go d.runReader(socket.BudgetBytes)
	return d
}

func (d *goroutineDriver) postIfReadyLocked() {
	if d.isReading && (len(d.input) > 0 || d.readError != nil) || d.isWriting && d.unwrittenBytes == 0 {
		d.socket.poller.post(d.socket)
	}
}

// runReader uses a buffer of budgetBytes after a read that filled its buffer, and otherwise a small one.
func (d *goroutineDriver) runReader(budgetBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for capacity := 0; d.readError == nil && !d.isClosed; {
		if len(d.input) >= budgetBytes {
			d.inputConsumed.Wait()
			continue
		}
		d.mutex.Unlock()
		buffer := acquireBuffer(capacity)
		count, err := d.conn.Read((*buffer)[:cap(*buffer)])
		if capacity = 0; count == cap(*buffer) {
			capacity = budgetBytes
		}
		d.mutex.Lock()
		d.input, d.readError = append(d.input, (*buffer)[:count]...), err
		releaseBuffer(buffer)
		d.postIfReadyLocked()
	}
}

func (d *goroutineDriver) read(destination []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.input) == 0 {
		return 0, d.readError
	}
	count := copy(destination, d.input)
	if d.input = d.input[count:]; len(d.input) == 0 {
		d.input = nil
	}
	d.inputConsumed.Signal()
	return count, nil
}

func (d *goroutineDriver) write(data []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writeError != nil || d.unwrittenBytes >= d.socket.BudgetBytes {
		return 0, d.writeError
	}
	if d.unwrittenBytes == 0 {
		d.socket.poller.writers.Go(d.runWriter)
	}
	d.output = append(d.output, data...)
	d.unwrittenBytes += len(data)
	return len(data), nil
}

func (d *goroutineDriver) runWriter() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.output) > 0 {
		batch := d.output
		d.output = nil
		d.mutex.Unlock()
		_, err := d.conn.Write(batch)
		d.mutex.Lock()
		if err != nil {
			d.output, d.writeError = nil, err
		}
		d.unwrittenBytes = len(d.output)
	}
	if d.isClosed {
		_ = d.conn.Close()
	}
	d.postIfReadyLocked()
}

func (d *goroutineDriver) setInterest(isReading, isWriting bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isReading, d.isWriting = isReading, isWriting
	d.postIfReadyLocked()
	return nil
}

func (d *goroutineDriver) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	d.inputConsumed.Signal()
	if d.unwrittenBytes == 0 {
		_ = d.conn.Close()
	} else {
		time.AfterFunc(lingerTimeout, func() { _ = d.conn.Close() })
	}
}
