package h2

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameSize, firstWindow, tableSize = 16 << 10, 65535, 4096 // the protocol's defaults
	// bodyWindow is what all of a connection's unread bodies may hold.
	bodyWindow = 1 << 20
	// With so many bytes unsent, answers wait. Only a client that asks for acknowledgements and reads none reaches mostUnsent.
	enoughUnsent, mostUnsent = 2 * frameSize, 1 << 20
)

type conn struct {
	ctx      context.Context
	server   *http.Server
	socket   *tls.Conn
	secured  tls.ConnectionState
	remote   string
	handlers *crew
	// line is held by the answer that waits for room, which is told of it. Others wait behind that one, so that no frame wakes thousands.
	line, room chan struct{}

	mu       sync.Mutex
	streams  map[uint32]*stream
	lastID   uint32
	running  int // handlers, those of streams that were reset included
	draining bool
	idleFrom time.Time
	// sendWindow and streamWindow are the client's. unread and consumed are parts of bodyWindow.
	sendWindow, streamWindow, unread, consumed int

	out      *http2.Framer // into unsent
	unsent   buffer
	spare    buffer
	flushing bool
	encoder  *hpack.Encoder
	block    bytes.Buffer
}

type buffer []byte

func (b *buffer) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

func newConn(ctx context.Context, s *http.Server, socket *tls.Conn, handlers *crew) *conn {
	c := &conn{
		ctx: ctx, server: s, socket: socket, secured: socket.ConnectionState(), remote: socket.RemoteAddr().String(), handlers: handlers,
		line: make(chan struct{}, 1), room: make(chan struct{}, 1), streams: map[uint32]*stream{},
		sendWindow: firstWindow, streamWindow: firstWindow, idleFrom: time.Now(),
	}
	c.out, c.encoder = http2.NewFramer(&c.unsent, nil), hpack.NewEncoder(&c.block)
	c.encoder.SetMaxDynamicTableSizeLimit(0)
	_ = c.out.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(s.HTTP2.MaxConcurrentStreams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(s.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: bodyWindow})
	_ = c.out.WriteWindowUpdate(0, bodyWindow-firstWindow)
	return c
}

func (c *conn) serve() {
	defer c.close()
	go c.sweep()
	c.mu.Lock()
	c.flushAndUnlock()
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.socket, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	in := http2.NewFramer(nil, c.socket)
	in.ReadMetaHeaders, in.MaxHeaderListSize = hpack.NewDecoder(tableSize, nil), uint32(c.server.MaxHeaderBytes)
	in.SetMaxReadFrameSize(frameSize)
	in.SetReuseFrames()
	for c.take(in.ReadFrame()) {
	}
}

// take reports whether the connection goes on.
func (c *conn) take(f http2.Frame, err error) bool {
	c.mu.Lock()
	if err == nil {
		err = c.process(f)
	}
	if refusal, ok := errors.AsType[http2.StreamError](err); ok {
		c.lastID, err = max(c.lastID, refusal.StreamID), nil
		c.reset(refusal.StreamID, refusal.Code)
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		_ = c.out.WriteGoAway(c.lastID, http2.ErrCode(code), nil)
		c.flushAndUnlock()
		return false
	}
	defer c.mu.Unlock()
	c.flushSoon()
	return err == nil && len(c.unsent) < mostUnsent
}

const (
	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errWindow   = http2.ConnectionError(http2.ErrCodeFlowControl)
)

