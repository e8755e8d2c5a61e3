package h2

import (
	"cmp"
	"context"
	"errors"
	"log"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// A stream is one request. It is that request's Body, and its http.ResponseWriter.
type stream struct {
	conn    *conn
	number  uint32
	handler http.Handler
	request *http.Request
	cancel  context.CancelFunc

	// changed is told of more body, window or room, of a deadline, and of the end. Its lock is the connection's.
	changed sync.Cond
	ended   bool
	body
	answer
}

var errEnded = errors.New("the request's stream has ended")

var headersTooLarge = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, "431 Request Header Fields Too Large", http.StatusRequestHeaderFieldsTooLarge)
})

func newStream(c *conn, f *http2.MetaHeadersFrame) (*stream, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	s := &stream{conn: c, number: f.StreamID, handler: c.server.Handler, cancel: cancel}
	r, err := s.parseRequest(ctx, f)
	if err != nil {
		cancel()
		return nil, s.fault(http2.ErrCodeProtocol)
	}
	s.request, s.changed.L = r, &c.mu
	s.body = body{length: r.ContentLength, whole: f.StreamEnded(), awaitsContinue: expectsContinue(r.Header), readBy: time.Now().Add(c.server.ReadTimeout)}
	s.answer = answer{header: http.Header{}, headOnly: r.Method == http.MethodHead}
	if f.Truncated {
		s.handler, s.length = headersTooLarge, -1
	}
	return s, nil
}

func (s *stream) fault(code http2.ErrCode) error {
	return http2.StreamError{StreamID: s.number, Code: code}
}

func (s *stream) handle() {
	defer s.leave()
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
			cmp.Or(s.conn.server.ErrorLog, log.Default()).Printf("panic serving %s: %v\n%s", s.conn.remote, cause, debug.Stack())
		}
	}()
	s.handler.ServeHTTP(s, s.request)
	s.returned = true
}

// leave ends the answer, and resets the stream if that is not whole. The handler's goroutine is free by now, so it does the sending.
func (s *stream) leave() {
	c := s.conn
	c.mu.Lock()
	if s.returned {
		_ = s.finish() // which resets the stream if it fails
	} else if !s.ended {
		c.reset(s.number, http2.ErrCodeInternal)
	}
	c.running--
	sends, shares := c.beginSending(), c.running > 0
	c.mu.Unlock()
	if sends && shares {
		runtime.Gosched() // One commit or one read of the log wakes many handlers, whose answers can then share a write.
	}
	if sends {
		c.send()
	}
}

// end closes the stream, whether or not its handler has returned.
func (s *stream) end() {
	c := s.conn
	delete(c.streams, s.number)
	c.unread -= len(s.unread)
	c.consume(len(s.unread))
	s.unread, s.ended = nil, true
	s.changed.Broadcast()
	s.cancel()
}

// await lets go of the connection's lock until something may have changed.
func (s *stream) await(deadline time.Time) error {
	if s.ended {
		return errEnded
	}
	if !deadline.IsZero() {
		left := time.Until(deadline)
		if left <= 0 {
			return os.ErrDeadlineExceeded
		}
		defer time.AfterFunc(left, s.wake).Stop()
	}
	s.conn.sendSoon()
	s.changed.Wait()
	return nil
}

func (s *stream) wake() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.changed.Broadcast()
}

func (s *stream) setDeadline(which *time.Time, to time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	*which = to
	s.changed.Broadcast()
	return nil
}
