package consensus

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// countedConn counts the reads that brought something, each of which is a wake-up.
type countedConn struct {
	net.Conn
	reads *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	c.reads.Add(1)
	return c.Conn.Read(p)
}

// BenchmarkSpread spreads commands and reads evenly over the members, for one second an iteration: run it with
// -benchtime 5x. The members share this process, whose CPU time is reported, and one disk.
func BenchmarkSpread(b *testing.B) {
	for _, size := range []struct{ members, voters int }{{3, 3}, {5, 5}, {9, 3}} {
		for _, load := range []struct{ commands, reads int }{{2000, 0}, {20000, 0}, {2000, 25000}} {
			b.Run(fmt.Sprintf("members=%d/voters=%d/commands=%d/reads=%d", size.members, size.voters, load.commands, load.reads), func(b *testing.B) {
				spread(b, size.members, size.voters, load.commands, load.reads)
			})
		}
	}
}

func spread(b *testing.B, members, voters, commands, reads int) {
	c, start := newCluster(b, NodeID(members)), time.Now()
	ids, arrivals := make([]NodeID, members), make([]atomic.Int64, members+1)
	for i := range ids {
		ids[i], c.members[i].Voter = c.members[i].ID, i < voters
	}
	applied := &stopwatch{start: start}
	for id, r := range c.replicas {
		r.cfg.Machine, r.cfg.SnapshotEvery, r.cfg.Members = applied, 0, c.members
		r.wrap = func(conn net.Conn) net.Conn { return countedConn{conn, &arrivals[id]} }
	}
	leader := c.start(ids...).settle(ids...)
	var reading sync.WaitGroup
	var read stopwatch
	arrivals[leader].Store(0)
	began, cpu, ctx, sent := time.Now(), cpuTime(b), c.ctx(), 0
	for ms := 0; b.Loop(); {
		for range 1000 {
			time.Sleep(time.Until(began.Add(time.Duration(ms) * time.Millisecond)))
			for ms++; sent < ms*commands/1000; sent++ {
				command := make([]byte, commandSize)
				binary.BigEndian.PutUint64(command, uint64(time.Since(start)))
				check(b, c.replicas[ids[sent%members]].Propose(command))
			}
			for i := range reads / 1000 {
				at, asked := c.replicas[ids[(ms+i)%members]], time.Now()
				reading.Go(func() {
					if err := at.Read(ctx); err != nil {
						b.Error(err)
					}
					read.mu.Lock()
					defer read.mu.Unlock()
					read.took = append(read.took, time.Since(asked))
				})
			}
		}
	}
	reading.Wait()
	took := time.Since(began).Seconds()
	b.ReportMetric((cpuTime(b)-cpu).Seconds()/took, "cores")
	b.ReportMetric(float64(arrivals[leader].Load())/took, "arrivals-at-leader/s")
	c.await("all is applied", func() bool {
		applied.mu.Lock()
		defer applied.mu.Unlock()
		return len(applied.took) == sent*members
	})
	report(b, "apply", applied.took)
	if reads > 0 {
		report(b, "read", read.took)
	}
}
