package driver

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// limitHold is how long a VM counts as at its limit after its last refused flow.
// Each change of status is a command in the log, so a tenant must not be able to make one flap.
const limitHold = time.Minute

// Metered adds to a driver what the filter knows of its VMs: it serves calls for their drops,
// and lists a VM with the reason vm.AtFlowLimit while flows are being refused for it.
func Metered(d Driver, meter filter.Meter, log *slog.Logger) Driver {
	type keepsDisks interface {
		SetAside(context.Context, id.VM) error
	}
	m := &metered{Driver: d, meter: meter, log: log}
	if disks, ok := d.(keepsDisks); ok {
		return struct {
			Driver
			keepsDisks
		}{m, disks}
	}
	return m
}

type metered struct {
	Driver
	meter filter.Meter
	log   *slog.Logger

	mu      sync.Mutex
	refused map[id.VM]refusals // of the running VMs that have had any
}

type refusals struct {
	count uint64
	grew  time.Time
}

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
			if count > r.count {
				if time.Since(r.grew) >= limitHold {
					m.log.Warn("a VM is at its limit of connections", "vm", s.ID)
				}
				r.grew = time.Now()
			}
			r.count = count
		}
		if r.count == 0 {
			continue
		}
		if refused[s.ID] = r; time.Since(r.grew) < limitHold {
			list[i].Reason = vm.AtFlowLimit
		}
	}
	m.refused = refused
	return list
}

func (m *metered) Call(ctx context.Context, call vm.Call) (vm.Answer, error) {
	if !call.Counters {
		return m.Driver.Call(ctx, call)
	}
	if !slices.ContainsFunc(m.Driver.List(), func(s vm.Status) bool { return s.ID == call.VM && s.Phase == vm.Running }) {
		return vm.Answer{}, vm.ErrNotRunning
	}
	drops, err := m.meter.Drops(call.VM)
	return vm.Answer{Counters: &drops}, err
}
