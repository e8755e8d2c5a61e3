package driver

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// limitHold is how long a VM counts as at its limit after its last refused flow.
// Each change of status is a command in the log, so a tenant must not be able to make one flap.
const limitHold = time.Minute

// Metered adds to a driver what the filter knows of its VMs: it serves calls for their drops,
// and lists a VM with the sign vm.AtFlowLimit while flows are being refused for it.
// It is a Limiter. It also refuses a call that is meant for another VM of the same id.
//
// The filter's counters outlast the agent and do not say when they grew, so that is left in dir for the next agent.
func Metered(d Driver, meter filter.Meter, dir string, log *slog.Logger) Driver {
	m := &metered{Driver: d, meter: meter, file: filepath.Join(dir, "refusals.json"), log: log}
	if saved, err := os.ReadFile(m.file); err != nil || json.Unmarshal(saved, &m.refused) != nil {
		m.refused = nil
	}
	if disks, ok := d.(Disks); ok {
		return struct {
			Driver
			Limiter
			Disks
		}{m, m, disks}
	}
	return m
}

type metered struct {
	Driver
	meter filter.Meter
	file  string
	log   *slog.Logger

	mu      sync.Mutex
	refused map[id.VM]refusals // of the running VMs that have had any; nil if there is no earlier reading
}

type refusals struct {
	Count uint64    `json:"count"`
	Grew  time.Time `json:"grew"`
}

func (r refusals) lately() bool { return time.Since(r.Grew).Abs() < limitHold }

func (m *metered) List() []vm.Status {
	list := m.Driver.List()
	m.mu.Lock()
	defer m.mu.Unlock()
	refused := map[id.VM]refusals{}
	for i, s := range list {
		if s.Phase != vm.Running {
			continue
		}
		r := m.refused[s.ID]
		// Counters that cannot be read are being repaired, and the last reading stands.
		if drops, err := m.meter.Drops(s.ID); err == nil {
			count := drops.From[packet.FlowLimit] + drops.To[packet.FlowLimit]
			if count > r.Count && m.refused != nil {
				if time.Since(r.Grew) >= limitHold {
					m.log.Warn("a VM is at its limit of connections", "vm", s.ID)
				}
				r.Grew = time.Now()
			}
			r.Count = count
		}
		if r.Count == 0 {
			continue
		}
		refused[s.ID] = r
		if r.lately() {
			list[i].Mark(vm.AtFlowLimit)
		}
	}
	if !maps.Equal(refused, m.refused) {
		// Without it the next agent only ends a mark early, so it is neither synced nor checked.
		saved, _ := json.Marshal(refused)
		_ = os.WriteFile(m.file, saved, 0o600)
	}
	m.refused = refused
	return list
}

// Find goes by the counters that List last read.
func (m *metered) Find(v id.VM) (vm.Status, bool) {
	s, found := m.Driver.Find(v)
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.Phase == vm.Running && m.refused[v].lately() {
		s.Mark(vm.AtFlowLimit)
	}
	return s, found
}

func (m *metered) Limit(specs []vm.Spec) {
	for i := range specs {
		// A filter that fails here is being repaired, and the next call tries again.
		_ = m.meter.Limit(specs[i].ID, specs[i].Limits.Bandwidth)
	}
}

func (m *metered) Call(ctx context.Context, call vm.Call) (vm.Answer, error) {
	list := m.Driver.List()
	if slices.ContainsFunc(list, func(s vm.Status) bool { return s.ID == call.VM && !s.Instance.Fits(call.Instance) }) {
		return vm.Answer{}, vm.ErrNotRunning
	}
	if !call.Counters {
		return m.Driver.Call(ctx, call)
	}
	if !slices.ContainsFunc(list, func(s vm.Status) bool { return s.ID == call.VM && s.Phase == vm.Running }) {
		return vm.Answer{}, vm.ErrNotRunning
	}
	drops, err := m.meter.Drops(call.VM)
	queries, queriesErr := m.meter.Refusals(call.VM, flow.QueryLane)
	return vm.Answer{Counters: &drops, RefusedQueries: queries.List}, errors.Join(err, queriesErr)
}
