package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// backlogBytes of one tenant's changes wake the hosts that they do not concern, so that an update stays within a datagram.
	backlogBytes = wire.MaxUpdate / 8
	// A tenant is wide if one host in this many holds it. A rack is sent its edits once, and any host there may get them.
	wideShare = 4
)

// unsent counts the bytes that some hosts have not been woken for.
type unsent int

// add reports whether they should now be.
func (u *unsent) add(bytes int) bool {
	*u += unsent(bytes)
	if *u < backlogBytes {
		return false
	}
	*u = 0
	return true
}

// tenantFeed is where the logs of one tenant are published.
type tenantFeed struct {
	index  int32
	newest atomic.Pointer[tenantLog]

	// Only the publisher uses these. draft is nil, or the log of the edition that is being written.
	draft  *tenantLog
	unsent unsent

	// Pulls fill cached, one at a time.
	filling sync.Mutex
	cached  atomic.Pointer[snapshot]
	// copied is the one that resets are sent, and so the one that racks have copies of.
	copied atomic.Pointer[snapshot]
}

// feed turns the ledger's events into bytes for hosts. Only the publisher uses it.
type feed struct {
	// tenants keeps one that has no facts left until its changes are forgotten, in case it comes back.
	tenants flat.Map[id.Tenant, *tenantFeed]
	drafted []*tenantFeed
	free    []int32 // indexes
	// Editions share wide, so it is replaced and never changed.
	wide         []int32
	directory    directoryLog
	unsentRoutes unsent

	trimmedAt  time.Time
	nextTrimTo id.Version // the version at trimmedAt
	untrimmed  []*tenantFeed
	trimTo     id.Version // a tenant that has no feed has not changed since

	prefetched int // keeps the compiler from dropping the reads ahead
}

func newFeed(now time.Time, l *rollout.Ledger) *feed {
	v := l.Version()
	f := &feed{directory: newDirectoryLog(v), trimmedAt: now, trimTo: v, nextTrimTo: v}
	for _, t := range l.Tenants() {
		log := f.draft(f.of(t))
		log.touched, log.floor = v, l.Floor(t)
	}
	return f
}

// of returns a tenant's feed, which it may have to start.
func (f *feed) of(tenant id.Tenant) *tenantFeed {
	t := f.tenants.Get(tenant)
	if t != nil {
		return t
	}
	t = &tenantFeed{index: int32(f.tenants.Len())}
	if n := len(f.free); n > 0 {
		t.index, f.free = f.free[n-1], f.free[:n-1]
	}
	t.draft = &tenantLog{tenant: tenant, index: t.index, changeLog: changeLog{base: f.trimTo}}
	*f.tenants.At(tenant), f.drafted = t, append(f.drafted, t)
	return t
}

// draft returns a tenant's log for writing.
func (f *feed) draft(t *tenantFeed) *tenantLog {
	if t.draft == nil {
		t.draft, f.drafted = new(*t.newest.Load()), append(f.drafted, t)
	}
	return t.draft
}

// publish returns the logs that have been written since the last call.
func (f *feed) publish() []*tenantLog {
	logs := make([]*tenantLog, len(f.drafted))
	for i, t := range f.drafted {
		t.newest.Store(t.draft)
		logs[i], t.draft = t.draft, nil
	}
	f.drafted = f.drafted[:0]
	return logs
}

// record takes in the edits of a run of commands. It returns the tenants whose hosts, concerned or not, should now catch up.
func (f *feed) record(l *rollout.Ledger, events *rollout.Events) (backlogs []id.Tenant) {
	f.prefetch(events.Edits)
	for _, e := range events.Edits {
		t := f.of(e.Tenant)
		log := f.draft(t)
		f.setWide(log, l.Reach(e.Tenant)*wideShare >= max(l.Slots(), minBundle*wideShare))
		log.touched, log.floor, log.gone = e.Version, e.Floor, e.Gone
		if e.Ops != nil {
			log.add(e.Version, e.Ops)
		}
		if t.unsent.add(len(e.Ops)) {
			backlogs = append(backlogs, e.Tenant)
		}
		if len(e.Local) > 0 {
			log.addLocal(e.Version, e.Local)
		}
	}
	return backlogs
}

// recordHosts adds to the directory, and reports whether every host should now catch up.
func (f *feed) recordHosts(entries []datedEntry) (backlog bool) {
	for _, news := range entries {
		entry := wire.AppendEntry(nil, news.Entry)
		f.directory.add(news.version, entry)
		if !news.Routed {
			continue
		}
		f.directory.routes.add(news.version, entry)
		if f.unsentRoutes.add(len(entry)) {
			backlog = true
		}
	}
	return backlog
}

func (f *feed) setWide(log *tenantLog, wide bool) {
	if log.wide == wide {
		return
	}
	log.wide, f.wide = wide, slices.DeleteFunc(slices.Clone(f.wide), func(i int32) bool { return i == log.index })
	if wide {
		f.wide = append(f.wide, log.index)
	}
}

// sentToAll says that every host of a tenant is being sent its changes anyway.
func (f *feed) sentToAll(tenant id.Tenant) {
	if t := f.tenants.Get(tenant); t != nil {
		t.unsent = 0
	}
}

// trimAtOnce is how many tenants one call trims, since results wait meanwhile.
const trimAtOnce = 64

// trim forgets, a few tenants at a time, the changes that were there when it last began.
func (f *feed) trim(now time.Time, current id.Version, age time.Duration) {
	if len(f.untrimmed) == 0 && now.Sub(f.trimmedAt) >= age {
		f.trimmedAt, f.trimTo, f.nextTrimTo = now, f.nextTrimTo, current
		f.directory.forget(f.trimTo)
		f.directory.routes.forget(f.trimTo)
		f.untrimmed = make([]*tenantFeed, 0, f.tenants.Len())
		for _, t := range f.tenants.All() {
			f.untrimmed = append(f.untrimmed, *t)
		}
	}
	n := min(len(f.untrimmed), trimAtOnce)
	for _, t := range f.untrimmed[:n] {
		t.cached.Store(nil)
		if s := t.copied.Load(); s != nil && s.version <= f.trimTo {
			t.copied.Store(nil)
		}
		log := t.draft
		if log == nil {
			log = t.newest.Load()
		}
		if log.after(f.trimTo) > 0 {
			log = f.draft(t)
			log.forget(f.trimTo)
			log.forgetLocals()
		}
		if log.gone && log.touched <= f.trimTo {
			f.free = append(f.free, t.index)
			f.tenants.Remove(log.tenant)
		}
	}
	f.untrimmed = f.untrimmed[n:]
}
