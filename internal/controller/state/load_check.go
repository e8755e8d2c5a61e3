package state

import (
	"errors"
	"io"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// CheckSnapshot fails exactly where Load does. It drops the numerous kinds of record once it has checked them, and so needs
// a fraction of the memory. The ledger that it returns has no tenant's window.
func CheckSnapshot(in io.Reader) (*rollout.Ledger, Calendar, error) {
	if err := readHeading(in); err != nil {
		return nil, nil, err
	}
	l := loader{State: New(), loadLedger: rollout.CheckLedger}
	l.loading = true
	err := l.finish(readParts(in, l.check))
	return l.ledger, l.Calendar(), err
}

func (l *loader) check(p *part) error {
	errs := []error{
		l.unpackGroups(p.Groups, func(*Group) {}), l.unpackVMs(p.VMs, func(*VM) {}), unpackRequests(p.Requests, func(seenRequest) {}),
	}
	for _, receipts := range [...]*[]byte{&p.Receipts, &p.RecentReceipts, &p.LongAnswers, &p.UndatedReceipts} {
		errs = append(errs, unpackRuns(*receipts, func(id.Tenant, packedEntry) {}))
		*receipts = nil
	}
	p.Groups, p.VMs, p.Requests = nil, nil, nil
	p.Tokens, p.Operations, p.Debts = nil, nil, nil // Load takes any that decode.
	return errors.Join(append(errs, l.load(p))...)
}
