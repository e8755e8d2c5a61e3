package replica

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// scratch is memory that is used again for each message.
type scratch struct {
	ack        wire.Ack
	prefetched id.Version // keeps the compiler from dropping those reads
	shared     []byte
	backlogs   []id.Tenant
}

// update fills in the datagram's update that takes a host's filter from a version to the present one.
// It omits changes that are over a limit, and leaves out wide tenants if their edits are shared.
func (r *Replica) update(u *wire.Update, slot int32, token id.Token, from id.Version, limit int, shared bool) {
	l, to := &r.rounds.links[slot], r.tracker.Version()
	*u = wire.Update{Token: token, From: min(from, to), To: to, Edits: u.Edits[:0]}
	if !r.addChanges(u, slot, r.feedsAt(slot), limit, shared) {
		u.Omitted, u.Edits, u.Directory = true, u.Edits[:0], nil
	} else if max(l.profileAt, r.profiles.at) > from {
		// A few thousand tenants on one host, or as many pools, would not fit.
		if u.Profile = r.profile(slot, token); 8*(len(l.tenants)+2*entriesOf(&u.Profile.Network)) > wire.MaxUpdate/2 {
			u.Omitted, u.Edits, u.Directory, u.Profile = true, u.Edits[:0], nil, nil
		}
	}
}

func entriesOf(n *policy.Network) int {
	return len(n.Pools) + len(n.Expected) + len(n.Outside.Opened) + len(n.Outside.Closed) + len(n.Outside.Resolvers)
}

// limitAlone is the most that a host is sent apart from its rack. An update holds all that its host lacks, so
// on a busy fleet each would repeat the widest tenants' edits, which a round sends once for a rack.
func (r *Replica) limitAlone(slot int32) (limit int, elseInRound bool) {
	if r.rounds.inRound(slot) {
		return r.cfg.MaxUpdate / packetsPerUpdate, true
	}
	return r.cfg.MaxUpdate, false
}

// packetsPerUpdate is about how many packets of an ordinary network the largest update takes.
const packetsPerUpdate = 24

const onePacket = wire.MaxUpdate / packetsPerUpdate

// omitBeyondAPacket leaves an update that the network would split to be pulled.
func omitBeyondAPacket(u *wire.Update) {
	size := len(u.Edits) + len(u.Directory)
	if u.Profile != nil {
		size += len(wire.Marshal(u.Profile))
	}
	if size > onePacket {
		u.Omitted, u.Edits, u.Directory, u.Profile = true, u.Edits[:0], nil, nil
	}
}

// sharedEdits returns the wide tenants' edits that any of some hosts lacks, or nil if they are too many or forgotten.
// They are valid until the next call.
func (r *Replica) sharedEdits(slots []int32) []byte {
	from := id.Forever
	for _, slot := range slots {
		if token, head := r.tracker.Head(slot); token != 0 {
			from = min(from, head)
		}
	}
	edits, ok := r.feed.appendEdits(r.scratch.shared[:0], r.feed.wide, from, r.cfg.MaxUpdate*wire.MaxShared/wire.MaxUpdate, false)
	if r.scratch.shared = edits; !ok {
		return nil
	}
	return edits
}

// feedsAt is feedsOf, kept in the host's link.
func (r *Replica) feedsAt(slot int32) []int32 {
	l := &r.rounds.links[slot]
	if l.tenants == nil {
		l.tenants = r.feedsOf(r.profiles.hosts[slot].Host)
	}
	return l.tenants
}

// feedsOf lists the indexes of a host's tenants.
func (r *Replica) feedsOf(h *rollout.Host) []int32 {
	feeds := make([]int32, len(h.Tenants()))
	for i, t := range h.Tenants() {
		feeds[i] = r.feed.tenants[t].index
	}
	return feeds
}

// addChanges fills in the edits and entries since u.From, or returns false if they are over a limit or forgotten.
func (r *Replica) addChanges(u *wire.Update, slot int32, tenants []int32, limit int, skipWide bool) (ok bool) {
	if u.From < r.feed.directory.base {
		return false
	}
	u.Directory = r.feed.directory.since(u.From)
	limit -= len(u.Directory)
	if u.Edits, ok = r.feed.appendEdits(u.Edits, tenants, u.From, limit, skipWide); ok {
		u.Edits, ok = r.feed.appendLocal(u.Edits, slot, tenants, u.From, limit)
	}
	return ok
}

// channel returns the one to a host, and its slot, or nil if the host is revoked or removed.
func (r *Replica) channel(host id.Host) (*wire.Channel, int32) {
	if slot, ok := r.tracker.SlotOf(host); ok && r.rounds.links[slot].channel != (wire.Channel{}) {
		return &r.rounds.links[slot].channel, slot
	}
	return nil, 0
}
