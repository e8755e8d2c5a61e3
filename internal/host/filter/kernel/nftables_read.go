package kernel

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// A setReader reads the elements of sets, each with the time that is left of it as its timeout.
// The library can neither stop halfway nor ask for one element. After an error, a reader is good only for closing.
type setReader struct {
	socket int
	// Linux walks a set from its start for each message, and makes those as large as the buffer, up to this size.
	buffer [32 << 10]byte
}

func withSetReader(host *namespace.Net, use func(*setReader) error) error {
	var s setReader
	if err := host.Do(func() (err error) {
		s.socket, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
		return err
	}); err != nil {
		return err
	}
	defer unix.Close(s.socket)
	return use(&s)
}

// readAll takes a time that grows with the square of the set's size.
func (s *setReader) readAll(ctx context.Context, set *nftables.Set, visit func([]nftables.SetElement) error) error {
	err := s.ask(set, nil)
	for done := false; err == nil && !done; {
		var some []nftables.SetElement
		if some, done, err = s.receive(); err == nil {
			err = errors.Join(visit(some), ctx.Err())
		}
	}
	if err != nil {
		return fmt.Errorf("copying the set %s of %s: %w", set.Name, set.Table.Name, err)
	}
	return nil
}

// find gives one element or none.
func (s *setReader) find(set *nftables.Set, key []byte) ([]nftables.SetElement, error) {
	if err := s.ask(set, key); err != nil {
		return nil, err
	}
	found, _, err := s.receive()
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	}
	return found, err
}

// keyPath leads from a message to an element's key.
var keyPath = []uint16{unix.NFTA_SET_ELEM_LIST_ELEMENTS, unix.NFTA_LIST_ELEM, unix.NFTA_SET_ELEM_KEY, unix.NFTA_DATA_VALUE}

// ask asks for all elements if key is nil.
func (s *setReader) ask(set *nftables.Set, key []byte) error {
	flags, e := netlink.Request|netlink.Dump, netlink.NewAttributeEncoder()
	e.String(unix.NFTA_SET_ELEM_LIST_TABLE, set.Table.Name)
	e.String(unix.NFTA_SET_ELEM_LIST_SET, set.Name)
	if key != nil {
		flags = netlink.Request
		nest(e, keyPath, key)
	}
	attributes, err := e.Encode()
	if err != nil {
		return err
	}
	m := netlink.Message{Data: slices.Concat([]byte{byte(set.Table.Family), 0, 0, 0}, attributes)}
	m.Header = netlink.Header{Length: uint32(unix.NLMSG_HDRLEN + len(m.Data)), Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETSETELEM, Flags: flags}
	request, err := m.MarshalBinary()
	if err == nil {
		_, err = unix.Write(s.socket, request)
	}
	return err
}

func nest(e *netlink.AttributeEncoder, path []uint16, data []byte) {
	if len(path) == 1 {
		e.Bytes(path[0], data)
		return
	}
	e.Nested(path[0], func(inner *netlink.AttributeEncoder) error { nest(inner, path[1:], data); return nil })
}

// receive never waits, since Linux answers within the calls that ask and read.
func (s *setReader) receive() (elements []nftables.SetElement, done bool, _ error) {
	n, _, err := unix.Recvfrom(s.socket, s.buffer[:], unix.MSG_DONTWAIT)
	if err != nil {
		return nil, false, err
	}
	messages, err := syscall.ParseNetlinkMessage(s.buffer[:n])
	for _, m := range messages {
		if m.Header.Type == unix.NLMSG_ERROR || m.Header.Type == unix.NLMSG_DONE {
			if code := int32(binary.NativeEndian.Uint32(m.Data)); code < 0 {
				return nil, false, unix.Errno(-code)
			}
			return elements, true, nil
		}
		if elements, err = appendElements(elements, m.Data[4:]); err != nil {
			break
		}
	}
	return elements, false, err
}

func appendElements(elements []nftables.SetElement, attributes []byte) ([]nftables.SetElement, error) {
	d, err := netlink.NewAttributeDecoder(attributes)
	if err != nil {
		return nil, err
	}
	d.ByteOrder = binary.BigEndian
	eachAt(d, keyPath[:2], func(element *netlink.AttributeDecoder) {
		var e nftables.SetElement
		element.Nested(func(fields *netlink.AttributeDecoder) error {
			for fields.Next() {
				switch fields.Type() {
				case unix.NFTA_SET_ELEM_KEY:
					fields.Nested(func(key *netlink.AttributeDecoder) error {
						eachAt(key, keyPath[3:], func(value *netlink.AttributeDecoder) { e.Key = value.Bytes() })
						return nil
					})
				case unix.NFTA_SET_ELEM_EXPIRATION:
					e.Timeout = time.Duration(fields.Uint64()) * time.Millisecond
				}
			}
			return nil
		})
		if e.Timeout > 0 {
			elements = append(elements, e)
		}
	})
	return elements, d.Err()
}

func eachAt(d *netlink.AttributeDecoder, path []uint16, visit func(*netlink.AttributeDecoder)) {
	for d.Next() {
		if d.Type() == path[0] && len(path) == 1 {
			visit(d)
		} else if d.Type() == path[0] {
			d.Nested(func(inner *netlink.AttributeDecoder) error { eachAt(inner, path[1:], visit); return nil })
		}
	}
}
