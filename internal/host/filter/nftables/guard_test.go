package nftables

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// withPorts makes a namespace that has so many attached ports, and no filter.
func withPorts(t testing.TB, ports id.VM) *namespace.Net {
	home, err := namespace.New()
	must(t, err)
	guests, err := namespace.New()
	must(t, err)
	t.Cleanup(func() { home.Close(); guests.Close() })
	must(t, home.Do(func() error {
		for vm := range ports {
			must(t, namespace.Link(namespace.End{Name: PortName(vm)}, namespace.End{Name: fmt.Sprint("far", uint64(vm))}, guests, packet.MTU))
			must(t, Attach(vm, filtertest.Pool.Addr+policy.Addr(vm)))
		}
		return nil
	}))
	return home
}

// warnings counts what a guard logs. While gate is locked, a guard that logs waits.
type warnings struct {
	slog.Handler
	count atomic.Int64
	gate  sync.RWMutex
}

func (*warnings) Enabled(context.Context, slog.Level) bool { return true }

func (w *warnings) Handle(context.Context, slog.Record) error {
	w.count.Add(1)
	w.gate.RLock()
	defer w.gate.RUnlock()
	return nil
}

// guardAmidNews guards a namespace in which a device that is not ours changes every millisecond.
func guardAmidNews(t *testing.T, home *namespace.Net, every time.Duration) *warnings {
	logged := &warnings{Handler: slog.DiscardHandler}
	must(t, home.Do(func() error {
		g, err := startGuard(slog.New(logged), every)
		if err == nil {
			t.Cleanup(func() { g.Close() })
		}
		return err
	}))
	var noise sync.WaitGroup
	t.Cleanup(noise.Wait)
	noise.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ {
			if err := home.Do(func() error { return writeSetting("ipv4/conf/lo/rp_filter", i%2) }); err != nil {
				t.Error(err)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	return logged
}

func TestSteadyNewsDoesNotPutOffTheSweep(t *testing.T) {
	t.Parallel()
	home := withPorts(t, 2)
	logged := guardAmidNews(t, home, 100*time.Millisecond)
	must(t, home.Do(func() error {
		const resets = 3
		for range resets {
			must(t, writeSetting("ipv4/conf/"+PortName(0)+"/src_valid_mark", 0)) // which makes no news
			if !eventually(func() bool { return isIsolated(PortName(0)) }) {
				t.Fatal("no sweep came")
			}
		}
		if n := logged.count.Load(); n != resets {
			t.Errorf("%d resets of one port gave %d warnings", resets, n)
		}
		return nil
	}))
}

func TestLostNewsIsMadeUpForAmidSteadyNews(t *testing.T) {
	t.Parallel()
	home := withPorts(t, 3)
	logged := guardAmidNews(t, home, time.Hour)
	reset := func(vm id.VM) { must(t, writeSetting("ipv4/conf/"+PortName(vm)+"/rp_filter", 0)) }
	must(t, home.Do(func() error {
		func() {
			logged.gate.Lock()
			defer logged.gate.Unlock()
			if reset(0); !eventually(func() bool { return logged.count.Load() == 1 }) {
				t.Fatal("the guard did not notice")
			}
			// The guard is held up, so this overflows its socket, and the reset is not heard of.
			for i := range 20_000 {
				must(t, writeSetting("ipv4/conf/lo/rp_filter", i%2))
			}
			reset(1)
		}()
		for vm := range id.VM(3) {
			if vm == 2 {
				reset(vm) // The news flows again.
			}
			if !eventually(func() bool { return isIsolated(PortName(vm)) }) {
				t.Errorf("%s stays open", PortName(vm))
			}
		}
		return nil
	}))
}

// BenchmarkReadSetting reads one setting while so many other namespaces have had theirs read.
func BenchmarkReadSetting(b *testing.B) {
	read := func() error { _, err := readSetting("ipv4/conf/lo/rp_filter"); return err }
	var all []*namespace.Net
	for _, others := range []int{0, 80, 320} {
		for len(all) <= others {
			all = append(all, withPorts(b, 0))
			must(b, all[len(all)-1].Do(read))
		}
		b.Run(fmt.Sprint("others=", others), func(b *testing.B) {
			must(b, all[0].Do(func() error {
				for b.Loop() {
					must(b, read())
				}
				return nil
			}))
		})
	}
}
