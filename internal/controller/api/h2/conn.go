package h2

import (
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
	// These are the protocol's defaults.
	frameSize, firstWindow, tableSize = 16 << 10, 65535, 4096
	// bodyWindow is what all of a connection's unread bodies may hold.
	bodyWindow = 1 << 20
	// watchEvery is how often a connection is checked for silence and idleness.
	watchEvery = 2 * time.Second
	// linger is how long a connection that has sent its last frame is still read. To close it on unread bytes could lose that frame.
	linger = time.Second

	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errWindow   = http2.ConnectionError(http2.ErrCodeFlowControl)
)

type conn struct {
	// ctx has the connection's values. Its end is passed on by cancelRequests, which spares each request a place in its list.
	ctx      context.Context
	server   *http.Server
	socket   *tls.Conn
	secured  tls.ConnectionState
	remote   string
	handlers *crew
	screener Screener // or nil

	// mu guards the rest, and the streams. It is never held over I/O.
	mu      sync.Mutex
	streams map[uint32]*stream
	// lastSeen is the highest stream that the client has begun, and lastServed the highest that got a handler.
	lastSeen, lastServed uint32
	// running counts handlers, also those whose streams have been reset.
	running int
	// A connection that is draining takes no new stream. One that is closing only sends what it has framed.
	draining, closing bool
	cancelled         bool // with all its requests, present and to come
	// sendWindow and streamWindow are the client's. unread and consumed are parts of bodyWindow.
	sendWindow, streamWindow, unread, consumed int
	// silent and idle are how long there has been no frame, and no request, as of the last watch. stalled is how long one write has lasted.
	silent, idle, stalled time.Duration
	watcher               *time.Timer

	outbox
}

func newConn(ctx context.Context, server *http.Server, socket *tls.Conn, handlers *crew) *conn {
	c := &conn{
		ctx: context.WithoutCancel(ctx), server: server, socket: socket, secured: socket.ConnectionState(), remote: socket.RemoteAddr().String(), handlers: handlers,
		streams: map[uint32]*stream{}, sendWindow: firstWindow, streamWindow: firstWindow,
	}
	c.screener, _ = server.Handler.(Screener)
	c.mu.Lock()
	defer c.unlock()
	c.out = http2.NewFramer(&c.outbox, nil)
	_ = c.out.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(server.HTTP2.MaxConcurrentStreams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(server.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: bodyWindow})
	_ = c.out.WriteWindowUpdate(0, bodyWindow-firstWindow)
	c.watcher = time.AfterFunc(watchEvery, c.watch)
	return c
}

// serve reads frames until the connection ends.
func (c *conn) serve() {
	defer c.end()
	if !c.readPreface() {
		return
	}
	in := http2.NewFramer(nil, c.socket)
	in.ReadMetaHeaders, in.MaxHeaderListSize = hpack.NewDecoder(tableSize, nil), uint32(c.server.MaxHeaderBytes)
	in.SetMaxReadFrameSize(frameSize)
	in.SetReuseFrames()
	for {
		opened, err := c.take(in.ReadFrame())
		if code, ok := errors.AsType[http2.ConnectionError](err); ok {
			c.fail(http2.ErrCode(code))
		} else if errors.Is(err, http2.ErrFrameTooLarge) {
			c.fail(http2.ErrCodeFrameSize)
		}
		if err != nil {
			return
		}
		if opened != nil {
			c.handlers.start(opened)
		}
	}
}

func (c *conn) readPreface() bool {
	defer time.AfterFunc(c.server.ReadHeaderTimeout, c.cut).Stop()
	preface := make([]byte, len(http2.ClientPreface))
	_, err := io.ReadFull(c.socket, preface)
	return err == nil && string(preface) == http2.ClientPreface
}

var errNotReading = errors.New("the client asks for acknowledgements, and reads none")

// take acts on the result of reading a frame. It returns the stream that the frame has opened, if any, or what ends the connection.
func (c *conn) take(frame http2.Frame, err error) (opened *stream, _ error) {
	var screened *Refusal
	if err == nil {
		screened = c.screen(frame)
	}
	c.mu.Lock()
	defer c.unlock()
	c.silent = 0
	if err == nil {
		opened, err = c.process(frame, screened)
	}
	if refusal, ok := errors.AsType[http2.StreamError](err); ok {
		c.lastSeen, err = max(c.lastSeen, refusal.StreamID), nil
		c.reset(refusal.StreamID, refusal.Code)
	}
	if opened == nil && c.unsent() > mostUnsent {
		return nil, errNotReading
	}
	return opened, err
}

func (c *conn) process(frame http2.Frame, screened *Refusal) (opened *stream, _ error) {
	number := frame.Header().StreamID
	switch f := frame.(type) {
	case *http2.PriorityFrame, *http2.UnknownFrame:
		return nil, nil
	case *http2.MetaHeadersFrame:
		if number > c.lastSeen && number%2 == 1 {
			return c.open(f, screened)
		}
	}
	switch {
	case number == 0:
		return nil, c.processOwn(frame)
	case number > c.lastSeen || number%2 == 0:
		return nil, errProtocol
	}
	return nil, c.processFor(c.streams[number], frame)
}

