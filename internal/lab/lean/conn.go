package lean

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// These are as RFC 9113 has a connection begin.
	frameSize, firstWindow, headerTable = 16 << 10, 1<<16 - 1, 4096
	// receiveWindow is so large that it never holds a server up.
	receiveWindow = 1 << 30
)

// A conn has one goroutine that reads and one that writes, so no caller ever waits for the socket.
type conn struct {
	// dialled is closed once the server's settings have come, or dialErr is set.
	dialled chan struct{}
	dialErr error
	socket  net.Conn
	hasRoom atomic.Bool
	// wake tells the writer of bytes in out. heard is set by each frame that comes.
	wake  chan struct{}
	heard atomic.Bool

	mu      sync.Mutex
	out     *bytes.Buffer
	framer  *http2.Framer // writes to out
	block   bytes.Buffer
	headers *hpack.Encoder // writes to block
	streams map[uint32]*stream
	nextID  uint32
	// blocked have some of their bodies left to send.
	blocked []*stream
	// window is what may be sent on the connection, and streamWindow on a new stream. unreturned has come since the server's was last topped up.
	window, streamWindow, unreturned int
	maxStreams                       int
	ending                           bool
}

func newConn() *conn {
	c := &conn{
		dialled: make(chan struct{}), wake: make(chan struct{}, 1), out: new(bytes.Buffer), streams: map[uint32]*stream{},
		nextID: 1, window: firstWindow, streamWindow: firstWindow, maxStreams: math.MaxInt,
	}
	c.headers = hpack.NewEncoder(&c.block)
	c.headers.SetMaxDynamicTableSize(0)
	c.hasRoom.Store(true)
	return c
}

// Write is the framer's, which holds mu. It cannot fail, so neither can a frame that is well formed.
func (c *conn) Write(p []byte) (int, error) {
	if c.out.Len() == 0 {
		raise(c.wake)
	}
	return c.out.Write(p)
}

// run lasts as long as the connection.
func (c *conn) run(silence time.Duration, dial func() (net.Conn, error)) {
	var err error
	greeted := false
	if c.socket, err = dial(); err == nil {
		c.framer = http2.NewFramer(c, bufio.NewReaderSize(c.socket, 2*frameSize))
		c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTable, nil)
		c.framer.SetReuseFrames()
		_, _ = c.Write([]byte(http2.ClientPreface))
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
		_ = c.framer.WriteWindowUpdate(0, receiveWindow)
		over := make(chan struct{})
		defer close(over)
		go c.write(over)
		go c.watch(silence, over)
		// A server begins with its settings.
		if err = c.read(); err == nil {
			greeted = true
			close(c.dialled)
		}
		for err == nil {
			err = c.read()
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // which no stream takes for the end of its answer
	}
	c.mu.Lock()
	c.endAbove(0, err)
	c.mu.Unlock()
	if !greeted {
		c.dialErr = err
		close(c.dialled)
	}
	if c.socket != nil {
		c.socket.Close()
	}
}

func (c *conn) write(over <-chan struct{}) {
	for batch := new(bytes.Buffer); ; batch.Reset() {
		select {
		case <-c.wake:
		case <-over:
			return
		}
		c.mu.Lock()
		batch, c.out = c.out, batch
		c.mu.Unlock()
		if _, err := c.socket.Write(batch.Bytes()); err != nil {
			c.socket.Close() // which the reader notices
			return
		}
	}
}

// watch ends a connection whose path is dead.
func (c *conn) watch(silence time.Duration, over <-chan struct{}) {
	for pinged := false; ; {
		select {
		case <-time.After(silence):
		case <-over:
			return
		}
		switch {
		case c.heard.Swap(false):
			pinged = false
		case pinged:
			c.socket.Close()
		default:
			pinged = true
			c.mu.Lock()
			_ = c.framer.WritePing(false, [8]byte{})
			c.mu.Unlock()
		}
	}
}

