package lean

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
)

// ErrBroken is in the error of an answer that broke off after its headers.
var ErrBroken = errors.New("the answer broke off")

// A stream is one request, and the body of its answer. Its conn's mu guards it.
type stream struct {
	conn   *conn
	ctx    context.Context
	id     uint32
	unsent []byte
	window int

	// response is fixed once its status is set.
	response http.Response
	// unread is nil until the first byte, and after Close.
	unread *bytes.Buffer
	// err is io.EOF once the answer is whole.
	err error
	// news wakes the caller.
	news chan struct{}
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// takeHeaders passes over a 1xx, and trailers.
func (s *stream) takeHeaders(f *http2.MetaHeadersFrame) {
	status, err := strconv.Atoi(f.PseudoValue("status"))
	if err != nil || status < http.StatusOK || s.response.StatusCode != 0 {
		return
	}
	fields := f.RegularFields()
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for i, field := range fields {
		name := http.CanonicalHeaderKey(field.Name)
		if values[i] = field.Value; header[name] == nil {
			header[name] = values[i : i+1 : i+1]
		} else {
			header[name] = append(header[name], field.Value)
		}
	}
	s.response = http.Response{StatusCode: status, Status: http.StatusText(status), Proto: "HTTP/2.0", ProtoMajor: 2, Header: header, Body: s, ContentLength: -1}
	if length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64); err == nil {
		s.response.ContentLength = length
	} else {
		raise(s.news)
	}
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// takeData wakes the caller only if the answer has no stated length. One that has is handed over whole.
func (s *stream) takeData(data []byte) {
	if s.unread == nil {
		s.unread = buffers.Get().(*bytes.Buffer)
	}
	s.unread.Write(data)
	if s.response.ContentLength < 0 {
		raise(s.news)
	}
}

// await returns at the next news, and ends the stream if its context ends first.
func (s *stream) await() {
	select {
	case <-s.news:
	case <-s.ctx.Done():
		s.conn.cancel(s, s.ctx.Err())
	}
}

func (s *stream) answer() (*http.Response, error) {
	s.await()
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.response.StatusCode == 0 || s.err != nil && !errors.Is(s.err, io.EOF) {
		return nil, s.err
	}
	return &s.response, nil
}

func (s *stream) Read(p []byte) (int, error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	for s.unread == nil || s.unread.Len() == 0 {
		if errors.Is(s.err, io.EOF) {
			return 0, io.EOF
		} else if s.err != nil {
			return 0, fmt.Errorf("%w: %w", ErrBroken, s.err)
		}
		s.conn.mu.Unlock()
		s.await()
		s.conn.mu.Lock()
	}
	return s.unread.Read(p)
}

func (s *stream) Close() error {
	s.conn.cancel(s, http.ErrBodyReadAfterClose)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.unread != nil {
		s.unread.Reset()
		buffers.Put(s.unread)
		s.unread = nil
	}
	return nil
}
