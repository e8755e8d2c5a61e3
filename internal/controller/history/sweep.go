package history

import (
	"cmp"
	"maps"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// To thin a file costs as much as to write it, however little it loses. So room is made in sweeps: each sets what the
// largest tenants owe, and collects that from the oldest file onwards, as far at a time as room is needed. No file is rewritten twice in a sweep.

// sweepTakes is the part of the history that one sweep frees. A sweep may rewrite all of it, so this is also about how often a record is copied.
const sweepTakes = 4

// leastGain is the part of a file that makes its rewrite worthwhile.
const leastGain = 17

// sweep is guarded by Store.rewriting.
type sweep struct {
	owed map[id.Tenant]int64 // in bytes, each above zero
	// level is what each tenant may keep. Age can take a debtor below it before the sweep does.
	level int64
	// The files with versions after one and through the other have yet to be visited.
	after, through id.Version
}

// holdings is how many bytes of the sealed files each tenant has. Each file's own shares stay on disk: a thousand files may list 30,000 tenants each.
type holdings map[id.Tenant]int64

func (h holdings) add(shares []share, sign int64) {
	for _, s := range shares {
		h[s.Tenant] += sign * int64(s.Bytes)
		if h[s.Tenant] <= 0 {
			delete(h, s.Tenant)
		}
	}
}

// above is what tenants have past a level, together.
func (h holdings) above(level int64) (bytes int64) {
	for _, held := range h {
		bytes += max(held-level, 0)
	}
	return bytes
}

// levelling cuts the largest tenants down to one level, until that frees enough. So one with under three quarters of an equal share owes nothing.
func (h holdings) levelling() sweep {
	all := h.above(0)
	level := int64(sort.Search(int(all), func(level int) bool { return sweepTakes*h.above(int64(level)+1) < all }))
	owed := map[id.Tenant]int64{}
	for t, held := range h {
		if held > level {
			owed[t] = held - level
		}
	}
	return sweep{owed: owed, level: level}
}

// flooder returns what is owed by a tenant that has over half, or nil if none has.
func (h holdings) flooder() map[id.Tenant]int64 {
	all := h.above(0)
	for t, held := range h {
		if held > all/2 {
			return map[id.Tenant]int64{t: held}
		}
	}
	return nil
}

// accounts keeps holdings in step with the sealed files. It is guarded by Store.rewriting.
type accounts struct {
	held    holdings
	counted map[head]bool
}

// holdingsOf counts the files that are new. If one has gone that thinning did not account for, it counts all again.
func (s *Store) holdingsOf(sealed []span) (holdings, error) {
	a, remain := &s.accounts, 0
	for i := range sealed {
		if a.counted[sealed[i].head] {
			remain++
		}
	}
	if remain == 0 || remain < len(a.counted) {
		*a = accounts{holdings{}, map[head]bool{}}
	}
	for i := range sealed {
		if !a.counted[sealed[i].head] {
			shares, err := s.sharesOf(&sealed[i])
			if err != nil {
				return nil, err
			}
			a.counted[sealed[i].head] = true
			a.held.add(shares, 1)
		}
	}
	return a.held, nil
}

// discount comes before a sealed file is replaced or removed. Should it stay after all, it is counted again.
func (s *Store) discount(segment *span) {
	if a := &s.accounts; a.counted[segment.head] {
		if _, shares, err := readTrailer(segment.path(s.dir)); err == nil {
			delete(a.counted, segment.head)
			a.held.add(shares, -1)
		}
	}
}

// sharesOf fails with ErrChanged if it has had to mend the file, or to set it aside.
func (s *Store) sharesOf(segment *span) ([]share, error) {
	_, shares, err := readTrailer(segment.path(s.dir))
	if damaged(err) {
		_, err = s.rewrite([]span{*segment}, segment)
		return nil, cmp.Or(err, ErrChanged)
	}
	return shares, err
}

// crowded chooses the next file to thin, and the tenants that lose their records in it. One with over half of all loses alone.
func (s *Store) crowded(sealed []span) (at int, losers []id.Tenant, _ error) {
	held, err := s.holdingsOf(sealed)
	if err != nil || len(sealed) == 0 {
		return 0, nil, err
	}
	current, begin := &s.sweep, held.levelling
	if owed := held.flooder(); owed != nil {
		current, begin = &s.flood, func() sweep { return sweep{owed: owed} }
		if !maps.EqualFunc(owed, s.flood.owed, func(_, _ int64) bool { return true }) {
			s.flood = sweep{}
		}
	}
	if at, losers, err = s.collect(current, sealed, held); losers != nil || err != nil {
		return at, losers, err
	}
	*current = begin()
	current.through = sealed[len(sealed)-1].Through
	return s.collect(current, sealed, held)
}

// collect moves a sweep on to the next file of which its debtors have enough.
func (s *Store) collect(w *sweep, sealed []span, held holdings) (at int, losers []id.Tenant, _ error) {
	for i := 0; i < len(sealed) && len(w.owed) > 0; i++ {
		if sealed[i].After < w.after || sealed[i].Through > w.through {
			continue
		}
		shares, err := s.sharesOf(&sealed[i])
		if err != nil {
			return 0, nil, err
		}
		w.after = sealed[i].Through
		file := holdings{}
		file.add(shares, 1)
		all := file.above(0)
		maps.DeleteFunc(file, func(t id.Tenant, _ int64) bool { return w.owed[t] == 0 || held[t] <= w.level })
		if leastGain*file.above(0) <= all {
			continue
		}
		for t, bytes := range file {
			losers, w.owed[t] = append(losers, t), w.owed[t]-bytes
			if w.owed[t] <= 0 {
				delete(w.owed, t)
			}
		}
		return i, losers, nil
	}
	return 0, nil, nil
}
