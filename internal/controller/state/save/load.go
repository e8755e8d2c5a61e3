package save

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/pack"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Load reads what Snapshot wrote.
func Load(in io.Reader) (*store.Txn, error) {
	if err := readHeading(in); err != nil {
		return nil, err
	}
	return build(func(l *loader) error { return readParts(in, l.load) })
}

// build returns the state that holds the records which fill gives to a loader.
func build(fill func(*loader) error) (*store.Txn, error) {
	l := loader{Txn: store.New(), loadLedger: rollout.LoadLedger}
	l.Loading = true
	err := fill(&l)
	if err == nil {
		err = l.index()
	}
	if err := l.finish(err); err != nil {
		return nil, err
	}
	l.Loading = false
	for h := range l.StoredHosts.Values() {
		l.ListIfOpen(h)
	}
	l.IndexAllAddresses()
	l.Loaded = l.StoredLedger.Version()
	return l.Txn, nil
}

// loader builds the large parts of a state side by side.
type loader struct {
	*store.Txn
	loadLedger func([]byte, revision.Number) (*rollout.Ledger, error)
	background errgroup.Group
	// These wait, in order, for the end of the snapshot.
	packed    []*Part
	loadedVMs []*model.VM
}

// finish waits for the work in the background, and adds its error to another.
func (l *loader) finish(err error) error {
	if err := errors.Join(err, l.background.Wait()); err != nil {
		return fmt.Errorf("state: the snapshot is damaged or cut short: %w", err)
	}
	return nil
}

func readParts(in io.Reader, take func(*Part) error) error {
	var ledger [][]byte
	for frames := model.Decoding.NewDecoder(in); ; {
		var f Frame
		p := new(Part)
		if err := frames.Decode(&f); err != nil {
			return err
		}
		if crc32.ChecksumIEEE(f.Part) != f.CRC {
			return errors.New("a checksum does not match")
		}
		if err := model.Decoding.Unmarshal(f.Part, p); err != nil {
			return err
		}
		if p.Ledger != nil {
			ledger = append(ledger, p.Ledger)
		}
		if p.Header != nil {
			if p.Layout != model.PackedLayout {
				return errors.New("its groups and VMs were packed by a build with other fields")
			}
			p.Header.Ledger, ledger = slices.Concat(ledger...), nil
		}
		if err := take(p); err != nil || p.End {
			return err
		}
	}
}

