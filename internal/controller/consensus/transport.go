package consensus

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const redialAfter = 50 * time.Millisecond

// transport moves messages between replicas. Each replica dials the others for what it sends.
type transport struct {
	*Node

	peersMu sync.Mutex // taken after Node.mu
	addrs   map[NodeID]string
	peers   map[NodeID]*peer

	toSelf queue[[]byte]

	spawnMu sync.Mutex
	sealed  bool
}

// peer holds what waits to go to one replica.
type peer struct {
	raft      sendQueue[core.Message]
	beats     sendQueue[core.Message] // on a connection of their own, where they wait for no entry
	side      sendQueue[[]byte]
	snapshots queue[core.Message]
}

func newTransport(n *Node) *transport {
	return &transport{Node: n, addrs: map[NodeID]string{n.cfg.ID: ""}, peers: map[NodeID]*peer{}}
}

// spawn starts a worker that Close waits for, unless Close is waiting already.
func (t *transport) spawn(work func()) {
	t.spawnMu.Lock()
	defer t.spawnMu.Unlock()
	if !t.sealed {
		t.workers.Go(work)
	}
}

func (t *transport) seal() {
	t.spawnMu.Lock()
	defer t.spawnMu.Unlock()
	t.sealed = true
}

// setMembers learns addresses. Old ones are kept, so that a removed replica can be told.
func (t *transport) setMembers(members []Member) {
	t.peersMu.Lock()
	defer t.peersMu.Unlock()
	for _, member := range members {
		t.addrs[member.ID] = member.Addr
	}
}

func (t *transport) address(id NodeID) string {
	t.peersMu.Lock()
	defer t.peersMu.Unlock()
	return t.addrs[id]
}

// peer returns the lines to another replica. It is nil for a stranger.
func (t *transport) peer(id NodeID) *peer {
	t.peersMu.Lock()
	defer t.peersMu.Unlock()
	if _, known := t.addrs[id]; t.peers[id] != nil || !known {
		return t.peers[id]
	}
	encode := func(b []byte, m core.Message) []byte { return m.Append(b) }
	p := &peer{
		raft:  sendQueue[core.Message]{transport: t, to: id, purpose: raftLane, encode: encode},
		beats: sendQueue[core.Message]{transport: t, to: id, purpose: beatLane, encode: encode},
		side:  sendQueue[[]byte]{transport: t, to: id, purpose: sideLane, encode: func(b, payload []byte) []byte { return append(b, payload...) }},
	}
	t.peers[id] = p
	t.spawn(func() { t.sendSnapshots(id, p) })
	return p
}

// add queues a message, to be sent by the next flush.
func (t *transport) add(m core.Message) {
	p := t.peer(m.To)
	if p == nil {
		return
	}
	if _, ok := m.Snapshot(); ok {
		p.snapshots.push(m)
		return
	}
	if m.IsBeat() {
		p.beats.add(m, 0)
		return
	}
	size := 0
	for _, command := range m.Commands {
		size += len(command)
	}
	for _, entry := range m.Raft.GetEntries() {
		size += len(entry.GetData())
	}
	p.raft.add(m, size)
}

func (t *transport) flush(to NodeID) {
	if p := t.peer(to); p != nil {
		p.raft.flush()
		p.beats.flush()
	}
}

func (t *transport) sendSide(to NodeID, payload []byte) {
	if to == t.cfg.ID {
		t.toSelf.offer(itemWeight+len(payload), maxQueued, payload)
	} else if p := t.peer(to); p != nil {
		p.side.add(payload, len(payload))
		p.side.flush()
	}
}

func (t *transport) loopBack() {
	for payloads := range t.toSelf.batches(t.ctx) {
		for _, payload := range payloads {
			t.deliver(t.cfg.ID, payload)
		}
	}
}

func (t *transport) deliver(from NodeID, payload []byte) {
	if slices.Contains(t.cfg.Gone, from) { // two followers exchange nothing else
		t.post(func(time.Time) { t.core.Heard(from) })
	}
	if t.cfg.OnMessage != nil {
		t.cfg.OnMessage(from, payload)
	}
}