// processOwn takes a frame that is about the whole connection.
func (c *conn) processOwn(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.settle(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return c.out.WritePing(true, f.Data)
		}
	case *http2.WindowUpdateFrame:
		c.sendWindow += int(f.Increment)
		if c.sendWindow > math.MaxInt32 {
			return errWindow
		}
		c.callNext()
	case *http2.GoAwayFrame:
		c.goAway(http2.ErrCodeNo)
	}
	return nil
}

// processFor takes a frame of a stream that has begun. That is nil if it has ended, and the client may not know so yet.
func (c *conn) processFor(s *stream, frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.PushPromiseFrame:
		return errProtocol
	case *http2.DataFrame:
		return c.processData(s, f)
	}
	if s == nil {
		return nil
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame: // trailers
		if !s.whole && (!f.StreamEnded() || len(f.PseudoFields()) > 0) {
			return s.fault(http2.ErrCodeProtocol)
		}
		return s.receive(nil, true)
	case *http2.RSTStreamFrame:
		s.end()
	case *http2.WindowUpdateFrame:
		s.extraWindow += int(f.Increment)
		if s.window() > math.MaxInt32 {
			return s.fault(http2.ErrCodeFlowControl)
		}
		s.changed.Broadcast()
	}
	return nil
}

func (c *conn) processData(s *stream, f *http2.DataFrame) (err error) {
	if c.unread+c.consumed+int(f.Length) > bodyWindow {
		return errWindow
	}
	before := c.unread
	if s != nil {
		err = s.receive(f.Data(), f.StreamEnded())
		s.credit(int(f.Length) - len(f.Data()))
	}
	kept := c.unread - before
	c.consume(int(f.Length) - kept)
	return err
}

func (c *conn) settle(f *http2.SettingsFrame) error {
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
			if s.window() > math.MaxInt32 {
				return errWindow
			}
			s.changed.Broadcast()
		}
	}
	return c.out.WriteSettingsAck()
}

func (c *conn) open(f *http2.MetaHeadersFrame, screened *Refusal) (*stream, error) {
	c.lastSeen = f.StreamID
	// A reset stream's handler takes a while to end. Without a bound on those, a client could start any number.
	if most := c.server.HTTP2.MaxConcurrentStreams; c.draining || len(c.streams) >= most || c.running >= 2*most {
		return nil, http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	if screened != nil && c.refuse(f, screened) {
		return nil, nil
	}
	s, err := newStream(c, f)
	if err != nil {
		return nil, err
	}
	c.streams[s.number], c.lastServed, c.idle = s, s.number, 0
	if c.running++; c.cancelled {
		s.cancel()
	}
	return s, nil
}

func (c *conn) reset(number uint32, code http2.ErrCode) {
	_ = c.out.WriteRSTStream(number, code)
	if s := c.streams[number]; s != nil {
		s.end()
	}
}

// consume gives the client back some of bodyWindow. Small requests cost no frame, unless unread bodies leave it little.
func (c *conn) consume(n int) {
	c.consumed += n
	if c.consumed > 0 && c.consumed+c.unread >= bodyWindow/4 {
		_ = c.out.WriteWindowUpdate(0, uint32(c.consumed))
		c.consumed = 0
	}
}

// watch ends a connection that has long had no request, or whose client answers no ping or reads nothing.
func (c *conn) watch() {
	c.mu.Lock()
	defer c.unlock()
	if c.running > 0 {
		c.idle = 0
	}
	switch limits := c.server.HTTP2; {
	case c.closing:
		return
	case c.silent >= limits.SendPingTimeout+limits.PingTimeout, c.stalled >= limits.WriteByteTimeout:
		go c.cut()
	case c.idle >= c.server.IdleTimeout:
		c.goAway(http2.ErrCodeNo)
	case c.silent >= limits.SendPingTimeout:
		_ = c.out.WritePing(false, [8]byte{})
	}
	c.silent, c.idle = c.silent+watchEvery, c.idle+watchEvery
	if c.sending {
		c.stalled += watchEvery
	}
	c.watcher.Reset(watchEvery)
}

func (c *conn) cancelRequests() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancelled = true
	for _, s := range c.streams {
		s.cancel()
	}
}

// drain lets the open requests finish, and then closes the connection.
func (c *conn) drain() {
	c.mu.Lock()
	defer c.unlock()
	c.goAway(http2.ErrCodeNo)
}

func (c *conn) goAway(code http2.ErrCode) {
	if !c.draining || code != http2.ErrCodeNo {
		_ = c.out.WriteGoAway(c.lastServed, code, nil)
	}
	c.draining = true
}

// fail tells the client which rule it has broken, and returns once the connection is closed.
func (c *conn) fail(code http2.ErrCode) {
	c.mu.Lock()
	c.endStreams()
	c.goAway(code)
	c.unlock()
	_, _ = io.Copy(io.Discard, c.socket)
}

// cut closes the connection without waiting for the client, which ends serve.
func (c *conn) cut() { _ = c.socket.NetConn().Close() }

func (c *conn) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closing = true
	c.watcher.Stop()
	c.endStreams()
}

func (c *conn) endStreams() {
	for _, s := range c.streams {
		s.end()
	}
}
