// Package nbd reads a disk once through, from a QEMU that exports it. It trusts no length that QEMU sends, since a guest may have taken that over.
package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
)

// These are from the protocol's specification.
const (
	optionMagic, requestMagic, chunkMagic = 0x49484156454f5054, 0x25609513, 0x668e33ef
	fixedNewstyle, noZeroes               = 1, 2

	optionExportName, optionStructuredReply, optionSetMetaContext = 1, 8, 10
	replyAck, replyError                                          = 1, 1 << 31

	commandRead, commandTrim, commandBlockStatus = 0, 4, 7
	dontFragment, oneExtent                      = 1 << 2, 1 << 3

	chunkData, chunkBlockStatus, chunkError = 1, 5, 1 << 15
	lastChunk                               = 1
	simpleMagic                             = 0x67446698
	stateZero                               = 1 << 1
)

const (
	// longestExtent is how far ahead the client asks about, and how much it may leave unreleased.
	longestExtent = 64 << 20
	// patience is how long QEMU may take over one request.
	patience = time.Minute
)

var (
	be          = binary.BigEndian
	errProtocol = errors.New("QEMU does not keep to the NBD protocol")
)

// Client is one connection. One goroutine may use it at a time.
type Client struct {
	conn net.Conn
	size int64
	// known is where the extent ends that the client last asked about, and zeros says what that holds.
	known int64
	zeros bool
	// released is how much of the disk's start QEMU has been told that it need keep no longer.
	released int64
}

// Open asks for an export that may be trimmed. The caller closes the connection.
func Open(conn net.Conn, export string) (*Client, error) {
	c := &Client{conn: conn}
	var greeting [18]byte
	if err := c.exchange(uint32(fixedNewstyle|noZeroes), &greeting); err != nil {
		return nil, err
	}
	text := func(b []byte, s string) []byte { return append(be.AppendUint32(b, uint32(len(s))), s...) }
	if err := c.negotiate(optionStructuredReply, nil); err != nil {
		return nil, err
	}
	if err := c.negotiate(optionSetMetaContext, text(be.AppendUint32(text(nil, export), 1), "base:allocation")); err != nil {
		return nil, err
	}
	var about struct {
		Size  int64
		Flags uint16
	}
	err := c.exchange(option(optionExportName, []byte(export)), &about)
	c.size = about.Size
	return c, err
}

func option(kind uint32, data []byte) []byte {
	return append(be.AppendUint32(be.AppendUint32(be.AppendUint64(nil, optionMagic), kind), uint32(len(data))), data...)
}

func (c *Client) send(message any) error {
	if err := c.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	return binary.Write(c.conn, be, message)
}

func (c *Client) exchange(message, answer any) error {
	if err := c.send(message); err != nil {
		return err
	}
	return binary.Read(c.conn, be, answer)
}

func (c *Client) negotiate(kind uint32, data []byte) error {
	var reply struct {
		_            [12]byte
		Kind, Length uint32
	}
	err := c.exchange(option(kind, data), &reply)
	for err == nil && reply.Kind != replyAck {
		if reply.Kind&replyError != 0 {
			return fmt.Errorf("QEMU refuses the NBD option %d", kind)
		}
		if _, err := io.CopyN(io.Discard, c.conn, int64(reply.Length)); err != nil {
			return err
		}
		err = binary.Read(c.conn, be, &reply)
	}
	return err
}

type request struct {
	Magic          uint32
	Flags, Command uint16
	Cookie         uint64
	At             int64
	Length         uint32
}

func (c *Client) request(requests ...request) error {
	for i := range requests {
		requests[i].Magic, requests[i].Cookie = requestMagic, uint64(i)
	}
	return c.send(requests)
}

// ask makes a request whose answer has a known kind and length, and reads up to that answer's payload.
func (c *Client) ask(r request, kind uint16, length uint32) error {
	if err := c.request(r); err != nil {
		return err
	}
	got, err := c.answer(kind)
	if err == nil && got != length {
		return errProtocol
	}
	return err
}

// answer reads up to the payload of one that is a single chunk, and returns its length.
func (c *Client) answer(kind uint16) (length uint32, _ error) {
	var reply struct {
		Magic       uint32
		Flags, Kind uint16 // In a simple reply, these are its error.
		_           uint64
	}
	switch err := binary.Read(c.conn, be, &reply); {
	case err != nil:
		return 0, err
	case reply.Magic == simpleMagic && reply.Kind != 0:
		return 0, syscall.Errno(reply.Kind)
	case reply.Magic == simpleMagic:
		return 0, nil
	}
	var errno uint32
	switch err := binary.Read(c.conn, be, &length); {
	case err != nil:
		return 0, err
	case reply.Magic == chunkMagic && reply.Kind&chunkError != 0 && binary.Read(c.conn, be, &errno) == nil:
		return 0, syscall.Errno(errno)
	case reply.Magic != chunkMagic || reply.Flags != lastChunk || reply.Kind != kind:
		return 0, errProtocol
	}
	return length, nil
}

// Size is the disk's.
func (c *Client) Size() int64 { return c.size }

// Release lets QEMU forget the disk up to a place. Nothing before that may be asked for afterwards.
func (c *Client) Release(upTo int64) error {
	if upTo-c.released < longestExtent {
		return nil
	}
	trim := request{Command: commandTrim, At: c.released, Length: uint32(upTo - c.released)}
	c.released = upTo
	return c.ask(trim, 0, 0)
}

// SaysZeros reports whether QEMU says that a range holds only zeros. No call may ask about an earlier place than the last.
func (c *Client) SaysZeros(at, length int64) (zeros bool, err error) {
	if at >= c.known {
		err = c.learnExtent(at)
	}
	return c.zeros && at+length <= c.known, err
}

// Read fills p. It asks for all of its pieces at once, each in a request of its own.
func (c *Client) Read(p []byte, at int64, piece int) error {
	var requests []request
	for start := 0; start < len(p); start += piece {
		requests = append(requests, request{Flags: dontFragment, Command: commandRead, At: at + int64(start), Length: uint32(min(piece, len(p)-start))})
	}
	err := c.request(requests...)
	for left := len(p); left > 0 && err == nil; {
		var n int
		n, err = c.takePiece(p, at)
		left -= n
	}
	return err
}

func (c *Client) takePiece(p []byte, at int64) (int, error) {
	var offset int64
	length, err := c.answer(chunkData)
	if err == nil {
		err = binary.Read(c.conn, be, &offset)
	}
	if err != nil {
		return 0, err
	}
	start, n := offset-at, int64(length)-int64(binary.Size(offset))
	if start < 0 || n <= 0 || n > int64(len(p))-start {
		return 0, errProtocol
	}
	return io.ReadFull(c.conn, p[start:][:n])
}

func (c *Client) learnExtent(at int64) error {
	var extent struct{ _, Length, State uint32 }
	status := request{Flags: oneExtent, Command: commandBlockStatus, At: at, Length: uint32(min(longestExtent, c.size-at))}
	if err := c.ask(status, chunkBlockStatus, uint32(binary.Size(extent))); err != nil {
		return err
	}
	err := binary.Read(c.conn, be, &extent)
	c.known, c.zeros = at+int64(extent.Length), extent.State&stateZero != 0
	return err
}