func (c *conn) process(frame http2.Frame) error {
	number := frame.Header().StreamID
	s := c.streams[number]
	if headers, ok := frame.(*http2.MetaHeadersFrame); ok && number > c.lastID && number%2 == 1 {
		return c.open(headers)
	}
	switch frame.(type) {
	case *http2.PriorityFrame, *http2.UnknownFrame:
		return nil
	}
	if number > c.lastID {
		return errProtocol
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame: // trailers, which no route reads
		if s != nil {
			return s.receive(nil, true)
		}
	case *http2.DataFrame:
		if c.unread+c.consumed+int(f.Length) > bodyWindow {
			return errWindow
		}
		if s == nil {
			c.consume(int(f.Length))
			return nil
		}
		c.consume(int(f.Length) - len(f.Data()))
		s.consumed += int(f.Length) - len(f.Data())
		return s.receive(f.Data(), f.StreamEnded())
	case *http2.RSTStreamFrame:
		if s != nil {
			s.end()
		}
	case *http2.WindowUpdateFrame:
		if number == 0 {
			c.sendWindow += int(f.Increment)
			raise(c.room)
		} else if s != nil {
			s.extraWindow += int(f.Increment)
			raise(s.news)
		}
		if c.sendWindow > math.MaxInt32 || s != nil && s.window() > math.MaxInt32 {
			return errWindow
		}
	case *http2.SettingsFrame:
		return c.settle(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.out.WritePing(true, f.Data)
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *conn) settle(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	was := c.streamWindow
	err := f.ForeachSetting(func(s http2.Setting) error {
		if s.ID == http2.SettingInitialWindowSize {
			c.streamWindow = int(s.Val)
		}
		return s.Valid()
	})
	if err != nil {
		return err
	}
	if c.streamWindow > was {
		for _, s := range c.streams {
			raise(s.news)
		}
	}
	return c.out.WriteSettingsAck()
}

func (c *conn) open(f *http2.MetaHeadersFrame) error {
	c.lastID = f.StreamID
	if c.draining || c.running >= 2*c.server.HTTP2.MaxConcurrentStreams || len(c.streams) >= c.server.HTTP2.MaxConcurrentStreams {
		return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	s, ok := newStream(c, f)
	if !ok {
		return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeProtocol}
	}
	c.streams[s.number] = s
	c.running++
	c.handlers.start(s)
	return nil
}

func (c *conn) reset(number uint32, code http2.ErrCode) {
	_ = c.out.WriteRSTStream(number, code)
	if s := c.streams[number]; s != nil {
		s.end()
	}
}

// consume gives the client back some of bodyWindow, in steps large enough that small requests cost no frame.
func (c *conn) consume(n int) {
	c.consumed += n
	if c.consumed >= bodyWindow/4 || c.consumed > 0 && c.unread >= bodyWindow/2 {
		_ = c.out.WriteWindowUpdate(0, uint32(c.consumed))
		c.consumed = 0
	}
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// flushAndUnlock sends what is unsent, unless another goroutine is doing so. The caller makes one write at most.
func (c *conn) flushAndUnlock() {
	if !c.flushing && len(c.unsent) > 0 {
		c.flushing = true
		c.flush()
	}
	c.mu.Unlock()
}

func (c *conn) flushSoon() {
	if !c.flushing && len(c.unsent) > 0 {
		c.flushing = true
		go func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.flush()
		}()
	}
}

func (c *conn) flush() {
	sending := c.unsent
	c.unsent = c.spare[:0]
	raise(c.room)
	c.mu.Unlock()
	_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.HTTP2.WriteByteTimeout))
	if _, err := c.socket.Write(sending); err != nil {
		_ = c.socket.NetConn().Close()
	}
	c.mu.Lock()
	c.spare, c.flushing = sending, false
	c.flushSoon()
}

func (c *conn) drain() {
	c.mu.Lock()
	c.draining = true
	_ = c.out.WriteGoAway(c.lastID, http2.ErrCodeNo, nil)
	c.flushAndUnlock()
}

// sweep closes the connection once it has been idle for too long.
func (c *conn) sweep() {
	for c.ctx.Err() == nil {
		time.Sleep(time.Second)
		c.mu.Lock()
		over := c.running == 0 && (c.draining || time.Since(c.idleFrom) > c.server.IdleTimeout)
		c.mu.Unlock()
		if over {
			_ = c.socket.Close()
		}
	}
}

func (c *conn) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		s.end()
	}
}
