package h2

import (
	"cmp"
	"container/list"
	"net/http"
	"time"

	"golang.org/x/net/http2"
)

// mostHeld is the longest body that waits for its handler to return, and so is sent with its length.
const mostHeld = 4 << 10

// An Ender is a ResponseWriter whose handler can wait for the client to have room for the whole answer.
// One that is charged for its memory can so stay charged until nothing is left of it.
type Ender interface {
	// End adds the last parts of the body. Unless a deadline is set, it waits for the server's WriteByteTimeout at most.
	End(last ...[]byte) error
}

// answer is what a stream sends.
type answer struct {
	// These are the handler's own. The header is read when the answer begins, and not at WriteHeader.
	header   http.Header
	status   int
	held     []byte
	headOnly bool
	returned bool
	complete bool // its last frame is in the outbox

	// The connection's lock guards these.
	begun bool
	// extraWindow is added to the window with which the client's streams begin.
	extraWindow int
	place       *list.Element // in the connection's line
	writeBy     time.Time
}

func (s *stream) Header() http.Header { return s.header }

func (s *stream) WriteHeader(status int) { s.status = cmp.Or(s.status, status) }

func (s *stream) Write(p []byte) (int, error) {
	s.WriteHeader(http.StatusOK)
	if !mayHaveBody(s.status) {
		return 0, http.ErrBodyNotAllowed
	}
	if len(s.held)+len(p) <= mostHeld {
		s.held = append(s.held, p...)
		return len(p), nil
	}
	if err := s.pass(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func mayHaveBody(status int) bool {
	return status != http.StatusNoContent && status != http.StatusNotModified
}

// FlushError is for http.ResponseController.
func (s *stream) FlushError() error { return s.pass(nil) }

// End leaves the sending to the handler's own goroutine, once that has returned.
func (s *stream) End(last ...[]byte) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.finish(last...)
}

func (s *stream) finish(last ...[]byte) error {
	if s.complete {
		return nil
	}
	if s.writeBy.IsZero() {
		s.writeBy = time.Now().Add(s.conn.server.HTTP2.WriteByteTimeout)
	}
	err := s.frame(true, last...)
	s.complete = err == nil
	if s.complete && !s.whole {
		_ = s.conn.out.WriteRSTStream(s.number, http2.ErrCodeNo) // which tells the client to send no more of the body
	}
	if s.complete {
		s.end()
	}
	return err
}

// SetWriteDeadline is for http.ResponseController.
func (s *stream) SetWriteDeadline(t time.Time) error { return s.setDeadline(&s.writeBy, t) }

// pass hands the connection what is held, and more.
func (s *stream) pass(more []byte) error {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	return s.frame(false, more)
}

// frame puts the header, what is held, and more into the outbox, as the client's windows allow.
func (s *stream) frame(last bool, more ...[]byte) (err error) {
	defer func() {
		if err != nil && !s.ended {
			s.conn.reset(s.number, http2.ErrCodeInternal) // or a later write could end an answer that has a gap
		}
	}()
	held := s.held
	s.held = held[:0]
	left := len(held)
	for _, part := range more {
		left += len(part)
	}
	length := -1
	if last && mayHaveBody(s.status) && (left > 0 || !s.headOnly) {
		length = left
	}
	if s.headOnly || !mayHaveBody(s.status) {
		held, more, left = nil, nil, 0
	}
	if !s.begun {
		if _, err := s.awaitRoom(0); err != nil {
			return err
		}
		s.begun = true
		s.conn.frameHeader(s.number, cmp.Or(s.status, http.StatusOK), s.header, length, last && left == 0)
		if left == 0 {
			return nil
		}
	}
	for i, part := 0, held; ; i, part = i+1, more[i] {
		left -= len(part)
		if err := s.frameData(part, last && left == 0); err != nil || left == 0 {
			return err
		}
	}
}

func (s *stream) frameData(data []byte, last bool) error {
	for due := last || len(data) > 0; due; due = len(data) > 0 {
		n, err := s.awaitRoom(len(data))
		if err != nil {
			return err
		}
		_ = s.conn.out.WriteData(s.number, last && n == len(data), data[:n])
		s.conn.sendWindow -= n
		s.extraWindow -= n
		data = data[n:]
	}
	return nil
}

func (s *stream) window() int { return s.conn.streamWindow + s.extraWindow }

// awaitRoom returns how many of some bytes may go in the next frame.
func (s *stream) awaitRoom(bytes int) (int, error) {
	c := s.conn
	defer s.leaveLine()
	for !s.ended {
		switch {
		case bytes > 0 && s.window() <= 0:
			s.leaveLine()
		case s.place == c.line.Front() && c.unsent() < enoughUnsent && (bytes == 0 || c.sendWindow > 0):
			return max(0, min(bytes, frameSize, c.sendWindow, s.window())), nil
		case s.place == nil:
			s.place = c.line.PushBack(s)
		}
		if err := s.await(s.writeBy); err != nil {
			return 0, err
		}
	}
	return 0, errEnded
}

func (s *stream) leaveLine() {
	if s.place != nil {
		s.conn.line.Remove(s.place)
		s.place = nil
		s.conn.callNext()
	}
}
