package replica

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// catchups answers for the tenants that a pull names. It leaves out any that would hold the others up, and the host then pulls that one alone.
// A cold host can use none of its changes before it has all, so it is sent up to a stride of them together.
func (r *Replica) catchups(ledger *rollout.Ledger, h *hostCopy, p *wire.Pull) (list []wire.Catchup) {
	edits := 0
	for _, l := range p.Tenants {
		i, holds := slices.BinarySearch(h.Tenants(), l.Tenant)
		if !holds {
			continue
		}
		t := h.feeds[i].asOf(ledger)
		c := h.feeds[i].catchup(ledger, t, h.Host, l.Head, p.Stride, longBacklog*r.cfg.MaxUpdate)
		if len(p.Tenants) > 1 && (c.Size() > r.smallPull() && (!p.Cold || l.Head == 0) || c.From != 0 && edits > p.Stride) {
			continue
		}
		if c.From != 0 {
			edits += c.Size()
		}
		if c.From != 0 && p.Cold && h.Rack != "" {
			t.cutSegment(&c, r.cfg.MaxUpdate/2)
		}
		list = append(list, c)
	}
	return list
}

// smallPull is the most bytes that an answer carries for one tenant beside others. To leave out less than a packet would only cost a round trip.
func (r *Replica) smallPull() int { return max(r.cfg.MaxUpdate, wire.PartSize) }

// longBacklog is how many full datagrams of edits make it worth the work to see whether a snapshot is smaller.
const longBacklog = 8

// catchup continues from a host's head of the tenant, unless a snapshot is the only way or the shorter one.
func (f *tenantFeed) catchup(l *rollout.Ledger, t *tenantLog, h *rollout.Host, head id.Version, stride, long int) wire.Catchup {
	slot := h.Slot()
	if head == 0 || head < t.base {
		return f.whole(l, h)
	}
	c := t.changesFor(slot, head, l.Version(), stride)
	backlog := c.Size()
	if c.To < l.Version() {
		backlog = t.bytesFor(slot, head, id.Forever)
	}
	if backlog > long {
		if whole := f.whole(l, h); whole.Size() < backlog {
			return whole
		}
	}
	return c
}

// changesFor returns a host's changes after its head and up to the newest version, or as many as fit its stride.
func (t *tenantLog) changesFor(slot int32, head, newest id.Version, stride int) wire.Catchup {
	c := wire.Catchup{Tenant: t.tenant, From: head, Common: t.since(head)}
	c.To = min(newest, policy.Fitting(c.Common, stride))
	first := sort.Search(len(t.locals), func(i int) bool { return t.locals[i].version > head })
	for _, change := range t.locals[first:] {
		if change.version > c.To {
			break
		}
		had := len(c.Local)
		if c.Local = change.Append(c.Local, slot); had > 0 && len(c.Local) > stride {
			c.To = change.version - 1
		}
	}
	if c.Floor = min(t.floor, c.To); c.To < newest {
		c.Common, c.Local = policy.Until(c.Common, c.To), policy.Until(c.Local, c.To)
	}
	return c
}

// segmentBits says how finely a segment's ends are cut: at multiples of a power of two that is an eighth to a sixteenth of the versions that its host lacks.
const segmentBits = 4

// cutSegment moves most of a catchup's common changes into its Segment, if that then has so many bytes.
// Hosts that were cut off together, and return together, are sent the same one, and so can lend it to each other.
func (t *tenantLog) cutSegment(c *wire.Catchup, least int) {
	within := id.Version(1)<<max(bits.Len64(uint64(c.To-c.From))-segmentBits, 0) - 1
	from, to := t.since(max(c.From&^within, t.base)), len(t.since(c.To&^within))
	if moved := len(t.since(c.From)) - to; moved >= least {
		c.Segment, c.Common = slices.Clip(from[:len(from)-to]), c.Common[moved:]
	}
}

// whole is the snapshot that the tenant's hosts share, and the changes since.
func (f *tenantFeed) whole(l *rollout.Ledger, h *rollout.Host) wire.Catchup {
	t := f.asOf(l)
	return f.snapshot(l, t).upToDate(l, t, h)
}

// forReset is whole, but keeps to one snapshot for longer. Each new one must be sent to every returning rack again.
func (f *tenantFeed) forReset(l *rollout.Ledger, h *rollout.Host) wire.Catchup {
	t, s := f.asOf(l), f.copied.Load()
	if !s.continuedBy(l, t) || len(s.Shared) < wire.LeastCopy || len(t.since(s.version)) > len(s.Shared)/8 || s.bloated(t) {
		s = f.snapshot(l, t)
		f.copied.Store(s)
	}
	return s.upToDate(l, t, h)
}

func (s *snapshot) upToDate(l *rollout.Ledger, t *tenantLog, h *rollout.Host) wire.Catchup {
	return wire.Catchup{
		Tenant: t.tenant, To: l.Version(), Floor: t.floor, RenamedAt: l.Naming(t.tenant).RenamedAt,
		Snapshot: s.Shared, Ingress: s.IngressFor(h.ID), Common: t.since(s.version), Local: t.appendLocal(nil, h.Slot(), s.version),
	}
}

// snapshot is a tenant's window as of a version.
type snapshot struct {
	version, floor id.Version
	policy.Image
}

func (s *snapshot) continuedBy(l *rollout.Ledger, t *tenantLog) bool {
	return s != nil && t.base <= s.version && s.version <= l.Version()
}

// bloated reports that much of the snapshot is changes which the floor may have passed since.
func (s *snapshot) bloated(t *tenantLog) bool {
	return t.floor > s.floor && s.Pending > len(s.Shared)/4
}

// snapshot returns one that the changeLog continues. Hosts share it until a new one would be a good deal shorter.
func (f *tenantFeed) snapshot(l *rollout.Ledger, t *tenantLog) *snapshot {
	f.filling.Lock()
	defer f.filling.Unlock()
	c := f.cached.Load()
	if !c.continuedBy(l, t) || len(t.since(c.version)) > len(c.Shared)/32 || c.bloated(t) {
		c = &snapshot{version: l.Version(), floor: t.floor, Image: l.Image(t.tenant)}
		f.cached.Store(c)
	}
	return c
}
