package usage

import (
	"cmp"
	"container/heap"
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// fronts is a heap of files, by the row that each is at and then by time.
type fronts []*file

func (h fronts) Len() int      { return len(h) }
func (h fronts) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h fronts) Less(i, j int) bool {
	return cmp.Or(h[i].row.Compare(h[j].row.Asset), cmp.Compare(h[i].From, h[j].From)) < 0
}
func (h *fronts) Push(f any) { *h = append(*h, f.(*file)) }
func (h *fronts) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRows visits, in order, all that some files have of each asset after a given one, until visit returns false.
func mergeRows(files []*file, after model.Asset, visit func(*row) bool) error {
	var open fronts
	for _, f := range files {
		if f.seek(after) {
			heap.Push(&open, f)
		}
	}
	for merged := new(row); len(open) > 0; {
		merged.reset(open[0].row.Asset)
		for len(open) > 0 && open[0].row.Asset == merged.Asset {
			r := &open[0].row
			if open[0].later && len(merged.tenantName) > 0 {
				r.tenantName, r.name = r.tenantName[:0], r.name[:0]
			}
			merged.add(r)
			if open[0].advance() {
				heap.Fix(&open, 0)
			} else {
				heap.Pop(&open)
			}
		}
		if !visit(merged) {
			break
		}
	}
	for _, f := range files {
		if f.err != nil {
			return f.err
		}
	}
	return nil
}

const (
	// settling is how far a sheet must be behind the newest before it is merged, or deleted for another. No leader replaces it by then.
	settling   = 5 * minute
	mostMerged = 128
)

// nextMerge returns some sheets that follow each other within a day, an hour or ten minutes that has ended, or else none.
func nextMerge(counted []sheet, ended Second) []sheet {
	for _, size := range [...]Second{day, hour, 10 * minute} {
		for i, first := range counted {
			end, n := (first.From/size+1)*size, 1
			for n < mostMerged && i+n < len(counted) && counted[i+n].From == counted[i+n-1].To && counted[i+n].From < end {
				n++
			}
			if n > 1 && max(end, counted[i+n-1].To) <= ended {
				return counted[i : i+n]
			}
		}
	}
	return nil
}

// merge writes the sheet that replaces some. Every controller would write the same.
func (s *Store) merge(ctx context.Context, parts []sheet) error {
	return s.reading(parts, func(files []*file) error {
		whole := slices.MaxFunc(parts, func(a, b sheet) int { return a.compare(b.rank) })
		whole.Period, whole.recorded, whole.reach = Period{parts[0].From, parts[len(parts)-1].To}, 0, 0
		var gaps []Period
		for _, f := range files {
			gaps = append(gaps, f.gaps()...)
			whole.recorded += f.recorded
			whole.reach = max(whole.reach, whole.From-f.speaksOf().From)
		}
		return s.write(whole, gaps, files[len(files)-1].handover(), func(add func(*row)) error {
			err := mergeRows(files, model.Asset{}, func(r *row) bool {
				r.joinCounts()
				add(r)
				return ctx.Err() == nil
			})
			return cmp.Or(err, ctx.Err())
		})
	})
}
