package h2

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A stream is one request. It is that request's Body, and its http.ResponseWriter.
type stream struct {
	conn    *conn
	number  uint32
	request *http.Request
	cancel  context.CancelFunc
	news    chan struct{} // of more body, or more window

	// The connection's lock guards these.
	body                  bytes.Buffer
	received              int64
	consumed, extraWindow int
	whole, ended          bool

	// These are the handler's.
	header          http.Header
	status          int
	begun           bool
	held            []byte
	readBy, writeBy time.Time
}

var errEnded = errors.New("the stream has ended")

func newStream(c *conn, f *http2.MetaHeadersFrame) (_ *stream, ok bool) {
	s := &stream{
		conn: c, number: f.StreamID, news: make(chan struct{}, 1), whole: f.StreamEnded(),
		header: http.Header{}, status: http.StatusOK, readBy: time.Now().Add(c.server.ReadTimeout),
	}
	fields := f.RegularFields()
	r := http.Request{
		Method: f.PseudoValue("method"), Host: f.PseudoValue("authority"), RequestURI: f.PseudoValue("path"), Header: make(http.Header, len(fields)),
		Proto: "HTTP/2.0", ProtoMajor: 2, Body: s, RemoteAddr: c.remote, TLS: &c.secured,
	}
	for _, field := range fields {
		name := http.CanonicalHeaderKey(field.Name)
		r.Header[name] = append(r.Header[name], field.Value)
	}
	var err, badLength error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	if length := r.Header.Get("Content-Length"); length != "" {
		var n uint64
		n, badLength = strconv.ParseUint(length, 10, 63)
		r.ContentLength = int64(n)
	} else if !s.whole {
		r.ContentLength = -1
	}
	if err != nil || badLength != nil || r.Method == "" || f.Truncated || s.whole && r.ContentLength > 0 {
		return nil, false
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.WithoutCancel(c.ctx))
	s.request = r.WithContext(ctx)
	return s, true
}

func (s *stream) receive(data []byte, last bool) error {
	s.body.Write(data)
	s.conn.unread += len(data)
	s.received += int64(len(data))
	if length := s.request.ContentLength; s.whole || length >= 0 && (s.received > length || last && s.received < length) {
		return http2.StreamError{StreamID: s.number, Code: http2.ErrCodeProtocol}
	}
	s.whole = last
	raise(s.news)
	return nil
}

func (s *stream) end() {
	c := s.conn
	s.ended = true
	delete(c.streams, s.number)
	c.unread -= s.body.Len()
	c.consume(s.body.Len())
	s.body = bytes.Buffer{}
	s.cancel()
}

func (s *stream) window() int { return s.conn.streamWindow + s.extraWindow }

// await lets go of the connection's lock until it can receive from one channel or send to the other.
func (s *stream) await(from, to chan struct{}, deadline time.Time) error {
	s.conn.flushSoon()
	s.conn.mu.Unlock()
	defer s.conn.mu.Lock()
	var late <-chan time.Time
	if !deadline.IsZero() {
		late = time.After(time.Until(deadline))
	}
	select {
	case <-from:
	case to <- struct{}{}:
	case <-late:
		return os.ErrDeadlineExceeded
	case <-s.request.Context().Done():
		return errEnded
	}
	return nil
}

func (s *stream) Read(p []byte) (int, error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for s.body.Len() == 0 {
		if s.whole && !s.ended {
			return 0, io.EOF
		}
		if err := s.await(s.news, nil, s.readBy); err != nil {
			return 0, err
		}
	}
	n, _ := s.body.Read(p)
	c.unread -= n
	c.consume(n)
	s.consumed += n
	if s.consumed >= bodyWindow/4 && !s.whole {
		_ = c.out.WriteWindowUpdate(s.number, uint32(s.consumed))
		s.consumed = 0
	}
	c.flushSoon()
	return n, nil
}

func (s *stream) Close() error                       { return nil }
func (s *stream) Header() http.Header                { return s.header }
func (s *stream) WriteHeader(status int)             { s.status = status }
func (s *stream) SetReadDeadline(t time.Time) error  { s.readBy = t; return nil }
func (s *stream) SetWriteDeadline(t time.Time) error { s.writeBy = t; return nil }
func (s *stream) FlushError() error                  { return s.send(nil, false) }

const mostHeld = 4 << 10

func (s *stream) Write(p []byte) (int, error) {
	if s.request.Method == http.MethodHead {
		return len(p), nil
	}
	if len(s.held)+len(p) > mostHeld {
		return len(p), s.send(p, false)
	}
	s.held = append(s.held, p...)
	return len(p), nil
}

func (s *stream) handle() {
	defer func() {
		_ = recover()
		c := s.conn
		c.mu.Lock()
		c.running--
		c.idleFrom = time.Now()
		if !s.ended {
			c.reset(s.number, http2.ErrCodeInternal)
		}
		c.flushAndUnlock()
	}()
	s.conn.server.Handler.ServeHTTP(s, s.request)
	_ = s.send(nil, true)
}

// send frames the header, what is held, and more. They leave when the handler ends or has to wait.
func (s *stream) send(more []byte, last bool) error {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := s.awaitRoom(0); err != nil {
		return err
	}
	if !s.begun {
		s.begin(last)
	}
	for _, data := range [...][]byte{s.held, more} {
		for len(data) > 0 {
			n, err := s.awaitRoom(len(data))
			if err != nil {
				return err
			}
			_ = c.out.WriteData(s.number, false, data[:n])
			data, c.sendWindow, s.extraWindow = data[n:], c.sendWindow-n, s.extraWindow-n
		}
	}
	s.held = s.held[:0]
	if last {
		_ = c.out.WriteData(s.number, true, nil)
		if !s.whole {
			_ = c.out.WriteRSTStream(s.number, http2.ErrCodeNo)
		}
		s.end()
	}
	return nil
}

func (s *stream) begin(last bool) {
	c := s.conn
	s.begun = true
	c.block.Reset()
	put := func(name, value string) { _ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) }
	put(":status", strconv.Itoa(s.status))
	for name, values := range s.header {
		for _, value := range values {
			put(strings.ToLower(name), value)
		}
	}
	if last && len(s.held) > 0 && s.header["Content-Length"] == nil {
		put("content-length", strconv.Itoa(len(s.held)))
	}
	_ = c.out.WriteHeaders(http2.HeadersFrameParam{StreamID: s.number, BlockFragment: c.block.Bytes(), EndHeaders: true})
}

// awaitRoom returns how many of some bytes may be framed.
func (s *stream) awaitRoom(bytes int) (int, error) {
	c := s.conn
	for bytes > 0 && s.window() <= 0 {
		if err := s.await(s.news, nil, s.writeBy); err != nil {
			return 0, err
		}
	}
	full := func() bool { return len(c.unsent) >= enoughUnsent || bytes > 0 && c.sendWindow <= 0 }
	if full() {
		if err := s.await(nil, c.line, s.writeBy); err != nil {
			return 0, err
		}
		defer func() { <-c.line }()
		for full() {
			if err := s.await(c.room, nil, s.writeBy); err != nil {
				return 0, err
			}
		}
	}
	if s.ended {
		return 0, errEnded
	}
	return max(0, min(bytes, frameSize, c.sendWindow, s.window())), nil
}
