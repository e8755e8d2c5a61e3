// Package usage records what each VM has used, apart from the log and the history.
//
// Every controller compares frozen copies of its state once a second. The leader writes what it has seen, with the bytes that it has
// collected from hosts, as a sheet: a file for one period, which never changes. Controllers copy each other's sheets, and merge old ones.
// Of two sheets that claim the same second, only that of the later leader counts. So no second, and no batch of bytes, counts twice.
package usage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Second is a Unix time, or a length of time.
type Second int64

const (
	minute Second = 60
	hour          = 60 * minute
	day           = 24 * hour
	// retention is the longest that 13 months can be. Only recorded time counts towards it, so a wrong clock erases nothing.
	retention = 397 * day
)

// SecondOf drops the fraction.
func SecondOf(t time.Time) Second { return Second(t.Unix()) }

// When converts a date. No calendar reaches back to 1970.
func When(cal model.Calendar, date time.Time) Second {
	if date.Unix() <= 0 {
		return SecondOf(date)
	}
	return SecondOf(cal.When(model.DateOf(date)).Reading())
}

// Date is the inverse of When.
func (s Second) Date(cal model.Calendar) time.Time {
	if s <= 0 {
		return time.Unix(int64(s), 0).UTC()
	}
	return cal.Date(model.TimeOf(time.Unix(int64(s), 0))).Time()
}

// Period includes its start, and not its end.
type Period struct {
	From Second `cbor:"1,keyasint"`
	To   Second `cbor:"2,keyasint"`
}

func (p Period) length() Second         { return max(p.From, p.To) - p.From }
func (p Period) within(q Period) Period { return Period{max(p.From, q.From), min(p.To, q.To)} }
func (p Period) overlaps(q Period) bool { return p.within(q).length() > 0 }

// rank orders leaders. Terms start again at a restore, and versions do not.
type rank struct {
	version id.Version
	term    uint64
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.version, other.version), cmp.Compare(r.term, other.term))
}

// sheet is all that a file's name says. Its period starts where that of the sheet which it builds on ends.
type sheet struct {
	Period
	// recorded is its period's length, less its gaps.
	recorded Second
	rank
	// reach is how long before its period its first recounted span begins.
	reach Second
}

// speaksOf is the time in which its spans lie.
func (s sheet) speaksOf() Period { return Period{s.From - s.reach, s.To} }

func (s sheet) name() string {
	name := fmt.Sprintf("%d-%d-%d-%d-%d", s.From, s.To, s.recorded, s.version, s.term)
	if s.reach > 0 {
		name += fmt.Sprint("-", s.reach)
	}
	return name + ".sheet"
}

func parseSheet(name string) (s sheet, ok bool) {
	_, _ = fmt.Sscanf(name, "%d-%d-%d-%d-%d-%d", &s.From, &s.To, &s.recorded, &s.version, &s.term, &s.reach) // The last may be missing.
	return s, s.name() == name && s.length() > 0
}

func parseSheets(names []string) (sheets []sheet) {
	for _, name := range names {
		if s, ok := parseSheet(name); ok {
			sheets = append(sheets, s)
		}
	}
	return sheets
}

// tile returns the sheets that count, in order. None of them overlap. A merged sheet has the highest rank of its parts, and so replaces them.
func tile(lists ...[]sheet) (counted []sheet) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b sheet) int {
		return cmp.Or(b.compare(a.rank), cmp.Compare(b.length(), a.length()), cmp.Compare(a.From, b.From), cmp.Compare(a.recorded, b.recorded))
	})
	for _, s := range all {
		i, overlaps := slices.BinarySearchFunc(counted, s, func(c, s sheet) int {
			if c.overlaps(s.Period) {
				return 0
			}
			return cmp.Compare(c.From, s.From)
		})
		if !overlaps {
			counted = slices.Insert(counted, i, s)
		}
	}
	return counted
}

// horizon is the time up to which nothing need be kept.
func horizon(counted []sheet) Second {
	var newer Second
	for _, s := range slices.Backward(counted) {
		newer += s.recorded
		if newer >= retention {
			return s.From
		}
	}
	return 0
}

// newest returns the last sheet that has begun, or the zero value. Any later ones are an earlier release's or a lost cluster's, whose clocks were fast.
func newest(counted []sheet, now Second) (last sheet) {
	for _, s := range counted {
		if s.From < now {
			last = s
		}
	}
	return last
}

// holes returns the parts of a period that no sheet claims.
func holes(counted []sheet, in Period) (found []Period) {
	for _, s := range append(slices.Clip(counted), sheet{Period: Period{in.To, in.To}}) {
		if before := in.within(Period{in.From, s.From}); before.length() > 0 {
			found = append(found, before)
		}
		in.From = max(in.From, s.To)
	}
	return found
}
