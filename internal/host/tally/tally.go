// Package tally keeps the bytes that a host's VMs have passed, and when they ran, until the controllers have booked that.
//
// The last reading of each port, the sums since the last batch, and that batch are saved together. So whenever the agent ends,
// the next one counts on from a state in which every byte is in one place. Where it cannot know, it counts nothing and says so.
package tally

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	format = 1
	// saveEvery bounds what a power cut loses.
	saveEvery = 2 * time.Second
	// rest follows each save, so that many VMs that start together cost few.
	rest = 100 * time.Millisecond
)

// Tally is safe for concurrent use.
type Tally struct {
	counter filter.Counter
	file    string
	log     *slog.Logger
	opened  time.Time
	lead    time.Duration // of its clock over the time of day, when it was opened

	watching sync.Mutex // is taken after mu
	watched  runs

	mu sync.Mutex
	saved
	unsaved bool
	// doubts says that the ports' counts so far may have been booked already.
	doubts bool
	// compared says that the controllers have told this agent their time.
	compared bool
}

type saved struct {
	Format int                       `cbor:"1,keyasint"`
	Ports  map[uint64]filter.Reading `cbor:"2,keyasint"`
	Open   map[id.VM]vm.Count        `cbor:"3,keyasint"`
	// Offered is the last batch, with no counts once it is booked. Book is the one that it was made for.
	Offered vm.Batch `cbor:"4,keyasint"`
	Book    vm.Book  `cbor:"5,keyasint"`
	Runs    runs     `cbor:"6,keyasint"`
	// WholeSince is when, on the host's clock, it last may have lost the counts of VMs that it cannot name.
	WholeSince int64 `cbor:"7,keyasint,omitempty"`
	// InUse says that this was not its agent's last save.
	InUse bool      `cbor:"8,keyasint,omitempty"`
	Clock clockMark `cbor:"9,keyasint,omitzero"`
}

// Open goes on from a file, if there is one. It must come before any VM is plugged in.
func Open(counter filter.Counter, file string, log *slog.Logger) *Tally {
	t := &Tally{counter: counter, file: file, log: log, opened: time.Now()}
	content, err := os.ReadFile(file)
	if err != nil || wire.Unmarshal(content, &t.saved) != nil || t.Format != format || t.Open == nil {
		t.startAgain()
	}
	t.resumeClock()
	// With no port left, nothing shows whether the file is the newest, or which ports came after it.
	if t.read() == nil && t.InUse && len(t.Ports) == 0 {
		t.WholeSince = t.now()
	}
	t.InUse, t.unsaved = true, true
	return t
}

func (t *Tally) startAgain() {
	t.saved = saved{Format: format, Open: map[id.VM]vm.Count{}, Offered: vm.Batch{ID: vm.BatchID{Tally: rand.Uint64()}}}
	t.WholeSince, t.doubts, t.unsaved = t.now(), true, true
}

// Keep saves the counts at once, now and then, and a last time when ctx ends. Until there is a file, the next agent would doubt every count.
// It also saves when a port begins or ends. The next agent misses only a port that is in the file, and the filter holds an ended one until then.
func (t *Tally) Keep(ctx context.Context) {
	for ctx.Err() == nil {
		t.readAndSave()
		_ = pause.For(ctx, rest)
		select {
		case <-ctx.Done():
		case <-t.counter.PortsChanged():
		case <-time.After(saveEvery - rest):
		}
	}
	t.mu.Lock()
	t.InUse, t.unsaved = false, true
	t.mu.Unlock()
	t.readAndSave()
}

func (t *Tally) readAndSave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := t.read()
	if err == nil {
		err = t.save()
	}
	if err != nil {
		t.log.Warn("cannot save the counts of VMs' bytes", "err", err)
	}
}

// Collect returns the batch that follows the one that is booked.
func (t *Tally) Collect(c vm.Collect) (vm.Batch, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.compareClock(c.Now)
	switch last := t.Offered.ID; {
	case c.Booked.Tally == last.Tally && c.Booked.Number > last.Number: // The file was an old copy.
		t.startAgain()
	case c.Booked == last:
		t.Offered.Counts = nil
	case c.Book != t.Book: // The other book may have the batch.
		for _, count := range t.Offered.Counts {
			t.add(count.Tenant, count.VM, vm.Traffic{}, true)
		}
		t.Offered.Counts = nil
	}
	if err := t.read(); err != nil {
		return vm.Batch{}, err
	}
	if len(t.Offered.Counts) == 0 && len(t.Open) > 0 {
		t.cut(c.Book)
	}
	batch := vm.Batch{Counting: t.counting(), Runs: t.recount(c), WholeSince: t.WholeSince + c.Now - t.now()}
	if len(t.Offered.Counts) == 0 {
		return batch, nil
	}
	if err := t.save(); err != nil {
		return vm.Batch{}, err
	}
	batch.ID, batch.Counts = t.Offered.ID, t.Offered.Counts
	return batch, nil
}

// Settled reports whether every byte is booked, and no port can pass more.
func (t *Tally) Settled() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.read() == nil && len(t.counting())+len(t.Offered.Counts) == 0
}

func (t *Tally) counting() []id.VM {
	vms := slices.Collect(maps.Keys(t.Open))
	for _, port := range t.Ports {
		if !port.Last {
			vms = append(vms, port.VM)
		}
	}
	return vms
}

func (t *Tally) cut(book vm.Book) {
	t.Offered.ID.Number++
	t.Book, t.unsaved = book, true
	for v, count := range t.Open {
		if len(t.Offered.Counts) < vm.MaxBatch {
			t.Offered.Counts = append(t.Offered.Counts, count)
			delete(t.Open, v)
		}
	}
}

func (t *Tally) read() error {
	readings, err := t.counter.Readings()
	if err != nil {
		return err
	}
	watched := t.readRuns()
	t.Runs, t.unsaved = watched, t.unsaved || len(t.Runs.Open)+len(watched.Open) > 0 || t.Runs.Looked != watched.Looked
	ports := make(map[uint64]filter.Reading, len(readings))
	for _, r := range readings {
		before, known := t.Ports[r.Port]
		if t.doubts {
			t.add(r.Tenant, r.VM, vm.Traffic{}, r.Traffic != vm.Traffic{})
		} else {
			t.add(r.Tenant, r.VM, r.Traffic.Since(before.Traffic), false)
		}
		t.unsaved = t.unsaved || !known || r.Last != before.Last
		delete(t.Ports, r.Port)
		ports[r.Port] = r
	}
	for _, vanished := range t.Ports {
		t.add(vanished.Tenant, vanished.VM, vm.Traffic{}, !vanished.Last)
	}
	t.Ports, t.doubts = ports, false
	return nil
}

func (t *Tally) add(tenant id.Tenant, v id.VM, more vm.Traffic, incomplete bool) {
	if incomplete || more != (vm.Traffic{}) {
		was := t.Open[v]
		t.Open[v] = vm.Count{Tenant: tenant, VM: v, Traffic: was.Traffic.Plus(more), Incomplete: was.Incomplete || incomplete}
		t.unsaved = true
	}
}

func (t *Tally) save() error {
	if !t.unsaved {
		return nil
	}
	t.markClock()
	dir := filepath.Dir(t.file)
	err := renameio.WriteFile(t.file, wire.Marshal(t.saved), 0o600, renameio.WithTempDir(dir))
	if err == nil {
		err = fsync.Dir(dir)
	}
	if t.unsaved = err != nil; err != nil {
		return err
	}
	for _, r := range t.Ports {
		if r.Last {
			t.counter.Saved(r.Port)
		}
	}
	return nil
}
