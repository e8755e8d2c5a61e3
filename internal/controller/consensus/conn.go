package consensus

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

const (
	// protocolVersion also changes when commands come to mean something else, so that such releases never share a log.
	protocolVersion = 6
	maxFrame        = 64 << 20
	// The accepting end writes a byte every keepaliveGap, and the dialling end hangs up after patience without one.
	// TCP alone would back off for a long time after a partition heals.
	keepaliveGap = 250 * time.Millisecond
	patience     = 2 * time.Second
)

// lane is the purpose of a connection. Each has its own, so that bulk never delays a heartbeat.
type lane uint8

const (
	raftLane lane = iota
	sideLane
	snapshotLane
	beatLane
	linksLane // the accepting end answers with the members that it cannot reach
)

// hello is the first frame in each direction.
type hello struct {
	Protocol  int    `cbor:"1,keyasint"`
	Cluster   string `cbor:"2,keyasint"`
	Lane      lane   `cbor:"3,keyasint"`
	Addr      string `cbor:"4,keyasint"` // where the sender listens, for a receiver whose member list is behind
	Sure      bool   `cbor:"5,keyasint"`
	Commit    uint64 `cbor:"6,keyasint"`
	Release   string `cbor:"7,keyasint"`
	Applied   uint64 `cbor:"8,keyasint"`
	DiskStuck bool   `cbor:"9,keyasint,omitempty"`
	Halted    string `cbor:"900,keyasint,omitempty"`
	Checked   uint64 `cbor:"901,keyasint,omitempty"`
	// Imported is for the bridge, which also reads Protocol, Cluster and Commit. So those keep their keys and meanings.
	Imported string `cbor:"1000,keyasint,omitempty"`
}

// conn carries length-prefixed frames from the dialling end to the accepting end.
type conn struct {
	tls  *tls.Conn
	r    *bufio.Reader
	w    *bufio.Writer
	peer NodeID
	said hello // by the peer

	ctx   context.Context // ends with the connection
	close context.CancelFunc
}

// greet authenticates the peer and exchanges hellos.
func (t *transport) greet(secure *tls.Conn, purpose lane) (_ *conn, err error) {
	c := &conn{tls: secure, r: bufio.NewReaderSize(secure, 32<<10), w: bufio.NewWriterSize(secure, 32<<10)}
	c.ctx, c.close = context.WithCancel(t.ctx)
	context.AfterFunc(c.ctx, func() { _ = secure.NetConn().Close() })
	timeout := time.AfterFunc(patience, c.close)
	defer func() {
		timeout.Stop()
		if err != nil {
			c.close()
		}
	}()
	if err := secure.HandshakeContext(c.ctx); err != nil {
		return nil, err
	}
	if c.peer, err = t.cfg.Identify(secure.ConnectionState()); err != nil {
		return nil, err
	}
	frame, err := cbor.Marshal(t.standing(purpose))
	if err != nil {
		return nil, err
	}
	c.write(frame)
	if err := c.w.Flush(); err != nil {
		return nil, err
	}
	if frame, err = c.read(nil); err != nil {
		return nil, err
	}
	switch err := cbor.Unmarshal(frame, &c.said); {
	case err != nil:
		return nil, err
	case c.said.Protocol != t.cfg.protocol():
		t.cfg.noteSuccessor(&c.said)
		return nil, fmt.Errorf("replica %d speaks protocol %d, not %d", c.peer, c.said.Protocol, t.cfg.protocol())
	case c.said.Cluster != t.cfg.Cluster:
		return nil, fmt.Errorf("replica %d belongs to cluster %q, not %q", c.peer, c.said.Cluster, t.cfg.Cluster)
	}
	return c, nil
}

func (t *transport) dial(to NodeID, purpose lane) (*conn, error) {
	addr := t.address(to)
	plain, err := connect(t.ctx, (&net.Dialer{Control: reachable.FromAfar}).DialContext, addr)
	if err != nil {
		return nil, err
	}
	if purpose != snapshotLane {
		raw, _ := plain.(*net.TCPConn).SyscallConn() // fails only for a nil connection
		plain = &spillConn{Conn: plain, raw: raw}
	}
	c, err := t.greet(tls.Client(plain, t.cfg.ClientTLS), purpose)
	if err != nil {
		return nil, err
	}
	if c.peer != to {
		c.close()
		return nil, fmt.Errorf("%s is replica %d, not %d", addr, c.peer, to)
	}
	if purpose != linksLane {
		t.spawn(func() {
			c.watchKeepalive()
			if purpose == beatLane {
				t.checkOn(to)
			}
		})
	}
	return c, nil
}

// checkOn finds out whether a connection ended because its peer did. A proxy in between hangs up where a machine would refuse.
func (t *transport) checkOn(peer NodeID) {
	c, err := t.dial(peer, sideLane)
	if err == nil {
		c.close()
		return
	}
	refusals := []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF}
	if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		return
	}
	if t.do(func(time.Time) { t.core.Down(peer) }) == nil && t.cfg.OnDown != nil {
		t.cfg.OnDown(peer)
	}
}

func (c *conn) sendKeepalive() {
	for pause.For(c.ctx, keepaliveGap) == nil {
		if _, err := c.tls.Write([]byte{0}); err != nil {
			return // the reader finds out too, after it has drained what arrived
		}
	}
}

func (c *conn) watchKeepalive() {
	defer c.close()
	for c.tls.SetReadDeadline(time.Now().Add(patience)) == nil {
		if _, err := c.r.ReadByte(); err != nil {
			return
		}
	}
}

// write buffers a frame. The next Flush reports any error.
func (c *conn) write(frame []byte) {
	_, _ = c.w.Write(binary.AppendUvarint(c.w.AvailableBuffer(), uint64(len(frame))))
	_, _ = c.w.Write(frame)
}

// read returns the next frame, in buffer if it fits.
func (c *conn) read(buffer []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(c.r)
	if err != nil {
		return nil, err
	}
	if size > maxFrame {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, maxFrame)
	}
	frame := slices.Grow(buffer[:0], int(size))[:size]
	_, err = io.ReadFull(c.r, frame)
	return frame, err
}
