package save

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Load reads what Snapshot wrote.
func Load(in io.Reader) (*store.Txn, error) {
	l := loader{txn: store.NewForLoading(), loadLedger: rollout.LoadLedger, loadKind: store.Kind.Load, keepsReceipts: true}
	if err := l.read(in); err != nil {
		return nil, err
	}
	l.header.giveTo(l.txn)
	return l.txn, nil
}

// CheckSnapshot fails exactly where Load does. It drops the numerous kinds of record once it has checked them, and so needs
// a fraction of the memory. The ledger that it returns has no tenant's window.
func CheckSnapshot(in io.Reader) (*rollout.Ledger, model.Calendar, error) {
	l := loader{txn: store.NewForLoading(), loadLedger: rollout.CheckLedger, loadKind: store.Kind.Check}
	if err := l.read(in); err != nil {
		return nil, nil, err
	}
	return l.txn.View.Ledger(), l.txn.Calendar(), nil
}

// giveTo finishes the loading of a state.
func (h *header) giveTo(s *store.Txn) {
	s.Receipts().Undated.Ticks, s.Receipts().Recent.Dates = h.KeyTicks, h.KeyDates
	s.SetResults(h.Results)
	s.FinishLoading(h.Fingerprints)
}

// partsAtOnce of a kind are decoded side by side. They then take some tens of megabytes.
const partsAtOnce = 32

// loader builds the ledger, the receipts, the requests and the records side by side.
type loader struct {
	txn           *store.Txn
	loadLedger    func([]byte, revision.Number) (rollout.Writer, error)
	loadKind      func(store.Kind, *store.Txn, [][]byte) error
	keepsReceipts bool

	header     *header
	background errgroup.Group
	// These wait for the header.
	ledger   [][]byte
	receipts []*part
	// These are of one kind, and wait for more of it.
	kind    int
	records [][]byte
}

func (l *loader) read(in io.Reader) error {
	if err := readHeading(in); err != nil {
		return err
	}
	if err := errors.Join(readParts(in, l.take), l.background.Wait()); err != nil {
		return fmt.Errorf("state: the snapshot is damaged or cut short: %w", err)
	}
	return nil
}

func readParts(in io.Reader, take func(*part) error) error {
	for frames := model.Decoding.NewDecoder(in); ; {
		var f Frame
		p := new(part)
		if err := frames.Decode(&f); err != nil {
			return err
		}
		if crc32.ChecksumIEEE(f.Part) != f.CRC {
			return errors.New("a checksum does not match")
		}
		if err := model.Decoding.Unmarshal(f.Part, p); err != nil {
			return err
		}
		if err := take(p); err != nil || p.End {
			return err
		}
	}
}

func (l *loader) take(p *part) error {
	switch followsHeader := p.Kind != 0 || p.End; {
	case followsHeader != (l.header != nil):
		return errors.New("its parts are out of order")
	case followsHeader:
		return l.takeRecords(p)
	case p.Header != nil:
		return l.takeHeader(p.Header)
	case p.Ledger != nil:
		l.ledger = append(l.ledger, p.Ledger)
	case l.keepsReceipts:
		l.receipts = append(l.receipts, p)
	default:
		return checkReceipts(p)
	}
	return nil
}

func (l *loader) takeHeader(h *header) error {
	if h.Layout != model.PackedLayout {
		return errors.New("its groups, VMs and answers were packed by a build with other fields")
	}
	ledger, receipts := slices.Concat(l.ledger...), l.receipts
	l.header, l.ledger, l.receipts = h, nil, nil
	l.background.Go(func() error {
		loaded, err := l.loadLedger(ledger, h.Revision)
		if err == nil {
			l.txn.SetLedger(loaded)
		}
		return err
	})
	for _, load := range [...]func(*store.Txn, *part) error{loadReceipts, loadRequests} {
		l.background.Go(func() error {
			for _, p := range receipts {
				if err := load(l.txn, p); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return nil
}

// takeRecords takes the end too, which is of no kind.
func (l *loader) takeRecords(p *part) error {
	if len(l.records) == partsAtOnce || len(l.records) > 0 && (p.Kind != l.kind || p.End) {
		i := slices.IndexFunc(store.Kinds, func(k store.Kind) bool { return k.Key() == l.kind })
		if i < 0 {
			return fmt.Errorf("it has records of the unknown kind %d", l.kind)
		}
		if err := l.loadKind(store.Kinds[i], l.txn, l.records); err != nil {
			return err
		}
		l.records = nil
	}
	l.kind, l.records = p.Kind, append(l.records, p.Records)
	return nil
}
