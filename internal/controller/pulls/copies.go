package pulls

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// rackID tells apart the sets of hosts that share copies.
type rackID uint64

// sums has the hashes of the chunks that many answers share. Only the sender of cold pulls uses it, so it hashes under no lock.
type sums map[chunkID]hashed

// chunkID names bytes by where they lie, which is sound because nothing overwrites them.
type chunkID struct {
	first *byte
	size  int
}

type hashed struct {
	sum    wire.Sum
	usedAt time.Time
}

func idOf(chunk []byte) chunkID { return chunkID{&chunk[0], len(chunk)} }

// copiesIn finds the directory, the snapshots and the segments of changes that are most worth sharing among an answer's chunks.
func (s sums) copiesIn(now time.Time, p *wire.Pulled, chunks [][]byte) (copies []wire.Copy) {
	shared := [][]byte{p.Directory}
	for i := range p.Tenants {
		shared = append(shared, p.Tenants[i].Snapshot, p.Tenants[i].Segment)
	}
	shared = slices.DeleteFunc(shared, func(b []byte) bool { return len(b) < wire.LeastCopy })
	slices.SortStableFunc(shared, func(a, b []byte) int { return len(b) - len(a) })
	shared = shared[:min(len(shared), wire.MaxCopies)]
	end := 0
	for _, chunk := range chunks {
		end += len(chunk)
		if slices.ContainsFunc(shared, func(b []byte) bool { return idOf(b) == idOf(chunk) }) {
			copies = append(copies, wire.Copy{Start: end - len(chunk), End: end, Sum: s.of(now, chunk)})
		}
	}
	return copies
}

func (s sums) of(now time.Time, chunk []byte) wire.Sum {
	h, known := s[idOf(chunk)]
	if !known {
		h.sum = wire.SumOf(chunk)
	}
	s[idOf(chunk)] = hashed{h.sum, now}
	return h.sum
}

// forget lets go of the chunks that no answer has had of late.
func (s sums) forget(now time.Time) {
	maps.DeleteFunc(s, func(_ chunkID, h hashed) bool { return now.Sub(h.usedAt) > wire.CopyLife })
}

// racks is what a replica knows of the copies in each rack.
type racks struct {
	lenders map[rackCopy]lender
	// latest is the last of each rack's transfers to be given an answer that has copies.
	latest map[rackID]*transfer
}

type rackCopy struct {
	rack rackID
	sum  wire.Sum
}

// lender is the host that was told to keep a copy. Its address is zero until it says that it has it.
type lender struct {
	*transfer
	addr  policy.Endpoint
	until time.Time
}

// plan returns the list that a transfer's answer begins with. That leaves out the copies which a neighbour
// is still being sent, so that no host ever waits for another's transfer.
func (r *racks) plan(now time.Time, t *transfer, copies []wire.Copy) []wire.Copy {
	if t.closed || t.rack == 0 || len(copies) == 0 {
		return nil
	}
	r.latest[t.rack], t.plannedAt = t, now
	for _, c := range copies {
		key := rackCopy{t.rack, c.Sum}
		l := r.lenders[key]
		switch filling := l.addr == (policy.Endpoint{}); {
		case !now.Before(l.until) || filling && l.closed || l.way.to.host == t.way.to.host:
			r.lenders[key] = lender{transfer: t, until: now.Add(timing.Late)}
			c.Pull = t.id
		case filling:
			continue
		default:
			c.Lender, c.Pull = l.addr, l.id
		}
		t.copies = append(t.copies, c)
	}
	return t.copies
}

// settle takes a host's last word on a transfer, which came from an address.
func (r *racks) settle(now time.Time, t *transfer, from policy.Endpoint, q *wire.PullRequest) {
	for _, c := range t.copies {
		key := rackCopy{t.rack, c.Sum}
		switch keeps := c.Lender == (policy.Endpoint{}); {
		case keeps && q.Lends:
			r.lenders[key] = lender{t, from, now.Add(wire.CopyLife - timing.Late)}
		case !keeps && q.LetDown && r.lenders[key].addr == c.Lender:
			delete(r.lenders, key)
		}
	}
}

// busy reports that one of a rack's hosts has just begun to take copies. The next is better served
// after it: that one can then borrow what this one keeps, and has its lender to itself.
func (r *racks) busy(now time.Time, rack rackID) bool {
	t := r.latest[rack]
	return t != nil && !t.closed && now.Sub(t.plannedAt) < timing.Late
}

func (r *racks) forget(now time.Time) {
	maps.DeleteFunc(r.lenders, func(_ rackCopy, l lender) bool { return !now.Before(l.until) })
	maps.DeleteFunc(r.latest, func(rack rackID, _ *transfer) bool { return !r.busy(now, rack) })
}
