package replica

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// scratch is memory that is used again for each message.
type scratch struct {
	ack        wire.Ack
	prefetched uint64 // keeps the compiler from dropping those reads
	shared     []byte
	touched    []int32 // indexes of logs
	logs       []*tenantLog
}

// emptyLogs returns the list of logs for another use. What a longer list left behind in it would keep
// forgotten changes in memory, by tens of megabytes for each time that hosts fell behind.
func (s *scratch) emptyLogs() []*tenantLog {
	clear(s.logs)
	return s.logs[:0]
}

// update fills in the datagram's update that takes a host's filter from a version to the present one.
// It omits changes that are over a limit, and leaves out wide tenants if their edits are shared.
func (l *Lane) update(u *wire.Update, slot int32, token id.Token, from id.Version, limit int, shared bool) {
	k, to := &l.rounds.links[slot], l.edition.version
	*u = wire.Update{Token: token, From: min(from, to), To: to, Edits: u.Edits[:0]}
	if !l.addChanges(u, slot, limit, shared) {
		omit(u)
	} else if max(k.profileAt, l.edition.commonAt) > from {
		// A few thousand tenants on one host, or as many pools, would not fit.
		u.Profile = l.edition.profile(k.host, token)
		if 8*(len(k.tenants)+2*entriesOf(&u.Profile.Network)) > wire.MaxUpdate/2 {
			omit(u)
		}
	}
}

// omit leaves everything out of an update.
func omit(u *wire.Update) {
	u.Omitted, u.Edits, u.Directory, u.Profile, u.VMsAt, u.Amendment = true, u.Edits[:0], nil, nil, 0, nil
}

// entriesPerName is the room that the longest name takes.
const entriesPerName = 5

func entriesOf(n *policy.Network) int {
	return len(n.Pools) + len(n.Floating) + len(n.Expected) + len(n.Leaving) + len(n.Outside.Opened) + len(n.Outside.Closed) + len(n.Outside.Resolvers) +
		len(n.Outside.Reported) + entriesPerName*(len(n.Outside.Delegation.Zones)+len(n.Outside.Delegation.Kept))
}

// limitAlone is the most that a host is sent apart from its rack. An update holds all that its host lacks, so
// on a busy fleet each would repeat the widest tenants' edits, which a round sends once for a rack.
func (l *Lane) limitAlone(slot int32) (limit int, elseInRound bool) {
	if l.rounds.inRound(slot) {
		return l.cfg.MaxUpdate / packetsPerUpdate, true
	}
	return l.cfg.MaxUpdate, false
}

// packetsPerUpdate is about how many packets of an ordinary network the largest update takes.
const packetsPerUpdate = 24

const onePacket = wire.MaxUpdate / packetsPerUpdate

// omitBeyondAPacket leaves an update that the network would split to be pulled.
func omitBeyondAPacket(u *wire.Update) {
	size := len(u.Edits) + len(u.Directory) + len(u.Amendment)
	if u.Profile != nil {
		size += len(wire.Marshal(u.Profile))
	}
	if size > onePacket {
		omit(u)
	}
}

// sharedEdits returns the wide tenants' edits that any of some hosts lacks, or nil if they are too many or forgotten.
// They are valid until the next call.
func (l *Lane) sharedEdits(slots []int32) []byte {
	from := id.Forever
	for _, slot := range slots {
		if k := &l.rounds.links[slot]; k.token != 0 {
			from = min(from, k.head)
		}
	}
	if !l.canShare(from) {
		return nil
	}
	l.scratch.shared, _ = appendEdits(l.scratch.shared[:0], l.logsSince(l.edition.wide, from), from, math.MaxInt, false)
	return l.scratch.shared
}

// canShare reports whether the wide tenants' edits since a version are all kept, and few enough for a round.
func (l *Lane) canShare(from id.Version) bool {
	const framing = 16 // of an edit, about
	room := l.cfg.MaxUpdate * wire.MaxShared / wire.MaxUpdate
	for _, t := range l.logsSince(l.edition.wide, from) {
		if from < t.base {
			return false
		}
		room -= framing + len(t.since(from))
	}
	return room >= 0
}

// splitFar puts last the hosts that are too far behind for shared edits, and returns how many the others are.
// In one bundle with those, the others would get none either, and a rack that had fallen behind would never stop pulling.
func (l *Lane) splitFar(slots []int32) (near int) {
	links := l.rounds.links
	newestFirst := func(a, b int32) int { return cmp.Compare(links[b].head, links[a].head) }
	if l.canShare(links[slices.MaxFunc(slots, newestFirst)].head) {
		return len(slots)
	}
	slices.SortStableFunc(slots, newestFirst)
	return sort.Search(len(slots), func(i int) bool { return !l.canShare(links[slots[i]].head) })
}

// addChanges fills in the edits, entries and VMs since u.From, or returns false if they are over a limit or forgotten.
func (l *Lane) addChanges(u *wire.Update, slot int32, limit int, skipWide bool) (ok bool) {
	if u.From < l.edition.directory.base {
		return false
	}
	l.edition.addEntries(u, l.rounds.links[slot].host, l.cfg.MaxUpdate)
	if k := &l.rounds.links[slot]; k.vmsAt > u.From {
		l.edition.addVMs(u, k.host, l.cfg.MaxUpdate/4)
	}
	if limit -= len(u.Directory) + len(u.Amendment); limit < 0 && u.Amendment != nil {
		return false
	}
	logs := l.logsSince(l.rounds.links[slot].indexes(), u.From)
	u.Edits, ok = appendEdits(u.Edits, logs, u.From, limit, skipWide)
	if ok {
		u.Edits, ok = appendLocalEdits(u.Edits, slot, l.locals[slot].sift(logs, u.From), u.From, limit)
	}
	return ok
}

// recentLocals says which tenants have lately had ops for one host alone. Most updates need look for those in no log, and the rest in one.
type recentLocals struct {
	// tenants has a bit, which others share, for each that has had any after since. None has after latest.
	tenants       uint64
	since, latest id.Version
}

func bitOf(t id.Tenant) uint64 { return 1 << (t % 64) }

func (r *recentLocals) add(t id.Tenant, v id.Version) { r.tenants, r.latest = r.tenants|bitOf(t), v }

// sift removes logs that have no such ops after a version.
func (r *recentLocals) sift(logs []*tenantLog, from id.Version) []*tenantLog {
	switch {
	case from >= r.latest:
		r.tenants, r.since = 0, r.latest
		return nil
	case from < r.since:
		return logs
	}
	return slices.DeleteFunc(logs, func(t *tenantLog) bool { return r.tenants&bitOf(t.tenant) == 0 })
}
