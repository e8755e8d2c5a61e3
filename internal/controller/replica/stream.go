package replica

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A slow filter prepares a snapshot of over this part of a chunk, which by default is about 500 VMs.
const preparePart = 8

// stream is what a link's agent has been sent.
type stream struct {
	seq  uint64
	sent id.Version
	// reset says that the agent has nothing to continue from. Its tables stay as
	// they are while every snapshot is sent ahead, and one update then swaps all in.
	reset bool
	// whole says that the next update repeats all that is otherwise sent only when it changes.
	whole bool
	// restate says that it repeats the host's standing.
	restate  bool
	prepares bool
	chunk    int

	held  []*tenantFeed
	loads []load
	drops []id.Tenant
	// listedAt is the version at which held, loads and drops last matched the host's tenants.
	listedAt id.Version

	update wire.Update // reused, with its Edits
}

// load is a tenant whose snapshot is on its way.
type load struct {
	*tenantFeed
	snapshot snapshot
	offset   int
	begun    bool
	// preparing says that the agent has the whole snapshot, and is readying its filter.
	preparing bool
}

func (l *load) done() bool { return l.begun && l.offset == len(l.snapshot.bytes) }

func newStream(ledger *rollout.Ledger, f *feed, h *rollout.Host, hello *wire.Hello, chunk int) stream {
	s := stream{sent: hello.Head, whole: true, chunk: chunk, prepares: hello.Prepares, reset: hello.Epoch != ledger.Epoch() || hello.Head > ledger.Version()}
	if s.reset {
		return s
	}
	tenants, _ := h.Tenants()
	for _, t := range slices.Compact(slices.Sorted(slices.Values(hello.Tenants))) {
		if _, has := slices.BinarySearch(tenants, t); has {
			s.held = append(s.held, f.tenants[t])
		} else {
			s.drops = append(s.drops, t)
		}
	}
	return s
}

// relist brings held, loads and drops into line with the tenants that the host must hold.
func (s *stream) relist(f *feed, h *rollout.Host, version id.Version) {
	tenants, changedAt := h.Tenants()
	if s.listedAt != 0 && changedAt <= s.listedAt {
		return
	}
	s.listedAt = version
	listed := make(map[id.Tenant]bool, len(tenants))
	// A tenant that had no facts for a while has a new feed, and is loaded again.
	gone := func(t *tenantFeed) bool {
		_, has := slices.BinarySearch(tenants, t.tenant)
		listed[t.tenant] = has && f.tenants[t.tenant] == t
		return !listed[t.tenant]
	}
	s.held = slices.DeleteFunc(s.held, func(t *tenantFeed) bool {
		if !gone(t) {
			return false
		}
		s.drops = append(s.drops, t.tenant)
		return true
	})
	s.loads = slices.DeleteFunc(s.loads, func(l load) bool { return gone(l.tenantFeed) })
	for _, t := range tenants {
		if !listed[t] {
			s.loads = append(s.loads, load{tenantFeed: f.tenants[t]})
		}
	}
}

// fallenBehind reports whether the history no longer reaches back to the host.
func (s *stream) fallenBehind(f *feed) bool {
	return s.sent < f.directory.base || slices.ContainsFunc(s.held, func(t *tenantFeed) bool { return s.sent < t.base })
}

// policy adds the tenants' part to the update. It returns false if the update only carries pieces ahead of a reset.
func (s *stream) policy(u *wire.Update, ledger *rollout.Ledger, f *feed, h *rollout.Host) bool {
	s.relist(f, h, ledger.Version())
	if !s.reset && s.fallenBehind(f) {
		s.reset, s.whole, s.held, s.listedAt = true, true, nil, 0
		s.relist(f, h, ledger.Version())
	}
	s.sendChunks(u, ledger)
	if s.reset && slices.ContainsFunc(s.loads, func(l load) bool { return !l.done() }) {
		return false
	}
	for _, t := range s.held {
		if t.touched > s.sent {
			u.Edits = wire.AppendEdit(u.Edits, policy.Edit{Tenant: t.tenant, Floor: t.floor, Ops: t.since(s.sent)})
		}
	}
	s.loads = slices.DeleteFunc(s.loads, func(l load) bool {
		if !l.done() || (l.preparing && !s.reset) {
			u.Loading = append(u.Loading, l.tenant)
			return false
		}
		u.Edits = wire.AppendEdit(u.Edits, policy.Edit{Tenant: l.tenant, Floor: l.floor, Ops: l.since(l.snapshot.version)})
		s.held = append(s.held, l.tenantFeed)
		return true
	})
	if s.reset {
		u.Reset = ledger.Epoch()
		for other := range ledger.Hosts() {
			if other.Latest != 0 { // one that has never joined has no route and no session
				u.Directory = appendEntry(u.Directory, other.ID, other)
			}
		}
	} else {
		u.From, u.Drops, u.Directory = s.sent, s.drops, f.directory.since(s.sent)
	}
	u.To, s.reset, s.drops = ledger.Version(), false, nil
	return true
}

// loadChanged reports whether a tenant that is still loading has changed. The host needs
// none of that yet, but the tenant's revocations clear only once it has acknowledged their versions.
func (s *stream) loadChanged() bool {
	return slices.ContainsFunc(s.loads, func(l load) bool { return l.touched > s.sent })
}

func (s *stream) prepared(t id.Tenant) {
	for i := range s.loads {
		s.loads[i].preparing = s.loads[i].preparing && s.loads[i].tenant != t
	}
}

func (s *stream) sendChunks(u *wire.Update, ledger *rollout.Ledger) {
	budget := 4 * s.chunk
	for i := range s.loads {
		l := &s.loads[i]
		if l.begun && l.snapshot.version < l.base {
			l.begun = false // the history has moved on past it
		}
		if l.done() || budget <= 0 {
			continue
		}
		if !l.begun {
			l.snapshot, l.offset, l.begun = l.tenantFeed.snapshot(ledger), 0, true
		}
		rest := l.snapshot.bytes[l.offset:]
		chunk := wire.Chunk{Tenant: l.tenant, Size: len(l.snapshot.bytes), Offset: l.offset, Data: rest[:min(len(rest), s.chunk)]}
		l.offset += len(chunk.Data)
		l.preparing = s.prepares && !s.reset && l.done() && chunk.Size > s.chunk/preparePart
		chunk.Prepare = l.preparing
		u.Chunks = append(u.Chunks, chunk)
		budget -= len(chunk.Data)
	}
}
