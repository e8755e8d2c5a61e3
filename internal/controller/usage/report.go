package usage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// View is the sheets that a report reads.
type View struct {
	store *Store
	// own is this controller's, and all is the cluster's.
	own, all []sheet
	// Through is the end of what can be reported. The newest sheet is left out, since it may never be committed.
	Through Second
}

// View asks the other controllers for their sheets, so that each gives the same answer.
func (k *Keeper) View(ctx context.Context) (*View, error) {
	found, err := k.polls.Join().Wait(ctx)
	if err != nil || found == nil {
		return nil, errors.New("this controller cannot learn what usage the cluster has recorded")
	}
	v := &View{store: k.Store, own: tile(found.own), all: found.counted()}
	v.Through = newest(v.all, SecondOf(k.Time())).From
	return v, nil
}

func (k *Keeper) pollForReports() *census {
	if found, err := k.poll(context.Background()); err == nil {
		return &found
	}
	return nil
}

// Query asks for one page of a report.
type Query struct {
	Period
	// Tenant or TenantName, which is folded, picks one tenant unless both are zero.
	Tenant     id.Tenant
	TenantName string
	// After is the last page's Next, or zero.
	After model.Asset
	Limit int
}

// Total is what one asset has used in a period.
type Total struct {
	model.Asset
	// TenantName and Name are its last in the period, or before it. A VM that lived for under a second may have no name.
	TenantName, Name string
	// TenantLabels are of the same time as its name.
	TenantLabels model.TenantLabels
	// Seconds has each of its model.Holds, times the seconds for which it held that.
	Seconds [len(model.Holds{})]uint64
	// Unknown counts the seconds for which it is not known whether the VM ran.
	Unknown    Second
	Traffic    vm.Traffic
	Incomplete bool
}

// Page is a part of a report.
type Page struct {
	Totals []Total
	// Next is zero on the last page.
	Next model.Asset
	// Gaps are the times with no record, in order. Only the first page has them.
	Gaps []Period
	// Untold are the times whose count may lack a VM that a host ran, or something that changed unwatched. They are likewise in order, and on the first page.
	Untold []Period
	// Begins is the start of the oldest record.
	Begins Second
}

// mostWork bounds the rows, spans and counts that one page reads.
const mostWork = 500_000

// Report takes a period that ends by Through. After an error, another controller may be able to answer.
func (v *View) Report(q Query) (page Page, _ error) {
	kept := q.within(Period{horizon(v.all), q.To})
	bears := func(s sheet) bool { return s.speaksOf().overlaps(kept) && s.From < v.Through }
	uncopied := func(in Period) bool { return lacks(v.own, v.all, in) || v.isDisplaced(in) }
	if uncopied(kept) || slices.ContainsFunc(v.all, func(s sheet) bool { return bears(s) && s.To > kept.To && uncopied(s.Period) }) {
		return page, errors.New("this controller has yet to copy some of that usage from the others")
	}
	if len(v.all) > 0 {
		page.Begins = max(v.all[0].From, horizon(v.all))
	}
	sheets := slices.DeleteFunc(slices.Clone(v.own), func(s sheet) bool { return !bears(s) })
	err := v.store.reading(sheets, func(files []*file) (err error) {
		if q.After == (model.Asset{}) {
			var counted []Period
			if page.Untold, counted, err = untoldIn(files, q.Period); err != nil {
				return err
			}
			page.Gaps = without(gapsOf(files, holes(sheets, q.Period), q.Period), counted)
		}
		for _, f := range files {
			f.later = !f.overlaps(kept)
		}
		work, names := 0, namer{View: v, period: q.Period}
		var unnamed error
		start := slices.MaxFunc([]model.Asset{q.After, {Tenant: max(q.Tenant, id.Fleet+1)}}, model.Asset.Compare)
		err = mergeRows(files, start, func(r *row) bool {
			if q.Tenant != 0 && r.Tenant != q.Tenant {
				return false
			}
			t, used := r.total(q.Period)
			if used {
				unnamed = names.name(&t)
				t.TenantName, t.TenantLabels = model.CutLabels(t.TenantName)
			}
			if used && (q.TenantName == "" || fold.Text(t.TenantName) == q.TenantName) {
				page.Totals = append(page.Totals, t)
			}
			work += 1 + len(r.spans) + len(r.counts) + len(files)/8
			if len(page.Totals) == q.Limit || work+names.work >= mostWork {
				page.Next = r.Asset
				return false
			}
			return unnamed == nil
		})
		return cmp.Or(err, unnamed)
	})
	return page, err
}

// isDisplaced reports whether a later leader than any of its own sheets' has written for the same time.
// A merged sheet that it has yet to copy is no obstacle, since it has the rank of one of its parts.
func (v *View) isDisplaced(in Period) bool {
	return slices.ContainsFunc(v.all, func(s sheet) bool {
		return s.overlaps(in) && !slices.ContainsFunc(v.own, func(own sheet) bool { return own.rank == s.rank && own.overlaps(s.Period) })
	})
}

func (r *row) total(in Period) (t Total, used bool) {
	for s := range r.overlay {
		used = used || s.overlaps(in)
		if s.evidence == unseen {
			t.Unknown += s.within(in).length()
		}
		for i, n := range s.holds {
			t.Seconds[i] += uint64(n) * uint64(s.within(in).length())
		}
	}
	for _, c := range r.counts {
		if c.overlaps(in) {
			t.Traffic = t.Traffic.Plus(c.until(in.To).Since(c.until(in.From)))
			used, t.Incomplete = true, t.Incomplete || c.incomplete
		}
	}
	if used {
		t.Asset, t.TenantName, t.Name = r.Asset, string(r.tenantName), string(r.name)
	}
	return t, used
}

// gapsOf joins those within some files to the holes between them.
func gapsOf(files []*file, gaps []Period, in Period) []Period {
	for _, f := range files {
		gaps = append(gaps, f.gaps()...)
	}
	return union(gaps, in)
}

// without returns the parts of some gaps that no counted time covers.
func without(gaps, counted []Period) (left []Period) {
	for _, gap := range gaps {
		for _, c := range append(union(counted, gap), Period{gap.To, gap.To}) {
			if gap.From < c.From {
				left = append(left, Period{gap.From, c.From})
			}
			gap.From = c.To
		}
	}
	return left
}

// union returns, in order, the parts of a period that some gaps cover.
func union(gaps []Period, in Period) (joined []Period) {
	slices.SortFunc(gaps, func(a, b Period) int { return cmp.Compare(a.From, b.From) })
	for _, gap := range gaps {
		switch gap, n := gap.within(in), len(joined); {
		case gap.length() == 0:
		case n > 0 && joined[n-1].To >= gap.From:
			joined[n-1].To = max(joined[n-1].To, gap.To)
		default:
			joined = append(joined, gap)
		}
	}
	return joined
}
