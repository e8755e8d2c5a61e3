package wire

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// The largest frames that each side accepts.
const (
	MaxUp   = 4 << 20
	MaxDown = 256 << 20
)

const frameHeader = 4

// Conn carries messages as frames: a four-byte length, then the message in its short form if it has one, or else in CBOR.
// Any number of goroutines may send, and one may receive.
type Conn[In, Out any] struct {
	net.Conn
	limit uint32
	// The short forms.
	pack   func([]byte, *Out) ([]byte, bool)
	unpack func([]byte, *In) bool

	// The frame that is being received. body is nil until its header is whole.
	header [frameHeader]byte
	body   *bytes.Buffer
	filled int
}

// NewAgentConn is the agent's end of a connection.
func NewAgentConn(c net.Conn) *Conn[Down, Up] {
	return &Conn[Down, Up]{Conn: c, limit: MaxDown, pack: packUp, unpack: unpackDown}
}

// NewControllerConn is the controller's end of a connection.
func NewControllerConn(c net.Conn) *Conn[Up, Down] {
	return &Conn[Up, Down]{Conn: c, limit: MaxUp, pack: packDown, unpack: unpackUp}
}

var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // these options are valid

// Unmarshal reads CBOR that holds this package's types. It takes text that is not UTF-8, as the encoder does:
// a driver's errors quote other programs, and one such report would otherwise end every link of its host.
func Unmarshal(b []byte, v any) error { return decoding.Unmarshal(b, v) }

// Buffers are pooled so that an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Send writes one message, with one write.
func (c *Conn[In, Out]) Send(m *Out) error {
	b, _ := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(b)
	b.Reset()
	b.WriteString("size")
	if short, ok := c.pack(b.AvailableBuffer(), m); ok {
		b.Write(short)
	} else if err := cbor.MarshalToBuffer(m, b); err != nil {
		return err
	}
	le.PutUint32(b.Bytes(), uint32(b.Len()-frameHeader))
	_, err := c.Write(b.Bytes())
	return err
}

// Receive reads one message, which shares no memory with any other. After a timeout it can be called again.
func (c *Conn[In, Out]) Receive() (*In, error) {
	if c.body == nil {
		if err := c.fill(c.header[:]); err != nil {
			return nil, err
		}
		if size := le.Uint32(c.header[:]); size > c.limit {
			return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, c.limit)
		}
		c.body, _ = buffers.Get().(*bytes.Buffer)
		c.body.Reset()
		c.body.Grow(int(le.Uint32(c.header[:])))
	}
	body := c.body.AvailableBuffer()[:le.Uint32(c.header[:])]
	if err := c.fill(body); err != nil {
		return nil, err
	}
	defer func() { buffers.Put(c.body); c.body = nil }()
	m := new(In)
	if c.unpack(body, m) {
		return m, nil
	}
	if err := Unmarshal(body, m); err != nil {
		return nil, err
	}
	return m, nil
}

// fill reads the rest of a header or a body.
func (c *Conn[In, Out]) fill(b []byte) error {
	n, err := io.ReadFull(c.Conn, b[c.filled:])
	if c.filled += n; err == nil {
		c.filled = 0
	}
	return err
}
