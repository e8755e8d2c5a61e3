package save

import (
	"cmp"
	"errors"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func writeRequests(w *partWriter, requests []receipt.SeenRequest) {
	wrap := func(b []byte) part { return part{Requests: b} }
	for i := range requests {
		requests[i].Pack(&w.packer)
		w.flush(store.BytesPerPart, wrap)
	}
	w.flush(1, wrap)
}

func writeRuns(w *partWriter, runs []receipt.Run, wrap func([]byte) part) {
	slices.SortStableFunc(runs, func(a, b receipt.Run) int { return cmp.Compare(a.Tenant, b.Tenant) })
	var last receipt.LastEntry
	for _, r := range runs {
		for i := range r.Marks {
			e := r.At(i)
			last.Pack(&w.packer, &r.Tenant, &e)
			if w.flush(store.BytesPerPart, wrap) {
				last = receipt.LastEntry{}
			}
		}
	}
	w.flush(1, wrap)
}

func loadRequests(s *store.Txn, p *part) error { return unpackRequests(p.Requests, s.Requests().Add) }

func loadReceipts(s *store.Txn, p *part) error {
	rs := s.Receipts()
	return errors.Join(unpackRuns(p.Receipts, rs.AddPacked), unpackRuns(p.RecentReceipts, rs.AddPackedRecent), unpackRuns(p.LongAnswers, rs.Long.Push),
		unpackRuns(p.UndatedReceipts, rs.Undated.AddPacked))
}

// checkReceipts fails where loadRequests or loadReceipts does.
func checkReceipts(p *part) error {
	errs := []error{unpackRequests(p.Requests, func(receipt.SeenRequest) {})}
	for _, packed := range [...][]byte{p.Receipts, p.RecentReceipts, p.LongAnswers, p.UndatedReceipts} {
		errs = append(errs, unpackRuns(packed, func(id.Tenant, receipt.PackedEntry) {}))
	}
	return errors.Join(errs...)
}

func unpackRequests(packed []byte, take func(receipt.SeenRequest)) error {
	return unpackAll(packed, func(p *model.Packer) error {
		var r receipt.SeenRequest
		r.Pack(p)
		take(r)
		return nil
	})
}

func unpackAll(packed []byte, one func(*model.Packer) error) error {
	p := model.Unpacker(packed)
	for len(p.Bytes) > 0 {
		if err := one(p); err != nil {
			return err
		}
	}
	if p.Damaged {
		return errors.New("a record is malformed")
	}
	return nil
}

// unpackRuns reads what writeRuns wrote.
func unpackRuns(packed []byte, add func(id.Tenant, receipt.PackedEntry)) error {
	var last receipt.LastEntry
	return unpackAll(packed, func(p *model.Packer) error {
		var t id.Tenant
		var e receipt.PackedEntry
		last.Pack(p, &t, &e)
		add(t, e)
		return nil
	})
}
