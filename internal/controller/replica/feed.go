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

const (
	// changeLogBytes bounds one tenant's changeLog, however recent.
	changeLogBytes = 8 << 20
	// localBytes does the same for what only some hosts are sent. A change of 1,000 VMs may have half a megabyte.
	localBytes = 4 * changeLogBytes
	// backlogBytes of one tenant's changes wake the hosts that they do not concern, so that an update stays within a datagram.
	backlogBytes = wire.MaxUpdate / 8
	// A tenant is wide if one host in this many holds it. A rack is sent its edits once, and any host there may get them.
	wideShare = 4
)

// changeLog is recent changes, encoded once for all the hosts that need them.
type changeLog struct {
	// Every change after base is here.
	base     id.Version
	versions []id.Version
	starts   []int // where each version's bytes begin
	bytes    []byte
	backlog  int // bytes that some hosts have not been woken for
}

// add reports whether that makes a backlog.
func (h *changeLog) add(v id.Version, b []byte) bool {
	if len(h.bytes) > changeLogBytes {
		h.forget(h.versions[len(h.versions)/2])
	}
	h.versions, h.starts, h.bytes = append(h.versions, v), append(h.starts, len(h.bytes)), append(h.bytes, b...)
	if h.backlog += len(b); h.backlog < backlogBytes {
		return false
	}
	h.backlog = 0
	return true
}

func (h *changeLog) after(v id.Version) int {
	// Nearly every host lacks only the last few, and the rest is not in the cache.
	from := len(h.versions)
	for reach := 4; from > 0 && h.versions[from-1] > v; reach *= 4 {
		from = max(0, from-reach)
	}
	return from + sort.Search(len(h.versions)-from, func(i int) bool { return h.versions[from+i] > v })
}

// since returns the changes after v, which must be at least base. Nothing ever overwrites them.
func (h *changeLog) since(v id.Version) []byte {
	if n := len(h.versions); n == 0 || h.versions[n-1] <= v {
		return nil
	}
	return slices.Clip(h.bytes[h.starts[h.after(v)]:])
}

func (h *changeLog) forget(upTo id.Version) {
	n := h.after(upTo)
	if n == 0 {
		return
	}
	kept := h.since(upTo)
	cut := len(h.bytes) - len(kept)
	*h = changeLog{h.versions[n-1], slices.Clone(h.versions[n:]), slices.Clone(h.starts[n:]), slices.Clone(kept), h.backlog}
	for i := range h.starts {
		h.starts[i] -= cut
	}
}

// tenantFeed is what a tenant's hosts are sent.
type tenantFeed struct {
	index      int32 // in feed.touched
	floor      id.Version
	tenant     id.Tenant
	gone, wide bool
	changeLog
	// locals has those of the changeLog's changes that have local ops, and localSize their bytes.
	locals    []localChange
	localSize int

	mu     sync.Mutex // for cached, which readers of the feed fill
	cached snapshot
}

type localChange struct {
	version id.Version
	rollout.Local
}

func (f *tenantFeed) addLocal(v id.Version, l rollout.Local) {
	f.locals, f.localSize = append(f.locals, localChange{v, l}), f.localSize+l.Size()
	if f.localSize > localBytes && len(f.locals) > 1 {
		f.forget(f.locals[(len(f.locals)-1)/2].version)
	}
	f.forgetLocals()
}

// forgetLocals follows the changeLog.
func (f *tenantFeed) forgetLocals() {
	for ; len(f.locals) > 0 && f.locals[0].version <= f.base; f.locals = f.locals[1:] {
		f.localSize -= f.locals[0].Size()
		f.locals[0] = localChange{}
	}
}

// appendLocal adds a host's own ops after v, which must be at least base.
func (f *tenantFeed) appendLocal(b []byte, slot int32, v id.Version) []byte {
	i := len(f.locals)
	for i > 0 && f.locals[i-1].version > v {
		i--
	}
	for ; i < len(f.locals); i++ {
		b = f.locals[i].Append(b, slot)
	}
	return b
}

// feed turns the ledger's events into bytes for hosts.
type feed struct {
	// tenants keeps one that has no facts left until its changes are forgotten, in case it comes back.
	tenants map[id.Tenant]*tenantFeed
	// touched has each tenant's last change or move of the floor. It is flat, since an update looks at all of a host's tenants and needs few.
	touched    []id.Version
	byIndex    []*tenantFeed
	free, wide []int32 // indexes
	directory  changeLog
	// localAt has, by slot, the last version with local ops for the host. Most updates need not look for any.
	localAt []id.Version

	trimmedAt  time.Time
	nextTrimTo id.Version // the version at trimmedAt
	untrimmed  []*tenantFeed
	trimTo     id.Version // a tenant that has no feed has not changed since
}

