package replica

import (
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// changeLogBytes bounds one changeLog, however recent.
	changeLogBytes = 8 << 20
	// localBytes does the same for what only some hosts are sent. A change of 1,000 VMs may have half a megabyte.
	localBytes = 4 * changeLogBytes
)

// changeLog is recent changes, encoded once for all the hosts that need them.
// Its slices are only appended to or replaced, so a copy of the struct never changes.
type changeLog struct {
	// Every change after base is here.
	base    id.Version
	changes []change
	bytes   []byte
}

// change says where a version's bytes begin.
type change struct {
	version id.Version
	start   int
}

func (h *changeLog) add(v id.Version, b []byte) {
	if len(h.bytes) > changeLogBytes {
		h.forget(h.changes[len(h.changes)/2].version)
	}
	h.changes, h.bytes = append(h.changes, change{v, len(h.bytes)}), append(h.bytes, b...)
}

// after is the index of the first change after a version.
func (h *changeLog) after(v id.Version) int {
	// Nearly every host lacks only the last few, and the rest is not in the cache.
	from := len(h.changes)
	for reach := 4; from > 0 && h.changes[from-1].version > v; reach *= 4 {
		from = max(0, from-reach)
	}
	return from + sort.Search(len(h.changes)-from, func(i int) bool { return h.changes[from+i].version > v })
}

// since returns the changes after v, which must be at least base.
func (h *changeLog) since(v id.Version) []byte {
	if n := len(h.changes); n == 0 || h.changes[n-1].version <= v {
		return nil
	}
	return slices.Clip(h.bytes[h.changes[h.after(v)].start:])
}

func (h *changeLog) forget(upTo id.Version) {
	n := h.after(upTo)
	if n == 0 {
		return
	}
	kept := h.since(upTo)
	cut := len(h.bytes) - len(kept)
	*h = changeLog{h.changes[n-1].version, slices.Clone(h.changes[n:]), slices.Clone(kept)}
	for i := range h.changes {
		h.changes[i].start -= cut
	}
}

// tenantLog is what a tenant's hosts are sent, as of one edition.
type tenantLog struct {
	tenant id.Tenant
	// index is a small number that no other tenant of the edition has.
	index int32
	// touched is the version of the tenant's last change, or move of its floor.
	touched, floor id.Version
	gone, wide     bool
	changeLog
	// locals has those of the changeLog's changes that have local ops, and localSize their bytes.
	locals    []localChange
	localSize int
}

type localChange struct {
	version id.Version
	rollout.Local
}

func (t *tenantLog) addLocal(v id.Version, l rollout.Local) {
	t.locals, t.localSize = append(t.locals, localChange{v, l}), t.localSize+len(l)
	if t.localSize > localBytes && len(t.locals) > 1 {
		t.forget(t.locals[(len(t.locals)-1)/2].version)
	}
	t.forgetLocals()
}

// forgetLocals follows the changeLog.
func (t *tenantLog) forgetLocals() {
	n := 0
	for ; n < len(t.locals) && t.locals[n].version <= t.base; n++ {
		t.localSize -= len(t.locals[n].Local)
	}
	if n > 0 {
		t.locals = slices.Clone(t.locals[n:])
	}
}

// localsAfter is the index of the first of locals after a version.
func (t *tenantLog) localsAfter(v id.Version) int {
	i := len(t.locals)
	for i > 0 && t.locals[i-1].version > v {
		i--
	}
	return i
}

// appendLocal adds a host's own ops after v, which must be at least base.
func (t *tenantLog) appendLocal(b []byte, slot int32, v id.Version) []byte {
	for i := t.localsAfter(v); i < len(t.locals); i++ {
		b = t.locals[i].Append(b, slot)
	}
	return b
}

// asOf returns the newest log, less what has come since a frozen ledger.
func (f *tenantFeed) asOf(ledger *rollout.Ledger) *tenantLog {
	t, v := f.newest.Load(), ledger.Version()
	if t.touched <= v {
		return t
	}
	cut := *t
	cut.touched, cut.floor, cut.locals = v, ledger.Floor(t.tenant), t.locals[:t.localsAfter(v)]
	cut.changes, cut.bytes = t.changes[:t.after(v)], t.bytes[:len(t.bytes)-len(t.since(v))]
	return &cut
}

// appendEdits adds what some tenants have had since a version, or returns false if that is over a limit or forgotten.
func appendEdits(b []byte, logs []*tenantLog, from id.Version, limit int, skipWide bool) ([]byte, bool) {
	for _, t := range logs {
		if t.touched <= from || skipWide && t.wide {
			continue
		}
		if from < t.base {
			return b, false
		}
		ops := t.since(from)
		if len(b)+len(ops) > limit {
			return b, false
		}
		b = wire.AppendEdit(b, policy.Edit{Tenant: t.tenant, Floor: t.floor, Ops: ops})
	}
	return b, limit >= 0
}

// appendLocalEdits adds a second edit for each tenant that has had ops for this host alone, or returns false as appendEdits does.
func appendLocalEdits(b []byte, slot int32, logs []*tenantLog, from id.Version, limit int) ([]byte, bool) {
	var buf [256]byte
	for _, t := range logs {
		if t.touched <= from {
			continue
		}
		ops := t.appendLocal(buf[:0], slot, from)
		if from < t.base || len(b)+len(ops) > limit {
			return b, false
		}
		if len(ops) > 0 {
			b = wire.AppendEdit(b, policy.Edit{Tenant: t.tenant, Floor: t.floor, Ops: ops})
		}
	}
	return b, true
}
