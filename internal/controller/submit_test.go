package controller

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// copies counts the commands in a log, and answers none, as if each were still on its way.
type copies struct{ small, large atomic.Int32 }

func (c *copies) Apply(commands [][]byte) {
	for _, command := range commands {
		if len(command) > 1<<20 {
			c.large.Add(1)
		} else {
			c.small.Add(1)
		}
	}
}
func (*copies) Snapshot() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (*copies) Restore(io.Reader) error         { return nil }

// unvisited is a listener that nobody calls. A real one would hold up a virtual clock.
type unvisited struct {
	context.Context
	close context.CancelFunc
}

func (l unvisited) Accept() (net.Conn, error) { <-l.Done(); return nil, net.ErrClosed }
func (l unvisited) Close() error              { l.close(); return nil }
func (unvisited) Addr() net.Addr              { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

func TestALargeCommandIsNotSentAgainAsSoonAsASmallOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, submitLargeThenSmall)
}

func submitLargeThenSmall(t *testing.T) {
	dir, logged := t.TempDir(), new(copies)
	var listener unvisited
	listener.Context, listener.close = context.WithCancel(t.Context())
	c := &controller{Config: Config{Now: time.Now, Wall: time.Now}, log: apitest.Must(consensus.Open(consensus.Config{
		ID: 1, Cluster: "test", Dir: dir + "/log", MembersFile: dir + "/members", AppliedFile: dir + "/applied", Listener: listener, Machine: logged,
		Members: []consensus.Member{{ID: 1, Addr: listener.Addr().String(), Voter: true}}, ServerTLS: &tls.Config{}, ClientTLS: &tls.Config{},
	}))}
	defer c.log.Close()
	c.replica = replica.New(time.Now(), replica.Config{Salt: 1})
	genesis, start := apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}, apply.Command{Rollout: &rollout.Command{Start: 1}}
	apitest.Must(c.replica.Apply(time.Now(), [][]byte{genesis.Encode(), start.Encode()}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var submitting sync.WaitGroup
	defer submitting.Wait()
	defer cancel()
	submit := func(name string, count *atomic.Int32, times int32) {
		submitting.Go(func() { _, _ = c.Submit(ctx, &apply.Command{CreateTenant: &apply.CreateTenant{Name: name}}) })
		for count.Load() < times {
			apitest.Must(0, ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	submit(strings.Repeat("x", 15<<20), &logged.large, 1)
	submit("x", &logged.small, 2)
	if n := logged.large.Load(); n != 1 {
		t.Errorf("the large command was logged %d times", n)
	}
}
