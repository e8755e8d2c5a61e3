package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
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

// FormerTerms bounds the terms that a block must still serve. An end that is later by the time of day is sooner in truth if the clocks have leapt between the two.
type FormerTerms struct {
	// First and Last are the versions that asked for the earliest and the latest.
	First   id.Version    `cbor:"1,keyasint"`
	Last    id.Version    `cbor:"3,keyasint"`
	Longest time.Duration `cbor:"2,keyasint"`
	// End is the latest of their ends, by the time of day.
	End Time `cbor:"4,keyasint"`
}

func (f FormerTerms) with(asked id.Version, life time.Duration, end Time) FormerTerms {
	return FormerTerms{min(cmp.Or(f.First, asked), asked), max(f.Last, asked), max(f.Longest, life), max(f.End, end)}
}

// Committed says that every version up to one had been committed by a time.
type Committed struct {
	UpTo id.Version `cbor:"1,keyasint"`
	By   Time       `cbor:"2,keyasint"`
}

// owingBlock is an entry of the index of blocks whose lives have yet to begin.
type owingBlock struct{ *Block }

func (a owingBlock) Before(b owingBlock) bool {
	return cmp.Or(cmp.Compare(a.Owed.Asked, b.Owed.Asked), cmp.Compare(a.Tenant, b.Tenant), a.compare(b.BlockKey)) < 0
}

// End is when the block may be lifted, unless it Owes.
func (b *Block) End() Time { return b.Expires + Time(b.Grace.Milliseconds()) }

// Owes reports whether the block has a ttl that has yet to begin.
func (b *Block) Owes() bool { return b.Owed != owedLife{} }

// OwesLives reports whether any block Owes.
func (s *tenancy) OwesLives() bool { return s.owingBlocks.Len() > 0 }

// shown is all that clients and the trail know of the block.
func (b *Block) shown() Block {
	shown := *b
	shown.Owed, shown.Grace, shown.Extends = owedLife{}, 0, FormerTerms{}
	return shown
}

// termsSoFar includes the present one.
func (b *Block) termsSoFar() FormerTerms {
	return b.Extends.with(b.Timed, b.End().Time().Sub(b.TimedAt.Time()), b.End())
}

// retime gives a draft's block an end, and has it last for at least life from the commit.
func (e *blockEditor) retime(b *Block, end Time, life time.Duration) {
	if end == 0 || policy.Time(end).Before(policy.Time(b.Expires)) {
		b.Owed = owedLife{}
	}
	if end != b.Expires {
		var former FormerTerms
		if e.onlyExtends && end != 0 && b.Expires != 0 && e.base.holds(revision.ExtendedBlocks) {
			former = b.termsSoFar()
		}
		b.Expires, b.Grace, b.TimedAt, b.Timed, b.Extends = end, 0, e.at, e.version, former
	}
	if end != 0 && life != 0 && e.base.holds(revision.LivesFromCommit) {
		b.Owed = owedLife{max(b.Owed.Life, life), e.version}
	}
}

// beginLives counts the lives that were asked for up to a version from a time after its commit. It comes last in its command.
func (w *write) beginLives(c Committed) {
	if !w.OwesLives() {
		return
	}
	moved := map[id.Tenant][]BlockChange{}
	for range livesAtOnce {
		first, found := w.owingBlocks.Min()
		if !found || first.Owed.Asked > c.UpTo {
			break
		}
		b, end := *first.Block, c.By.Add(first.Owed.Life)
		b.Owed, b.Grace = owedLife{}, max(b.Grace, end.Time().Sub(b.Expires.Time()))
		if end < b.Expires {
			b.Extends = b.Extends.with(first.Owed.Asked, first.Owed.Life, end)
		}
		if b.Grace > mostGrace {
			if moved[b.Tenant] == nil && slices.ContainsFunc(w.result.Records, func(r Record) bool { return r.Tenant == b.Tenant && r.IsEntry() }) {
				break // A trail takes one entry for each command, so this is left to the next.
			}
			b.Expires, b.Grace, b.TimedAt, b.Timed, b.Extends = end, 0, c.By, w.version, first.termsSoFar()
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
