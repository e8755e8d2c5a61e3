package consensus

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// narrowConn stops reading after a megabyte, until it is widened.
type narrowConn struct {
	net.Conn
	read    int
	widened <-chan struct{}
}

func (c *narrowConn) Read(p []byte) (int, error) {
	const room = 1 << 20
	n, err := c.Conn.Read(p)
	c.read += n
	if c.read >= room && c.read-n < room {
		<-c.widened
	}
	return n, err
}

// Two of three voters elect no one after a start, so only these heartbeats can raise a term.
func TestHeartbeatsWaitForNoEntry(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.replicas[2].wrap = func(conn net.Conn) net.Conn { return &narrowConn{Conn: conn, widened: t.Context().Done()} }
	from, to := c.start(1, 2).replicas[1].transport, c.replicas[2]
	beat := func(term uint64) {
		c.await("a heartbeat arrives", func() bool {
			from.add(core.Message{To: 2, Raft: &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(term)}})
			from.flush(2)
			return to.Status().Term == term
		})
	}
	beat(10)
	from.add(core.Message{To: 2, Commands: [][]byte{make([]byte, 2<<20)}})
	beat(20)
}

// keptConn notes that the transport has asked its listener never to close it.
type keptConn struct {
	net.Conn
	kept *atomic.Int32
}

func (c keptConn) Keep() { c.kept.Add(1) }

func TestOnlyAProvenReplicasConnectionIsKeptFromEviction(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var kept atomic.Int32
	c.replicas[2].wrap = func(conn net.Conn) net.Conn { return keptConn{conn, &kept} }
	stranger := ok(net.Dial("tcp", c.start(2).members[1].Addr))(t)
	defer stranger.Close()
	ok(stranger.Write([]byte("no handshake")))(t)
	_, _ = io.ReadAll(stranger) // until it is hung up on
	if kept.Load() != 0 {
		t.Fatal("a stranger's connection was kept")
	}
	c.start(1).replicas[1].RollCall(c.ctx())
	c.await("a replica's connection is kept", func() bool { return kept.Load() > 0 })
}
