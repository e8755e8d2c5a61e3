package save

import (
	"errors"
	"io"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// CheckSnapshot fails exactly where Load does. It drops the numerous kinds of record once it has checked them, and so needs
// a fraction of the memory. The ledger that it returns has no tenant's window.
func CheckSnapshot(in io.Reader) (*rollout.Ledger, model.Calendar, error) {
	if err := readHeading(in); err != nil {
		return nil, nil, err
	}
	l := loader{Txn: store.New(), loadLedger: rollout.CheckLedger}
	l.Loading = true
	err := l.finish(readParts(in, l.check))
	return l.StoredLedger, l.Calendar(), err
}

func (l *loader) check(p *Part) error {
	errs := []error{
		l.unpackGroups(p.Groups, func(*model.Group) {}), l.unpackVMs(p.VMs, func(*model.VM) {}), unpackRequests(p.Requests, func(receipt.SeenRequest) {}),
	}
	for _, receipts := range [...]*[]byte{&p.Receipts, &p.RecentReceipts, &p.LongAnswers, &p.UndatedReceipts} {
		errs = append(errs, unpackRuns(*receipts, func(id.Tenant, receipt.PackedEntry) {}))
		*receipts = nil
	}
	p.Groups, p.VMs, p.Requests = nil, nil, nil
	p.Tokens, p.Operations, p.Debts = nil, nil, nil // Load takes any that decode.
	return errors.Join(append(errs, l.load(p))...)
}
