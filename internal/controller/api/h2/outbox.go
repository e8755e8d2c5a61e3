package h2

import (
	"bytes"
	"container/list"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// With enoughUnsent bytes, answers wait. Only a client that asks for acknowledgements and reads none reaches mostUnsent.
const enoughUnsent, mostUnsent = 2 * frameSize, 192 << 10

// outbox holds a connection's frames until they are sent. Those of all answers that are ready share one write.
type outbox struct {
	// out frames into pending, and so never fails.
	out *http2.Framer
	// pending is nil while it would be empty, so that an idle connection holds no buffer.
	pending *bytes.Buffer
	// sending says that a goroutine will send until nothing is pending.
	sending bool
	// line has the streams that wait for room, in order. Only the first is woken, so that no frame wakes thousands.
	line list.List

	// block is room for an answer's header.
	block   []byte
	date    string
	datedAt int64
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write takes a frame.
func (o *outbox) Write(p []byte) (int, error) {
	if o.pending == nil {
		o.pending = buffers.Get().(*bytes.Buffer)
	}
	return o.pending.Write(p)
}

func (o *outbox) unsent() int {
	if o.pending == nil {
		return 0
	}
	return o.pending.Len()
}

// callNext follows whatever may have made room.
func (o *outbox) callNext() {
	if first := o.line.Front(); first != nil {
		first.Value.(*stream).changed.Broadcast()
	}
}

// unlock lets go of the connection's lock, and has another goroutine send what was framed under it.
func (c *conn) unlock() {
	c.sendSoon()
	c.mu.Unlock()
}

func (c *conn) sendSoon() {
	if c.beginSending() {
		go c.send()
	}
}

// beginSending reports whether the caller must have send called.
func (c *conn) beginSending() bool {
	if c.sending || c.closing || c.pending == nil && !c.drained() {
		return false
	}
	c.sending = true
	return true
}

func (c *conn) drained() bool { return c.draining && len(c.streams) == 0 }

// send writes until nothing is pending, and then closes a connection that has drained.
func (c *conn) send() {
	for {
		frames, closing := c.takePending()
		if closing {
			time.AfterFunc(linger, c.cut)
			_ = c.socket.CloseWrite()
		}
		if frames == nil {
			return
		}
		if _, err := frames.WriteTo(c.socket); err != nil {
			c.cut()
			return
		}
		buffers.Put(frames)
	}
}

func (c *conn) takePending() (frames *bytes.Buffer, closing bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames, c.pending = c.pending, nil
	c.sending, c.stalled = frames != nil, 0
	c.callNext()
	if frames == nil && c.drained() {
		c.closing = true
		return nil, true
	}
	return frames, false
}
