package tally

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

type ports []filter.Reading

func (p *ports) Readings() ([]filter.Reading, error) { return slices.Clone(*p), nil }
func (*ports) Saved(uint64)                          {}
func (*ports) PortsChanged() <-chan struct{}         { return nil }

func TestWhatCannotBeKnownIsNamedAndNotCounted(t *testing.T) {
	counter, file := &ports{{Port: 7, Tenant: 1, VM: 2}}, filepath.Join(t.TempDir(), "tally")
	open := func() *Tally { return Open(counter, file, slog.New(slog.DiscardHandler)) }
	tally, call := open(), vm.Collect{Book: 1}
	pass := func(bytes uint64) { (*counter)[0].Traffic[vm.SentInside] += bytes }
	offers := func(when string, bytes uint64, incomplete bool) vm.BatchID {
		t.Helper()
		got, err := tally.Collect(call)
		if want := []vm.Count{{Tenant: 1, VM: 2, Traffic: vm.Traffic{bytes}, Incomplete: incomplete}}; err != nil || !slices.Equal(got.Counts, want) {
			t.Fatalf("%s it offers %+v, %v; want %+v", when, got, err, want)
		}
		return got.ID
	}
	pass(1)
	offers("at first", 1, false)
	old, _ := os.ReadFile(file)
	pass(2)
	tally = open()
	call.Booked = offers("after a restart", 1, false)
	offers("once that is booked", 2, false)

	pass(4)
	call.Book++
	call.Booked = offers("to another book", 4, true)

	for _, content := range [][]byte{old, old[1:]} {
		if err := os.WriteFile(file, content, 0o600); err != nil {
			t.Fatal(err)
		}
		tally = open()
		call.Booked = offers("with an old or a damaged file", 0, true)
		pass(8)
		call.Booked = offers("afterwards", 8, false)
	}

	*counter = ports{{Port: 8, Tenant: 1, VM: 2}}
	tally = open()
	pass(16)
	offers("after a reboot", 16, true)
}

// onePort is a filter whose only port begins and ends.
type onePort struct {
	mu      sync.Mutex
	port    ports
	changes filter.PortChanges
}

func (p *onePort) PortsChanged() <-chan struct{} { return p.changes }

func (*onePort) Saved(uint64) {}

func (p *onePort) Readings() ([]filter.Reading, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.port.Readings()
}

func TestAPortThatLivesBrieflyIsNotLostInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter, file, log := &onePort{changes: make(filter.PortChanges, 1)}, filepath.Join(t.TempDir(), "tally"), slog.New(slog.DiscardHandler)
		var keeping sync.WaitGroup
		t.Cleanup(keeping.Wait)
		keeping.Go(func() { Open(counter, file, log).Keep(t.Context()) })
		synctest.Wait()
		for _, step := range []struct {
			port filter.Reading
			want vm.Count
		}{
			{filter.Reading{Port: 7, VM: 2}, vm.Count{VM: 2, Incomplete: true}},
			{filter.Reading{Port: 7, VM: 2, Traffic: vm.Traffic{5}, Last: true}, vm.Count{VM: 2, Traffic: vm.Traffic{5}}},
		} {
			counter.mu.Lock()
			counter.port = ports{step.port}
			counter.mu.Unlock()
			counter.changes.Tell()
			time.Sleep(time.Second)

			saved, _ := os.ReadFile(file)
			if err := os.WriteFile(file+".copy", saved, 0o600); err != nil {
				t.Fatal(err)
			}
			got, err := Open(new(ports), file+".copy", log).Collect(vm.Collect{Book: 1})
			if err != nil || !slices.Equal(got.Counts, []vm.Count{step.want}) {
				t.Errorf("a power cut just after %+v leaves %+v, %v; want %+v", step.port, got.Counts, err, step.want)
			}
		}
	})
}

func TestAPowerCutCostsTwoSecondsOfBytesAtMostAndIsMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter, file, log := &onePort{port: ports{{Port: 7, VM: 2}}}, filepath.Join(t.TempDir(), "tally"), slog.New(slog.DiscardHandler)
		var keeping sync.WaitGroup
		t.Cleanup(keeping.Wait)
		keeping.Go(func() { Open(counter, file, log).Keep(t.Context()) })
		for seconds := uint64(1); seconds < 10; seconds++ {
			time.Sleep(time.Second)
			synctest.Wait()
			counter.mu.Lock()
			counter.port[0].Traffic[vm.SentInside] = seconds
			counter.mu.Unlock()

			saved, _ := os.ReadFile(file)
			if err := os.WriteFile(file+".copy", saved, 0o600); err != nil {
				t.Fatal(err)
			}
			got, err := Open(new(ports), file+".copy", log).Collect(vm.Collect{Book: 1})
			if err != nil || len(got.Counts) != 1 || !got.Counts[0].Incomplete || got.Counts[0].Traffic[vm.SentInside]+2 < seconds {
				t.Fatalf("a power cut after %d s at a byte each leaves %+v, %v", seconds, got.Counts, err)
			}
		}
	})
}

// endedPorts is a kernel that has kept the counts of ports whose VMs have ended.
type endedPorts struct {
	ports
	saved []uint64
}

func (p *endedPorts) Saved(port uint64) { p.saved = append(p.saved, port) }

func TestAnEndedPortIsBilledOnceWheneverItsAgentIsKilled(t *testing.T) {
	for kills := range 1 << 4 { // Each bit kills the agent after one of the steps.
		kernel, file := &endedPorts{ports: ports{{Port: 8, VM: 3}, {Port: 7, VM: 2}}}, filepath.Join(t.TempDir(), "tally")
		open := func() *Tally { return Open(kernel, file, slog.New(slog.DiscardHandler)) }
		tally := open()
		tally.readAndSave()
		for i, step := range []func(){
			func() { kernel.ports[1].Traffic, kernel.ports[1].Last = vm.Traffic{5}, true },
			func() { tally.readAndSave() },
			func() { tally.readAndSave() },
			func() {
				if slices.Contains(kernel.saved, 7) {
					kernel.ports = kernel.ports[:1]
				}
			},
		} {
			if step(); kills>>i&1 == 1 {
				tally = open()
			}
		}
		got, err := tally.Collect(vm.Collect{Book: 1})
		if want := []vm.Count{{VM: 2, Traffic: vm.Traffic{5}}}; err != nil || !slices.Equal(got.Counts, want) || len(kernel.ports) != 1 {
			t.Errorf("with kills %04b it offers %+v, %v, and the kernel has %d ports; want %+v and 1", kills, got.Counts, err, len(kernel.ports), want)
		}
	}
}