// open sends a request, or returns nil if there is no room for it.
func (c *conn) open(req *http.Request, body []byte) *stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasRoom.Load() {
		return nil
	}
	s := &stream{conn: c, ctx: req.Context(), id: c.nextID, unsent: body, window: c.streamWindow, news: make(chan struct{}, 1)}
	c.streams[s.id], c.nextID = s, c.nextID+2
	c.noteRoom()

	c.block.Reset()
	add := func(name, value string) { _ = c.headers.WriteField(hpack.HeaderField{Name: name, Value: value}) }
	add(":method", req.Method)
	add(":scheme", "https")
	add(":authority", req.URL.Host)
	add(":path", req.URL.RequestURI())
	for name, values := range req.Header {
		for _, value := range values {
			add(strings.ToLower(name), value)
		}
	}
	if len(body) > 0 {
		add("content-length", strconv.Itoa(len(body)))
	}
	first := c.block.Next(frameSize)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: first, EndStream: len(body) == 0, EndHeaders: c.block.Len() == 0})
	for c.block.Len() > 0 {
		_ = c.framer.WriteContinuation(s.id, c.block.Len() <= frameSize, c.block.Next(frameSize))
	}
	if !c.sendBody(s) {
		c.blocked = append(c.blocked, s)
	}
	return s
}

// sendBody sends what the windows allow, and reports whether that was all.
func (c *conn) sendBody(s *stream) bool {
	for len(s.unsent) > 0 {
		n := min(len(s.unsent), frameSize, c.window, s.window)
		if n <= 0 {
			return false
		}
		_ = c.framer.WriteData(s.id, n == len(s.unsent), s.unsent[:n])
		s.unsent, c.window, s.window = s.unsent[n:], c.window-n, s.window-n
	}
	return true
}

func (c *conn) noteRoom() {
	c.hasRoom.Store(!c.ending && len(c.streams) < c.maxStreams && c.nextID < math.MaxInt32)
}

func (c *conn) cancel(s *stream, why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams[s.id] != nil {
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
		c.end(s, why)
	}
}

func (c *conn) end(s *stream, err error) {
	delete(c.streams, s.id)
	c.noteRoom()
	s.unsent, s.err = nil, err
	raise(s.news)
}

// endAbove ends the streams that will get no answer, and lets no new one begin.
func (c *conn) endAbove(id uint32, err error) {
	c.ending = true
	c.noteRoom()
	for _, s := range c.streams {
		if s.id > id {
			c.end(s, err)
		}
	}
}

// read takes one frame. Any error ends the connection.
func (c *conn) read() error {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return err
	}
	c.heard.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.streams[frame.Header().StreamID]
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		if s != nil {
			s.takeHeaders(f)
			c.endIf(s, f.StreamEnded())
		}
	case *http2.DataFrame:
		if c.unreturned += int(f.Length); c.unreturned > receiveWindow/2 {
			_ = c.framer.WriteWindowUpdate(0, uint32(c.unreturned))
			c.unreturned = 0
		}
		if s != nil {
			s.takeData(f.Data())
			c.endIf(s, f.StreamEnded())
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			c.end(s, http2.StreamError{StreamID: s.id, Code: f.ErrCode})
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.window += int(f.Increment)
		} else if s != nil {
			s.window += int(f.Increment)
		}
		c.blocked = slices.DeleteFunc(c.blocked, c.sendBody)
	case *http2.SettingsFrame:
		if !f.IsAck() {
			c.takeSettings(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.framer.WritePing(true, f.Data)
		}
	case *http2.GoAwayFrame:
		c.endAbove(f.LastStreamID, fmt.Errorf("the server is closing the connection: %v", f.ErrCode))
	}
	return nil
}

// endIf ends a stream whose answer is whole. That may come before the request is.
func (c *conn) endIf(s *stream, whole bool) {
	if !whole {
		return
	}
	if len(s.unsent) > 0 {
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
	}
	c.end(s, io.EOF)
}

func (c *conn) takeSettings(f *http2.SettingsFrame) {
	if most, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
		c.maxStreams = int(most)
		c.noteRoom()
	}
	if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
		for _, s := range c.streams {
			s.window += int(size) - c.streamWindow
		}
		c.streamWindow, c.blocked = int(size), slices.DeleteFunc(c.blocked, c.sendBody)
	}
	_ = c.framer.WriteSettingsAck()
}