func newFeed(now time.Time, l *rollout.Ledger) *feed {
	v := l.Version()
	f := &feed{tenants: map[id.Tenant]*tenantFeed{}, directory: changeLog{base: v}, trimmedAt: now, trimTo: v, nextTrimTo: v}
	for _, t := range l.Tenants() {
		feed := f.of(t)
		f.touched[feed.index], feed.floor = v, l.Floor(t)
	}
	return f
}

// of returns a tenant's feed, which it may have to start.
func (f *feed) of(tenant id.Tenant) *tenantFeed {
	t := f.tenants[tenant]
	if t != nil {
		return t
	}
	t = &tenantFeed{tenant: tenant, index: int32(len(f.byIndex)), changeLog: changeLog{base: f.trimTo}}
	if n := len(f.free); n > 0 {
		t.index, f.free = f.free[n-1], f.free[:n-1]
	}
	f.touched, f.byIndex = rollout.Grown(f.touched, t.index), rollout.Grown(f.byIndex, t.index)
	f.tenants[tenant], f.byIndex[t.index] = t, t
	return t
}

// record takes in the ledger's latest commands. It returns the tenants whose hosts, concerned or not, should now catch up.
func (f *feed) record(l *rollout.Ledger, events *rollout.Events, backlogs []id.Tenant) []id.Tenant {
	for _, e := range events.Edits {
		t := f.of(e.Tenant)
		if wide := len(l.Members(e.Tenant))*wideShare >= max(l.Slots(), minBundle*wideShare); wide && !t.wide {
			t.wide, f.wide = true, append(f.wide, t.index)
		} else if t.wide && !wide {
			t.wide, f.wide = false, slices.DeleteFunc(f.wide, func(i int32) bool { return i == t.index })
		}
		if f.touched[t.index], t.floor, t.gone = e.Version, e.Floor, e.Gone; e.Ops != nil && t.add(e.Version, e.Ops) {
			backlogs = append(backlogs, e.Tenant)
		}
		if e.Local.Size() > 0 {
			t.addLocal(e.Version, e.Local)
			f.localAt = rollout.Grown(f.localAt, int32(l.Slots()-1))
			for slot := range e.Local.Hosts {
				f.localAt[slot] = e.Version
			}
		}
	}
	for _, h := range events.Hosts {
		if f.directory.add(l.Version(), appendEntry(nil, h, l.Host(h))) {
			backlogs = append(backlogs, id.Fleet)
		}
	}
	return backlogs
}

// appendEdits adds what some tenants have had since a version, or returns false if that is over a limit or forgotten.
func (f *feed) appendEdits(b []byte, tenants []int32, from id.Version, limit int, skipWide bool) ([]byte, bool) {
	for _, i := range tenants {
		if f.touched[i] <= from {
			continue
		}
		t := f.byIndex[i]
		if skipWide && t.wide {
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

// appendLocal adds a second edit for each tenant that has had ops for this host alone, or returns false as appendEdits does.
func (f *feed) appendLocal(b []byte, slot int32, tenants []int32, from id.Version, limit int) ([]byte, bool) {
	if int(slot) >= len(f.localAt) || f.localAt[slot] <= from {
		return b, true
	}
	var buf [1024]byte
	for _, i := range tenants {
		if f.touched[i] <= from {
			continue
		}
		t := f.byIndex[i]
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

// sentToAll says that every host of a tenant is being sent its changes anyway.
func (f *feed) sentToAll(tenant id.Tenant) {
	if t := f.tenants[tenant]; t != nil {
		t.backlog = 0
	}
}

// appendEntry describes a host, which is nil if it was removed.
func appendEntry(b []byte, host id.Host, h *rollout.Host) []byte {
	e := wire.Entry{Route: policy.Route{Host: host}}
	if h != nil {
		e.Route = h.Route()
		if h.Live() != nil {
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
		t.forgetLocals()
		if t.cached = (snapshot{}); t.gone && f.touched[t.index] <= f.trimTo {
			f.free = append(f.free, t.index)
			delete(f.tenants, t.tenant)
		}
	}
	f.untrimmed = f.untrimmed[n:]
}
