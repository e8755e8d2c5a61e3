package lean

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
)

// takeHeaders passes over trailers. The last status counts, since a 1xx may precede it.
func (s *stream) takeHeaders(f *http2.MetaHeadersFrame) {
	status, err := strconv.Atoi(f.PseudoValue("status"))
	if err != nil {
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
	s.response = http.Response{StatusCode: status, Status: http.StatusText(status), Proto: "HTTP/2.0", ProtoMajor: 2, Header: header, Body: &s.body}
}

func (s *stream) answer() (*http.Response, error) {
	if s.err != nil {
		return nil, s.err
	}
	if s.body.buffer != nil {
		s.response.ContentLength = int64(s.body.buffer.Len())
	}
	return &s.response, nil
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A body has a buffer from its first byte until it is closed.
type body struct{ buffer *bytes.Buffer }

func (b *body) add(data []byte) {
	if b.buffer == nil {
		b.buffer = buffers.Get().(*bytes.Buffer)
	}
	b.buffer.Write(data)
}

func (b *body) Read(p []byte) (int, error) {
	if b.buffer == nil {
		return 0, io.EOF
	}
	return b.buffer.Read(p)
}

func (b *body) Close() error {
	if b.buffer != nil {
		b.buffer.Reset()
		buffers.Put(b.buffer)
		b.buffer = nil
	}
	return nil
}
