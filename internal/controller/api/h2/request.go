package h2

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// ofConnection reports whether a header, by its canonical name, is one of HTTP/1's that HTTP/2 bars.
func ofConnection(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Proxy-Connection", "Transfer-Encoding", "Upgrade":
		return true
	}
	return false
}

var errMalformed = errors.New("the request is malformed")

// parseRequest makes the request that a stream's first frame asks for.
func (s *stream) parseRequest(ctx context.Context, f *http2.MetaHeadersFrame) (*http.Request, error) {
	header, err := parseHeader(f)
	if err != nil {
		return nil, err
	}
	r := http.Request{
		Method: f.PseudoValue("method"), Host: cmp.Or(f.PseudoValue("authority"), header.Get("Host")), RequestURI: f.PseudoValue("path"), Header: header,
		Proto: "HTTP/2.0", ProtoMajor: 2, Body: s, RemoteAddr: s.conn.remote, TLS: &s.conn.secured,
	}
	if f.Truncated { // It gets no further than handle.
		return r.WithContext(ctx), nil
	}
	if scheme := f.PseudoValue("scheme"); r.Method == "" || r.Method == http.MethodConnect || scheme != "https" && scheme != "http" || f.PseudoValue("protocol") != "" {
		return nil, errMalformed
	}
	if r.URL, err = url.ParseRequestURI(r.RequestURI); err != nil {
		return nil, err
	}
	if r.ContentLength, err = parseLength(header["Content-Length"], f.StreamEnded()); err != nil {
		return nil, err
	}
	return r.WithContext(ctx), nil
}

func parseHeader(f *http2.MetaHeadersFrame) (http.Header, error) {
	fields := f.RegularFields()
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for i, field := range fields {
		name := http.CanonicalHeaderKey(field.Name)
		if ofConnection(name) || name == "Te" && field.Value != "trailers" {
			return nil, errMalformed
		}
		values[i] = field.Value
		if earlier := header[name]; earlier != nil {
			header[name] = append(earlier, field.Value)
		} else {
			header[name] = values[i : i+1 : i+1]
		}
	}
	return header, nil
}

// parseLength returns -1 for a body of unknown length.
func parseLength(declared []string, empty bool) (int64, error) {
	switch {
	case declared == nil && empty:
		return 0, nil
	case declared == nil:
		return -1, nil
	}
	length, err := strconv.ParseUint(declared[0], 10, 63)
	if err != nil || len(declared) > 1 || empty && length > 0 {
		return 0, errMalformed
	}
	return int64(length), nil
}

// body is what a stream has received.
type body struct {
	unread []byte
	// length is what the client has declared, or negative.
	length, received int64
	// consumed is the part of the stream's window that the client has yet to get back.
	consumed int
	whole    bool
	// awaitsContinue says that the client sends no body until it is asked to.
	awaitsContinue bool
	readBy         time.Time
}

func expectsContinue(header http.Header) bool {
	expected := header["Expect"]
	return len(expected) > 0 && strings.EqualFold(expected[0], "100-continue")
}

func (s *stream) receive(data []byte, last bool) error {
	s.received += int64(len(data))
	switch {
	case s.whole:
		return s.fault(http2.ErrCodeStreamClosed)
	case s.length >= 0 && (s.received > s.length || last && s.received < s.length):
		return s.fault(http2.ErrCodeProtocol)
	}
	s.unread, s.whole = append(s.unread, data...), last
	s.conn.unread += len(data)
	s.changed.Broadcast()
	return nil
}

// credit gives the client back some of the stream's window, in large steps.
func (s *stream) credit(n int) {
	s.consumed += n
	if s.consumed >= bodyWindow/4 && !s.whole {
		_ = s.conn.out.WriteWindowUpdate(s.number, uint32(s.consumed))
		s.consumed = 0
	}
}

// Read is that of the request's body.
func (s *stream) Read(p []byte) (int, error) {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	if s.awaitsContinue && !s.begun && !s.ended {
		c.frameHeader(s.number, http.StatusContinue, nil, -1, false)
	}
	s.awaitsContinue = false
	for len(s.unread) == 0 {
		if s.whole && !s.ended {
			return 0, io.EOF
		}
		if err := s.await(s.readBy); err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	if n < len(s.unread) {
		s.unread = s.unread[n:]
	} else {
		s.unread = nil
	}
	c.unread -= n
	c.consume(n)
	s.credit(n)
	return n, nil
}

// Close leaves the rest of the body to be dropped when the handler returns.
func (s *stream) Close() error { return nil }

// SetReadDeadline is for http.ResponseController.
func (s *stream) SetReadDeadline(t time.Time) error { return s.setDeadline(&s.readBy, t) }
