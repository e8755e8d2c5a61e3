package h2

import (
	"bytes"
	"container/list"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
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

	encoder *hpack.Encoder
	block   bytes.Buffer
	date    string
	datedAt int64
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (o *outbox) init() {
	o.out, o.encoder = http2.NewFramer(o, nil), hpack.NewEncoder(&o.block)
	o.encoder.SetMaxDynamicTableSizeLimit(0) // Versions never repeat, so a table costs more than it saves.
}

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

// frameHeader takes a negative length for a body whose own is not known.
func (o *outbox) frameHeader(number uint32, status int, header http.Header, length int, endsStream bool) {
	put := func(name, value string) { _ = o.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) }
	put(":status", strconv.Itoa(status))
	for name, values := range header {
		name = strings.ToLower(name)
		for _, value := range values {
			if !ofConnection(name) && httpguts.ValidHeaderFieldValue(value) {
				put(name, value)
			}
		}
	}
	if length >= 0 && header["Content-Length"] == nil {
		put("content-length", strconv.Itoa(length))
	}
	if now := time.Now(); now.Unix() != o.datedAt {
		o.date, o.datedAt = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	put("date", o.date)

	first := o.block.Next(frameSize)
	_ = o.out.WriteHeaders(http2.HeadersFrameParam{StreamID: number, BlockFragment: first, EndHeaders: o.block.Len() == 0, EndStream: endsStream})
	for o.block.Len() > 0 {
		next := o.block.Next(frameSize)
		_ = o.out.WriteContinuation(number, o.block.Len() == 0, next)
	}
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
	// One commit or one read of the log wakes many handlers, whose answers can then share a write.
	runtime.Gosched()
	for {
		frames, closing := c.takePending()
		if closing {
			time.AfterFunc(linger, c.cut)
			_ = c.socket.CloseWrite()
		}
		if frames == nil {
			return
		}
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.HTTP2.WriteByteTimeout))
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
	c.sending = frames != nil
	c.callNext()
	if frames == nil && c.drained() {
		c.closing = true
		return nil, true
	}
	return frames, false
}
