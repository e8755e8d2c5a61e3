package nft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Conn talks to the network namespace that it was opened in. It is not safe for concurrent use.
type Conn struct{ sock *netlink.Conn }

// Dial opens a connection. Keep it: closing one waits for the kernel to free what it deleted.
func Dial() (*Conn, error) {
	sock, err := netlink.Dial(unix.NETLINK_NETFILTER, &netlink.Config{MessageBufferSize: 1 << 16})
	if err != nil {
		return nil, err
	}
	// A batch is one write. Root may pass net.core.wmem_max; in a user namespace that is the limit.
	const largestBatch = 1 << 29
	if err := errors.Join(sock.SetWriteBuffer(largestBatch), sock.SetOption(netlink.CapAcknowledge, true)); err != nil {
		sock.Close()
		return nil, err
	}
	return &Conn{sock}, nil
}

// Close ends the connection.
func (c *Conn) Close() error { return c.sock.Close() }

// Commit makes a batch that is not empty.
func (c *Conn) Commit(b *Batch) error {
	edge := func(kind netlink.HeaderType) []netlink.Message {
		return []netlink.Message{{
			Header: netlink.Header{Type: kind, Flags: netlink.Request},
			Data:   []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES},
		}}
	}
	// The kernel has finished when the write returns, and queues every error before the last message's answer.
	b.messages[len(b.messages)-1].Header.Flags |= netlink.Acknowledge
	if _, err := c.sock.SendMessages(slices.Concat(edge(unix.NFNL_MSG_BATCH_BEGIN), b.messages, edge(unix.NFNL_MSG_BATCH_END))); err != nil {
		return err
	}
	_, err := c.sock.Receive()
	if err != nil {
		c.drain()
	}
	return err
}

// drain discards the answers that follow a batch's first error.
func (c *Conn) drain() {
	raw, err := c.sock.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		for err == nil || errors.Is(err, unix.ENOBUFS) {
			_, _, err = unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_DONTWAIT)
		}
	})
}

// fields yields the attributes in b. The kernel wrote them, so they are well formed.
func fields(b []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(b) >= unix.NLA_HDRLEN {
			n, kind := int(binary.NativeEndian.Uint16(b)), binary.NativeEndian.Uint16(b[2:])
			if !yield(kind&^unix.NLA_F_NESTED, b[unix.NLA_HDRLEN:n]) {
				return
			}
			b = b[min(padded(n), len(b)):]
		}
	}
}

func field(b []byte, kind uint16) []byte {
	for k, data := range fields(b) {
		if k == kind {
			return data
		}
	}
	return nil
}

// ask returns the bodies of the answers to a request.
func (c *Conn) ask(kind uint16, flags netlink.HeaderFlags, family byte, body attrs) ([][]byte, error) {
	answers, err := c.sock.Execute(message(kind, flags, family, body))
	bodies := make([][]byte, 0, len(answers))
	for _, m := range answers {
		if m.Header.Flags&netlink.DumpInterrupted != 0 {
			return nil, ErrInterrupted
		}
		bodies = append(bodies, m.Data[4:])
	}
	return bodies, err
}

// ErrInterrupted says that some program committed a batch during a listing, which may have missed things.
var ErrInterrupted = errors.New("the ruleset changed while it was being listed")

// Generation counts the batches that have changed any table of the namespace.
func (c *Conn) Generation() (uint32, error) {
	answers, err := c.ask(unix.NFT_MSG_GETGEN, 0, unix.AF_UNSPEC, nil)
	if err != nil {
		return 0, fmt.Errorf("reading the ruleset's generation: %w", err)
	}
	return binary.BigEndian.Uint32(field(answers[0], unix.NFTA_GEN_ID)), nil
}

// Describe returns bytes that change whenever the table's flags, chains or rules do, except for one chain's rules.
func (c *Conn) Describe(t Table, except string) ([]byte, error) {
	table, err := c.ask(unix.NFT_MSG_GETTABLE, 0, t.Family, t.named())
	if err != nil {
		return nil, err
	}
	text := slices.Concat(field(table[0], unix.NFTA_TABLE_FLAGS))
	for _, kind := range []uint16{unix.NFT_MSG_GETCHAIN, unix.NFT_MSG_GETRULE} {
		items, err := c.ask(kind, netlink.Dump, t.Family, t.named())
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			is := func(kind uint16, name string) bool { return bytes.Equal(field(item, kind), append([]byte(name), 0)) }
			if is(unix.NFTA_TABLE_NAME, t.Name) && !is(unix.NFTA_RULE_CHAIN, except) && !is(unix.NFTA_CHAIN_NAME, except) {
				text = append(text, item...)
			}
		}
	}
	return text, nil
}

// Has returns nil if the set has the key.
func (c *Conn) Has(t Table, s *Set, key []byte) error {
	list := attrs{}.nest(unix.NFTA_LIST_ELEM, attrs{}.data(unix.NFTA_SET_ELEM_KEY, key))
	_, err := c.ask(unix.NFT_MSG_GETSETELEM, 0, t.Family,
		t.named().string(unix.NFTA_SET_ELEM_LIST_SET, s.Name).nest(unix.NFTA_SET_ELEM_LIST_ELEMENTS, list))
	return err
}

// Elements lists a set, without timeouts.
func (c *Conn) Elements(t Table, s *Set) ([]Element, error) {
	answers, err := c.ask(unix.NFT_MSG_GETSETELEM, netlink.Dump, t.Family, t.named().string(unix.NFTA_SET_ELEM_LIST_SET, s.Name))
	var elements []Element
	for _, answer := range answers {
		for _, body := range fields(field(answer, unix.NFTA_SET_ELEM_LIST_ELEMENTS)) {
			e := Element{
				Key:   field(field(body, unix.NFTA_SET_ELEM_KEY), unix.NFTA_DATA_VALUE),
				Value: field(field(body, unix.NFTA_SET_ELEM_DATA), unix.NFTA_DATA_VALUE),
			}
			if note := field(body, unix.NFTA_SET_ELEM_USERDATA); len(note) > 2 {
				e.Comment = string(note[2 : len(note)-1])
			}
			elements = append(elements, e)
		}
	}
	return elements, err
}
