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

func (c *Client) exchange(request, answer any) error {
	if err := c.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	if err := binary.Write(c.conn, be, request); err != nil {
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
	_              uint64
	At             int64
	Length         uint32
}

// ask makes a request whose whole answer is one chunk of a kind and a length, and reads up to that chunk's payload.
func (c *Client) ask(r request, kind uint16, length uint32) error {
	r.Magic = requestMagic
	var reply struct {
		Magic       uint32
		Flags, Kind uint16 // In a simple reply, these are its error.
		_           uint64
	}
	if err := c.exchange(r, &reply); err != nil {
		return err
	}
	if reply.Magic == simpleMagic && reply.Kind != 0 {
		return syscall.Errno(reply.Kind)
	} else if reply.Magic == simpleMagic && length == 0 {
		return nil
	}
	var got, errno uint32
	switch err := binary.Read(c.conn, be, &got); {
	case err != nil:
		return err
	case reply.Magic == chunkMagic && reply.Kind&chunkError != 0 && binary.Read(c.conn, be, &errno) == nil:
		return syscall.Errno(errno)
	case reply.Magic != chunkMagic || reply.Flags != lastChunk || reply.Kind != kind || got != length:
		return errProtocol
	}
	return nil
}

// Size is the disk's.
func (c *Client) Size() int64 { return c.size }

// ReadData fills p, unless QEMU knows that there are only zeros. Nothing before at may be read afterwards.
func (c *Client) ReadData(p []byte, at int64) (filled bool, _ error) {
	if at-c.released >= longestExtent {
		if err := c.ask(request{Command: commandTrim, At: c.released, Length: uint32(at - c.released)}, 0, 0); err != nil {
			return false, err
		}
		c.released = at
	}
	if at >= c.known {
		if err := c.learnExtent(at); err != nil {
			return false, err
		}
	}
	if c.zeros && at+int64(len(p)) <= c.known {
		return false, nil
	}
	var offset [8]byte
	err := c.ask(request{Flags: dontFragment, Command: commandRead, At: at, Length: uint32(len(p))}, chunkData, uint32(len(offset)+len(p)))
	for _, part := range [][]byte{offset[:], p} {
		if err == nil {
			_, err = io.ReadFull(c.conn, part)
		}
	}
	return true, err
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
