package consensus

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// eventually bounds waits that are expected to end; it is no speed goal.
const eventually = 60 * time.Second

// list is a machine that remembers its commands.
type list struct {
	mu       sync.Mutex
	commands []string
	restores int
	gate     sync.RWMutex // held by a test to stall Apply
}

func (l *list) Apply(commands [][]byte) {
	l.gate.RLock()
	defer l.gate.RUnlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, command := range commands {
		l.commands = append(l.commands, string(command))
	}
}

func (l *list) Snapshot() func(io.Writer) error {
	commands := l.all()
	return func(w io.Writer) error { return gob.NewEncoder(w).Encode(commands) }
}

func (l *list) Restore(r io.Reader) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commands = nil
	l.restores++
	return gob.NewDecoder(r).Decode(&l.commands)
}

func (l *list) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.commands)
}

// port holds a loopback address for a whole test, so that no other process takes it while its replica is down.
type port struct {
	net.Listener
	conns chan net.Conn
}

func newPort(t testing.TB) *port {
	p := &port{Listener: ok(net.Listen("tcp", "127.0.0.1:0"))(t), conns: make(chan net.Conn)}
	t.Cleanup(func() { _ = p.Close() })
	go func() {
		for {
			conn, err := p.Accept()
			if err != nil {
				return
			}
			select {
			case p.conns <- conn:
			case <-time.After(20 * time.Millisecond):
				_ = conn.Close()
			}
		}
	}()
	return p
}

// lease is one run's use of a port.
type lease struct {
	*port
	closed chan struct{}
	wrap   func(net.Conn) net.Conn // or nil
}

func (l lease) Close() error { close(l.closed); return nil }

func (l lease) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		if l.wrap != nil {
			conn = l.wrap(conn)
		}
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

type replica struct {
	*Node
	cfg  Config
	port *port
	list *list
	wrap func(net.Conn) net.Conn // each connection that it accepts, unless nil
}

// cluster is a set of replicas on real sockets and disks.
type cluster struct {
	t         testing.TB
	authority *pki.Authority
	replicas  map[NodeID]*replica
	members   []Member
	written   []string // acknowledged commands
	padding   string   // ends each command
}

func ok[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newCluster prepares voters 1 to n, and starts none.
func newCluster(t testing.TB, n NodeID) *cluster {
	c := &cluster{t: t, authority: ok(pki.NewAuthority())(t), replicas: map[NodeID]*replica{}}
	for id := NodeID(1); id <= n; id++ {
		c.prepare(id, true)
	}
	for _, r := range c.replicas {
		r.cfg.Members = c.members
	}
	return c
}

func (c *cluster) prepare(id NodeID, voter bool) Member {
	dir, port := c.t.TempDir(), newPort(c.t)
	member := Member{ID: id, Addr: port.Addr().String(), Voter: voter}
	c.members = append(slices.Clone(c.members), member)
	secure := ok(c.authority.Credentials(pki.Controller{Cluster: 1, ID: uint64(id)}, nil))(c.t).PeerTLS()
	r := &replica{port: port, cfg: Config{
		ID: id, Cluster: "test", Dir: filepath.Join(dir, "data"), MembersFile: filepath.Join(dir, "members.json"),
		AppliedFile: filepath.Join(dir, "applied"), Members: c.members, ServerTLS: secure, ClientTLS: secure, SnapshotEvery: 20,
		Identify: func(state tls.ConnectionState) (NodeID, error) {
			peer, err := pki.PeerController(state)
			return NodeID(peer.ID), err
		},
	}}
	c.replicas[id] = r
	c.t.Cleanup(func() {
		if r.Node != nil {
			r.stop(ErrClosed)
			_ = r.Close()
		}
	})
	return member
}

func (c *cluster) open(id NodeID) (err error) {
	r := c.replicas[id]
	cfg := r.cfg
	r.list = &list{}
	cfg.Listener = lease{r.port, make(chan struct{}), r.wrap}
	if cfg.Machine == nil {
		cfg.Machine = r.list
	}
	r.Node, err = Open(cfg)
	return err
}

func (c *cluster) start(ids ...NodeID) *cluster {
	c.t.Helper()
	for _, id := range ids {
		check(c.t, c.open(id))
	}
	return c
}

// crash stops replicas without a handover.
func (c *cluster) crash(ids ...NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.replicas[id].stop(ErrClosed)
		check(c.t, c.replicas[id].Close())
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(eventually); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// settle waits until the replicas are sure and agree on one of themselves as leader.
func (c *cluster) settle(ids ...NodeID) (leader NodeID) {
	c.t.Helper()
	c.await(fmt.Sprint(ids, " are sure"), func() bool {
		leader = c.replicas[ids[0]].Leader()
		return slices.Contains(ids, leader) && !slices.ContainsFunc(ids, func(id NodeID) bool {
			check(c.t, c.replicas[id].Err())
			status := c.replicas[id].Status()
			return !status.Sure || status.Leader != leader
		})
	})
	return leader
}

func (c *cluster) ctx() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), eventually)
	c.t.Cleanup(cancel)
	return ctx
}

// write commits n new commands through a replica, one by one.
func (c *cluster) write(via NodeID, n int) {
	c.t.Helper()
	r := c.replicas[via]
	for range n {
		command := fmt.Sprint("command ", len(c.written), ".", c.padding)
		var proposed time.Time
		c.await(command+" is applied", func() bool {
			if time.Since(proposed) > time.Second {
				if err := r.Propose([]byte(command)); !errors.Is(err, ErrNoLeader) {
					check(c.t, err)
					proposed = time.Now()
				}
			}
			return slices.Contains(r.list.all(), command)
		})
		c.written = append(c.written, command)
	}
}

// verify checks that a read on each replica finds every acknowledged command.
func (c *cluster) verify(ids ...NodeID) {
	c.t.Helper()
	for _, id := range ids {
		check(c.t, c.replicas[id].Read(c.ctx()))
		held := c.replicas[id].list.all()
		for _, command := range c.written {
			if !slices.Contains(held, command) {
				c.t.Fatalf("replica %d lacks %q; it has %q", id, command, held)
			}
		}
	}
}

// refuseRead checks that a replica answers no read for longer than an election would take.
func (c *cluster) refuseRead(id NodeID) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	if err := c.replicas[id].Read(ctx); !errors.Is(err, context.DeadlineExceeded) {
		c.t.Fatalf("replica %d answered a read without a quorum: %v", id, err)
	}
}

// copyDisk copies a stopped replica's data folder, and returns a function that puts the copy back.
func (c *cluster) copyDisk(id NodeID) (rollBack func()) {
	dir, saved := c.replicas[id].cfg.Dir, filepath.Join(c.t.TempDir(), "copy")
	check(c.t, os.CopyFS(saved, os.DirFS(dir)))
	return func() { check(c.t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(saved)))) }
}

// damage edits the file in a replica's data folder that holds text, given where the text is.
func (c *cluster) damage(id NodeID, pattern, text string, edit func(content []byte, at int) []byte) {
	c.t.Helper()
	for _, path := range ok(filepath.Glob(filepath.Join(c.replicas[id].cfg.Dir, pattern)))(c.t) {
		content := ok(os.ReadFile(path))(c.t)
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			check(c.t, os.WriteFile(path, edit(content, at), 0o600))
			return
		}
	}
	c.t.Fatalf("no file %s holds %q", pattern, text)
}

func others(leader NodeID) (NodeID, NodeID) { return leader%3 + 1, (leader+1)%3 + 1 }
