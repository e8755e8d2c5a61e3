package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A command is dated when the leader appends it, and may then wait long for a quorum. So a block's ttl is owed
// until a later command, which was proposed in the knowledge of that commit, gives it a time to count from.

const (
	// mostGrace is how far a block may outlast the end that it shows. A later commit moves that end.
	mostGrace = time.Second
	// livesAtOnce bounds what one command begins.
	livesAtOnce = 2000
)

// owedLife is a ttl that has yet to begin, with the version that last asked for it.
type owedLife struct {
	Life  time.Duration `cbor:"1,keyasint"`
	Asked id.Version    `cbor:"2,keyasint"`
}

// owingBlock is an entry of the index of blocks whose lives have yet to begin.
type owingBlock struct{ *Block }

func (a owingBlock) Before(b owingBlock) bool {
	return cmp.Or(cmp.Compare(a.Owed.Asked, b.Owed.Asked), cmp.Compare(a.Tenant, b.Tenant), a.compare(b.BlockKey)) < 0
}

// Until is the date at which the block ends, or zero for never.
func (b *Block) Until(cal Calendar) Date { return cmp.Or(b.Expires, cal.Date(b.Ends)) }

// end is the time of that.
func (b *Block) end(cal Calendar) Time { return cmp.Or(b.Ends, cal.End(b.Expires)) }

// due is when the block may be lifted, unless it Owes. To lift one early would allow, so a date that has just leapt forward does not end it.
func (b *Block) due(cal Calendar, now Time) Time {
	if b.Expires == 0 {
		return b.Ends.Add(b.Grace)
	}
	return Time(b.Expires).Add(b.Grace - cal.Offset() + cal.leapt(b.TimedAt, now))
}

// Owes reports whether the block has a ttl that has yet to begin.
func (b *Block) Owes() bool { return b.Owed != owedLife{} }

// OwesLives reports whether any block Owes.
func (s *tenancy) OwesLives() bool { return s.owingBlocks.Len() > 0 }

// shown is all that clients and the trail know of the block.
func (b *Block) shown() Block {
	shown := *b
	shown.Owed, shown.Grace = owedLife{}, 0
	return shown
}

// retime gives a draft's block a term, or leaves it its end if that is later. Either way it lasts for at least the term's life from the commit.
func (e *blockEditor) retime(b *Block, term Term, keepsEnd bool) {
	if was, end := b.end(e.base.Calendar()), e.endOf(term); !keepsEnd && end != was {
		if end == 0 || policy.Time(end).Before(policy.Time(was)) {
			b.Owed = owedLife{}
		}
		b.Expires, b.Ends, b.Grace, b.TimedAt, b.Timed = term.Expires, 0, 0, e.at, e.version
		if term.Life != 0 {
			b.Ends = end
		}
	}
	if life := term.Life; (b.Expires != 0 || b.Ends != 0) && life != 0 {
		b.Owed = owedLife{max(b.Owed.Life, life), e.version}
	}
}

// beginLives counts the lives that were asked for up to a version from the time of a command that was proposed after its commit.
// It comes last in that command.
func (w *write) beginLives(committed id.Version) {
	if !w.OwesLives() || w.clock.Stopped != 0 {
		return
	}
	moved := map[id.Tenant][]BlockChange{}
	for range livesAtOnce {
		first, found := w.owingBlocks.Min()
		if !found || first.Owed.Asked > committed {
			break
		}
		b, end := *first.Block, w.at.Add(first.Owed.Life)
		b.Owed, b.Grace = owedLife{}, max(b.Grace, end.Sub(b.end(w.Calendar())))
		if b.Grace > mostGrace {
			if moved[b.Tenant] == nil && slices.ContainsFunc(w.result.Records, func(r Record) bool { return r.Tenant == b.Tenant && r.IsEntry() }) {
				break // A trail takes one entry for each command, so this is left to the next.
			}
			b.Expires, b.Ends, b.Grace, b.TimedAt, b.Timed = 0, end, 0, w.at, w.version
			moved[b.Tenant] = append(moved[b.Tenant], BlockChange{first.Block, &b})
			if b.InPolicy() {
				w.editTenant(b.Tenant).PolicyVersion = w.version
			}
		}
		w.storeBlock(BlockChange{first.Block, &b})
	}
	for _, t := range slices.Sorted(maps.Keys(moved)) {
		w.follow(t)
		w.record(t, "count the ttl of blocks from their late commit").Blocks = moved[t]
	}
}