func (l *loader) load(p *Part) error {
	s := l.Txn
	if h := p.Header; h != nil {
		s.Operations.Forgotten = h.ForgottenFailure
		l.background.Go(func() (err error) {
			s.StoredLedger, err = l.loadLedger(h.Ledger, h.Revision)
			return err
		})
		s.Issued, s.Addresses = h.Issued, store.Addresses{Pools: h.Pools, Freed: h.Freed, Former: h.FormerPools}
		s.StoredClock, s.Receipts.Undated.Ticks, s.Receipts.Recent.Dates = h.Clock, h.KeyTicks, h.KeyDates
		s.Network, s.StoredResults, s.SavedAs = h.Network, h.Results, h.Fingerprints
		s.StoredControllers, s.ControllersChanged = h.Controllers, h.ControllersChanged
		s.Followers, s.Awaited, s.Retired = cow.Collect(s.Gen, h.Followers), cow.Collect(s.Gen, h.Awaited), cow.Collect(s.Gen, h.Retired)
		s.RemovedImages, s.StoredRepository, s.StoredLimits, s.StoredCertificate = h.RemovedImages, h.Repository, h.DefaultLimits, h.APICertificate
		for _, image := range h.Images {
			s.StoredImages.Set(s.Gen, fold.Text(image.Name), image)
		}
	}
	for _, h := range p.Hosts {
		s.StoreHost(h)
	}
	for _, d := range p.Disks {
		if s.StoredHosts.Get(d.Host) == nil {
			return fmt.Errorf("%s has no host", d.ID)
		}
		s.StoreDisk(model.Diff[model.Disk]{After: d})
	}
	for _, t := range p.Tenants {
		t.Usage.DiskMiB = s.ReplacedMiB(t.ID)
		s.StoreTenant(t)
	}
	for _, snapshot := range p.DiskSnapshots {
		s.StoreSnapshot(model.Diff[model.DiskSnapshot]{After: snapshot})
	}
	for _, c := range p.Chores {
		s.StoreChore(model.Diff[model.Chore]{After: c})
	}
	for _, t := range p.Tokens {
		s.StoreToken(t)
	}
	for _, op := range p.Operations {
		s.StoreOperation(op)
	}
	for _, owed := range p.Debts {
		s.LoadDebt(owed)
	}
	for _, b := range p.Blocks {
		if s.StoredTenants.Get(b.Tenant) == nil {
			return fmt.Errorf("a block of %s has no tenant", b.Flows.CIDR)
		}
		s.StoreBlock(model.BlockChange{After: b})
	}
	for _, f := range p.Floating {
		if s.StoredTenants.Get(f.Tenant) == nil {
			return fmt.Errorf("%s has no tenant", f.Addr)
		}
		s.StoreFloating(f)
	}
	if len(p.VMs)+len(p.Requests)+len(p.Receipts)+len(p.RecentReceipts)+len(p.LongAnswers)+len(p.UndatedReceipts) > 0 {
		l.packed = append(l.packed, p)
	}
	return l.unpackGroups(p.Groups, s.StoreLoadedGroup)
}

// index takes in the parts that have waited.
func (l *loader) index() error {
	l.background.Go(func() error {
		return l.eachPart(func(p *Part) error { return loadReceipts(l.Receipts, p) })
	})
	l.background.Go(func() error {
		return l.eachPart(func(p *Part) error { return unpackRequests(p.Requests, l.Requests.Add) })
	})
	l.storeVMs(l.loadedVMs)
	const partsAtOnce = 32 // Unpacked, they are some tens of megabytes.
	for parts := range slices.Chunk(l.packed, partsAtOnce) {
		vms, errs := make([][]*model.VM, len(parts)), make([]error, len(parts))
		parallel.For(len(parts), func(i int) {
			errs[i] = l.unpackVMs(parts[i].VMs, func(v *model.VM) { vms[i] = append(vms[i], v) })
		})
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		l.storeVMs(slices.Concat(vms...))
	}
	return nil
}

func (l *loader) storeVMs(vms []*model.VM) {
	parallel.For(len(store.VMIndexes), func(i int) {
		for _, v := range vms {
			store.VMIndexes[i](l.Txn, v, &store.NoVM, v)
		}
	})
}

func (l *loader) eachPart(load func(*Part) error) error {
	for _, p := range l.packed {
		if err := load(p); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) unpackGroups(packed []byte, take func(*model.Group)) error {
	return unpackChecked(packed, (*model.Group).Unpack, l.CheckGroup, take)
}

func (l *loader) unpackVMs(packed []byte, take func(*model.VM)) error {
	return unpackChecked(packed, (*model.VM).Unpack, l.CheckVM, take)
}

func unpackChecked[T any](packed []byte, unpack func(*T, *pack.Reader), check func(*T) error, take func(*T)) error {
	r := pack.NewSharingReader(packed)
	for r.More() {
		record := new(T)
		unpack(record, &r)
		if err := check(record); err != nil {
			return err
		}
		take(record)
	}
	return r.End()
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

func loadReceipts(rs *receipt.Receipts, p *Part) error {
	return errors.Join(unpackRuns(p.Receipts, rs.AddPacked), unpackRuns(p.RecentReceipts, rs.AddPackedRecent), unpackRuns(p.LongAnswers, rs.Long.Push),
		unpackRuns(p.UndatedReceipts, rs.Undated.AddPacked))
}
