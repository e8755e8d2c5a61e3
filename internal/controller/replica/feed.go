package replica

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// historyBytes bounds one tenant's history, however recent.
const historyBytes = 8 << 20

// history is recent changes, encoded once for all the hosts that need them.
type history struct {
	// Every change after base is here.
	base     id.Version
	versions []id.Version
	starts   []int // where each version's bytes begin
	bytes    []byte
}

func (h *history) add(v id.Version, b []byte) {
	if len(h.bytes) > historyBytes {
		h.forget(h.versions[len(h.versions)/2])
	}
	h.versions, h.starts, h.bytes = append(h.versions, v), append(h.starts, len(h.bytes)), append(h.bytes, b...)
}

func (h *history) after(v id.Version) int {
	return sort.Search(len(h.versions), func(i int) bool { return h.versions[i] > v })
}

// since returns the changes after v, which must be at least base. Nothing ever overwrites them.
func (h *history) since(v id.Version) []byte {
	if n := len(h.versions); n == 0 || h.versions[n-1] <= v {
		return nil
	}
	return slices.Clip(h.bytes[h.starts[h.after(v)]:])
}

func (h *history) forget(upTo id.Version) {
	n := h.after(upTo)
	if n == 0 {
		return
	}
	kept := h.since(upTo)
	cut := len(h.bytes) - len(kept)
	*h = history{h.versions[n-1], slices.Clone(h.versions[n:]), slices.Clone(h.starts[n:]), slices.Clone(kept)}
	for i := range h.starts {
		h.starts[i] -= cut
	}
}

// tenantFeed is what a tenant's hosts are sent.
type tenantFeed struct {
	touched id.Version // the last change or move of the floor
	floor   id.Version
	tenant  id.Tenant
	history

	mu     sync.Mutex // for cached, which readers of the feed fill
	cached snapshot
}

// snapshot is a tenant's window as of a version.
type snapshot struct {
	version id.Version
	bytes   []byte
}

// snapshot returns one that the history continues. Hosts share it until it has fallen well behind.
func (f *tenantFeed) snapshot(l *rollout.Ledger) snapshot {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c := f.cached; c.bytes == nil || c.version < f.base || len(f.since(c.version)) > len(c.bytes)/32 {
		f.cached = snapshot{l.Version(), l.Table(f.tenant).Encode()}
	}
	return f.cached
}

// feed turns the ledger's events into bytes for hosts.
type feed struct {
	tenants   map[id.Tenant]*tenantFeed
	directory history
	// reassignedAt is, by slot, the last version that changed a host's VMs.
	reassignedAt []id.Version

	trimmedAt  time.Time
	nextTrimTo id.Version // the version at trimmedAt
	untrimmed  []*tenantFeed
	trimTo     id.Version
}

func newFeed(now time.Time, l *rollout.Ledger) *feed {
	v := l.Version()
	f := &feed{tenants: map[id.Tenant]*tenantFeed{}, directory: history{base: v}, trimmedAt: now}
	for _, t := range l.Tenants() {
		f.tenants[t] = &tenantFeed{tenant: t, touched: v, floor: l.Floor(t), history: history{base: v}}
	}
	return f
}

// record takes in the ledger's latest command.
func (f *feed) record(l *rollout.Ledger, reassigned []id.Host) {
	v, events := l.Version(), l.Events()
	for _, e := range events.Edits {
		t := f.tenants[e.Tenant]
		if t == nil {
			t = &tenantFeed{tenant: e.Tenant, history: history{base: v - 1}}
			f.tenants[e.Tenant] = t
		}
		if t.touched, t.floor = v, e.Floor; e.Ops != nil {
			t.add(v, e.Ops)
		}
		if e.Gone {
			delete(f.tenants, e.Tenant)
		}
	}
	for _, h := range events.Hosts {
		f.directory.add(v, appendEntry(nil, h, l.Host(h)))
	}
	for _, host := range reassigned {
		if h := l.Host(host); h != nil {
			f.reassignedAt = grown(f.reassignedAt, h.Slot())
			f.reassignedAt[h.Slot()] = v
		}
	}
}

func (f *feed) reassignedSince(h *rollout.Host, v id.Version) bool {
	return int(h.Slot()) < len(f.reassignedAt) && f.reassignedAt[h.Slot()] > v
}

// appendEntry describes a host, which is nil if it was removed.
func appendEntry(b []byte, host id.Host, h *rollout.Host) []byte {
	e := wire.Entry{Route: policy.Route{Host: host}}
	if h != nil {
		if e.Tunnel = h.Tunnel; h.Live() != nil {
			e.Session = h.Live().ID
		}
	}
	return wire.AppendEntry(b, e)
}

// trimAtOnce is how many tenants one call trims, since commands and updates wait meanwhile.
const trimAtOnce = 64

// trim forgets, a few tenants at a time, the changes that were there when it last began.
func (f *feed) trim(now time.Time, current id.Version, age time.Duration) {
	if len(f.untrimmed) == 0 && now.Sub(f.trimmedAt) >= age {
		f.trimmedAt, f.trimTo, f.nextTrimTo = now, f.nextTrimTo, current
		f.directory.forget(f.trimTo)
		f.untrimmed = slices.AppendSeq(make([]*tenantFeed, 0, len(f.tenants)), maps.Values(f.tenants))
	}
	n := min(len(f.untrimmed), trimAtOnce)
	for _, t := range f.untrimmed[:n] {
		t.forget(f.trimTo)
		t.cached = snapshot{}
	}
	f.untrimmed = f.untrimmed[n:]
}