func (t *transport) sendSnapshots(to NodeID, p *peer) {
	for requests := range p.snapshots.batches(t.ctx) {
		err := t.sendSnapshot(requests[len(requests)-1])
		if errors.Is(err, errCorrupt) && !errors.Is(err, fs.ErrNotExist) { // a newer one may have replaced it
			t.fail(err)
		} else if err != nil && t.Err() == nil {
			t.cfg.Log.Warn("cannot send a snapshot", "replica", to, "error", err)
			_ = pause.For(t.ctx, keepaliveGap)
		}
		t.post(func(time.Time) { t.core.SnapshotSent(to, err == nil) })
	}
}

// sendSnapshot sends the message, the snapshot's size and its content, and waits for the receiver to hang up.
// If the receiver did so without storing it, Raft finds out and sends another.
func (t *transport) sendSnapshot(m core.Message) error {
	at, _ := m.Snapshot()
	return t.snapshots.read(at, func(content *io.SectionReader) error {
		c, err := t.dial(m.To, snapshotLane)
		if err != nil {
			return err
		}
		defer c.close()
		c.write(m.Append(nil))
		_, _ = c.w.Write(binary.AppendVarint(nil, content.Size())) // Flush reports any error
		if _, err := io.Copy(c.w, content); err != nil {
			return err
		}
		if err := c.w.Flush(); err != nil {
			return err
		}
		<-c.ctx.Done()
		return nil
	})
}

func (t *transport) accept() {
	closed := make(chan struct{})
	context.AfterFunc(t.ctx, func() { _ = t.cfg.Listener.Close(); close(closed) })
	for t.Err() == nil {
		plain, err := t.cfg.Listener.Accept()
		if err != nil {
			_ = pause.For(t.ctx, redialAfter) // out of file descriptors, or closing
			continue
		}
		t.workers.Go(func() {
			if err := t.serve(tls.Server(plain, t.cfg.ServerTLS)); err != nil {
				t.cfg.Log.Debug("connection from a replica ended", "address", plain.RemoteAddr(), "error", err)
			}
		})
	}
	<-closed
}

func (t *transport) serve(secure *tls.Conn) error {
	c, err := t.greet(secure, raftLane)
	if err != nil {
		return err
	}
	defer c.close()
	// A listener that bounds its connections closes the oldest of an address, and those are the log's own.
	if bounded, ok := secure.NetConn().(interface{ Keep() }); ok {
		bounded.Keep()
	}
	if c.said.Lane == linksLane {
		return t.tellUnreached(c)
	}
	t.spawn(c.sendKeepalive)
	t.peersMu.Lock()
	if t.addrs[c.peer] == "" {
		t.addrs[c.peer] = c.said.Addr
	}
	t.peersMu.Unlock()

	var frame []byte
	for {
		if frame, err = c.read(frame); err != nil {
			return err
		}
		if c.said.Lane == sideLane {
			t.deliver(c.peer, frame)
			frame = nil
			continue
		}
		m, err := core.DecodeMessage(c.peer, t.cfg.ID, frame)
		if err != nil {
			return err
		}
		traceMessage("receive", c.peer, &m)
		at, isSnapshot := m.Snapshot()
		if isSnapshot {
			if err := t.receiveSnapshot(c, at); err != nil {
				return err
			}
		}
		if err := t.do(func(now time.Time) { t.core.Receive(now, m) }); err != nil || isSnapshot {
			return err
		}
	}
}

func (t *transport) receiveSnapshot(c *conn, at core.Position) error {
	size, err := binary.ReadVarint(c.r)
	if err != nil {
		return err
	}
	err = t.snapshots.save(at, func(w io.Writer) error {
		_, err := io.CopyN(w, c.r, size)
		return err
	})
	if _, onDisk := errors.AsType[*fs.PathError](err); onDisk {
		t.diskFailed(err)
	}
	return err
}
