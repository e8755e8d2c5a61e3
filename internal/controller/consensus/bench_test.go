package consensus

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

const commandSize = 200

// stopwatch is a machine that times each command from the instant written in it.
type stopwatch struct {
	start        time.Time
	snapshotSize int
	mu           sync.Mutex
	took         []time.Duration
}

func (s *stopwatch) Apply(commands [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, command := range commands {
		s.took = append(s.took, time.Since(s.start)-time.Duration(binary.BigEndian.Uint64(command)))
	}
}

func (s *stopwatch) Snapshot() func(io.Writer) error {
	return func(w io.Writer) error { _, err := w.Write(make([]byte, s.snapshotSize)); return err }
}

func (s *stopwatch) Restore(io.Reader) error { return nil }

func timedCluster(b *testing.B, snapshotSize int) (c *cluster, leader NodeID, start time.Time) {
	c, start = newCluster(b, 3), time.Now()
	for _, r := range c.replicas {
		r.cfg.Machine, r.cfg.SnapshotEvery = &stopwatch{start: start, snapshotSize: snapshotSize}, 0
		if snapshotSize > 0 {
			r.cfg.SnapshotEvery = 4000
		}
	}
	return c, c.start(1, 2, 3).settle(1, 2, 3), start
}

func report(b *testing.B, name string, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	for label, at := range map[string]int{"p50": len(took) / 2, "p99": len(took) * 99 / 100, "max": len(took) - 1} {
		b.ReportMetric(took[at].Seconds()*1000, name+"-"+label+"-ms")
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCommit proposes at a fixed rate for one second an iteration: run it with -benchtime 10x. The three
// replicas share this process, whose CPU time is reported, and one disk.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ rate, snapshotMB int }{{2000, 0}, {20000, 0}, {2000, 32}} {
		b.Run(fmt.Sprintf("rate=%d/snapshotMB=%d", load.rate, load.snapshotMB), func(b *testing.B) {
			c, leader, start := timedCluster(b, load.snapshotMB<<20)
			began, cpu, sent := time.Now(), cpuTime(b), 0
			for b.Loop() {
				for range load.rate {
					time.Sleep(time.Until(began.Add(time.Duration(sent) * time.Second / time.Duration(load.rate))))
					command := make([]byte, commandSize)
					binary.BigEndian.PutUint64(command, uint64(time.Since(start)))
					check(b, c.replicas[leader].Propose(command))
					sent++
				}
			}
			b.ReportMetric((cpuTime(b)-cpu).Seconds()/time.Since(began).Seconds(), "cores")
			follower, _ := others(leader)
			for name, id := range map[string]NodeID{"leader": leader, "follower": follower} {
				watch := c.replicas[id].cfg.Machine.(*stopwatch)
				c.await("all is applied", func() bool {
					watch.mu.Lock()
					defer watch.mu.Unlock()
					return len(watch.took) == sent
				})
				report(b, name, watch.took)
			}
		})
	}
}

func BenchmarkFollowerRead(b *testing.B) {
	c, leader, _ := timedCluster(b, 0)
	follower, _ := others(leader)
	ctx := c.ctx()
	var took []time.Duration
	for b.Loop() {
		began := time.Now()
		check(b, c.replicas[follower].Read(ctx))
		took = append(took, time.Since(began))
	}
	report(b, "read", took)
}

// BenchmarkFailover times the gap from the leader's end to a survivor's next read.
func BenchmarkFailover(b *testing.B) {
	for _, how := range []string{"crash", "close"} {
		b.Run(how, func(b *testing.B) {
			c := newCluster(b, 3).start(1, 2, 3)
			var took []time.Duration
			for b.Loop() {
				c.settle(1, 2, 3)
				time.Sleep(2 * keepaliveGap) // until the leader has heard that all are sure
				leader := c.settle(1, 2, 3)
				survivor, _ := others(leader)
				began := time.Now()
				if how == "crash" {
					c.replicas[leader].stop(ErrClosed)
				} else {
					go c.replicas[leader].Close()
					c.await("it has left office", func() bool { return c.replicas[leader].Leader() != leader })
				}
				check(b, c.replicas[survivor].Read(c.ctx()))
				took = append(took, time.Since(began))
				c.crash(leader)
				c.start(leader)
			}
			report(b, "gap", took)
		})
	}
}

func BenchmarkStoreWrite(b *testing.B) {
	log, _, err := openStore(b.TempDir(), "test")
	check(b, err)
	var took []time.Duration
	cpu := cpuTime(b)
	for b.Loop() {
		index, began := uint64(len(took)+1), time.Now()
		check(b, log.write([]core.Write{{
			Hard:    &pb.HardState{Term: new(uint64(1)), Commit: new(index - 1)},
			Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, 10*commandSize)}},
		}}))
		took = append(took, time.Since(began))
	}
	b.ReportMetric((cpuTime(b)-cpu).Seconds()*1e6/float64(len(took)), "cpu-µs/op")
	report(b, "write", took)
	check(b, log.close())
}
