package state

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Load reads what Snapshot wrote.
func Load(in io.Reader) (*State, error) {
	if err := readHeading(in); err != nil {
		return nil, err
	}
	return build(func(l *loader) error { return readParts(in, l.load) })
}

// build returns the state that holds the records which fill gives to a loader.
func build(fill func(*loader) error) (*State, error) {
	l := loader{State: New(), loadLedger: rollout.LoadLedger}
	l.loading = true
	err := fill(&l)
	if err == nil {
		err = l.index()
	}
	if err := l.finish(err); err != nil {
		return nil, err
	}
	l.loading = false
	for h := range l.hosts.Values() {
		l.listIfOpen(h)
	}
	l.indexAllAddresses()
	l.loaded = l.ledger.Version()
	return l.State, nil
}

// loader builds the large parts of a state side by side.
type loader struct {
	*State
	loadLedger func([]byte, revision.Number) (*rollout.Ledger, error)
	background errgroup.Group
	// These wait, in order, for the end of the snapshot.
	packed    []*part
	loadedVMs []*VM
}

// finish waits for the work in the background, and adds its error to another.
func (l *loader) finish(err error) error {
	if err := errors.Join(err, l.background.Wait()); err != nil {
		return fmt.Errorf("state: the snapshot is damaged or cut short: %w", err)
	}
	return nil
}

func readParts(in io.Reader, take func(*part) error) error {
	var ledger [][]byte
	for frames := decoding.NewDecoder(in); ; {
		var f frame
		p := new(part)
		if err := frames.Decode(&f); err != nil {
			return err
		}
		if crc32.ChecksumIEEE(f.Part) != f.CRC {
			return errors.New("a checksum does not match")
		}
		if err := decoding.Unmarshal(f.Part, p); err != nil {
			return err
		}
		if p.Ledger != nil {
			ledger = append(ledger, p.Ledger)
		}
		if p.Header != nil {
			p.Header.Ledger, ledger = slices.Concat(ledger...), nil
		}
		if err := take(p); err != nil || p.End {
			return err
		}
	}
}

func (l *loader) load(p *part) error {
	s := l.State
	if h := p.Header; h != nil {
		s.operations.forgotten = h.ForgottenFailure
		l.background.Go(func() (err error) {
			s.ledger, err = l.loadLedger(h.Ledger, h.Revision)
			return err
		})
		s.issued, s.addresses = h.Issued, addresses{h.Pools, h.Freed, h.FormerPools}
		s.clock, s.receipts.undated.ticks, s.receipts.recent.dates = h.Clock, h.KeyTicks, h.KeyDates
		s.network, s.results, s.savedAs = h.Network, h.Results, h.Fingerprints
		s.controllers, s.controllersChanged = h.Controllers, h.ControllersChanged
		s.followers, s.awaited, s.retired = cow.Collect(s.gen, h.Followers), cow.Collect(s.gen, h.Awaited), cow.Collect(s.gen, h.Retired)
		s.removedImages, s.repository, s.defaultLimits, s.apiCertificate = h.RemovedImages, h.Repository, h.DefaultLimits, h.APICertificate
		for _, image := range h.Images {
			s.images.Set(s.gen, fold.Text(image.Name), image)
		}
	}
	for _, h := range p.Hosts {
		s.storeHost(h)
	}
	for _, d := range p.Disks {
		if s.hosts.Get(d.Host) == nil {
			return fmt.Errorf("%s has no host", d.ID)
		}
		s.storeDisk(Diff[Disk]{After: d})
	}
	for _, t := range p.Tenants {
		t.Usage.DiskMiB = s.replacedMiB(t.ID)
		s.storeTenant(t)
	}
	for _, snapshot := range p.DiskSnapshots {
		s.storeSnapshot(Diff[DiskSnapshot]{After: snapshot})
	}
	for _, c := range p.Chores {
		s.storeChore(Diff[Chore]{After: c})
	}
	for _, t := range p.Tokens {
		s.storeToken(t)
	}
	for _, op := range p.Operations {
		s.storeOperation(op)
	}
	for _, owed := range p.Debts {
		s.loadDebt(owed)
	}
	for _, b := range p.Blocks {
		if s.tenants.Get(b.Tenant) == nil {
			return fmt.Errorf("a block of %s has no tenant", b.Flows.CIDR)
		}
		s.storeBlock(BlockChange{After: b})
	}
	for _, f := range p.Floating {
		if s.tenants.Get(f.Tenant) == nil {
			return fmt.Errorf("%s has no tenant", f.Addr)
		}
		s.storeFloating(f)
	}
	if len(p.VMs)+len(p.Requests)+len(p.Receipts)+len(p.RecentReceipts)+len(p.LongAnswers)+len(p.UndatedReceipts) > 0 {
		l.packed = append(l.packed, p)
	}
	return l.unpackGroups(p.Groups, s.storeLoadedGroup)
}

// index takes in the parts that have waited.
func (l *loader) index() error {
	l.background.Go(func() error {
		return l.eachPart(l.receipts.load)
	})
	l.background.Go(func() error {
		return l.eachPart(func(p *part) error { return unpackRequests(p.Requests, l.requests.add) })
	})
	vms, errs := make([][]*VM, len(l.packed)), make([]error, len(l.packed))
	parallel.For(len(l.packed), func(i int) {
		errs[i] = l.unpackVMs(l.packed[i].VMs, func(v *VM) { vms[i] = append(vms[i], v) })
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	all := slices.Concat(l.loadedVMs, slices.Concat(vms...))
	parallel.For(len(vmIndexes), func(i int) {
		for _, v := range all {
			vmIndexes[i](l.State, v, &noVM, v)
		}
	})
	return nil
}

func (l *loader) eachPart(load func(*part) error) error {
	for _, p := range l.packed {
		if err := load(p); err != nil {
			return err
		}
	}
	return nil
}

func (s *tenancy) storeLoadedGroup(g *Group) { s.storeGroup(Diff[Group]{After: g}) }

func (s *tenancy) checkGroup(g *Group) error {
	if s.tenants.Get(g.Tenant) == nil {
		return fmt.Errorf("%s has no tenant", g.ID)
	}
	return nil
}

func (l *loader) unpackGroups(packed []byte, take func(*Group)) error {
	return unpackChecked(packed, (*Group).pack, l.checkGroup, take)
}

func (l *loader) unpackVMs(packed []byte, take func(*VM)) error {
	return unpackChecked(packed, (*VM).pack, l.checkVM, take)
}

func unpackChecked[T any](packed []byte, pack func(*T, *packer), check func(*T) error, take func(*T)) error {
	return unpackAll(packed, func(p *packer) error {
		record := new(T)
		pack(record, p)
		err := check(record)
		if err == nil {
			take(record)
		}
		return err
	})
}

func unpackRequests(packed []byte, take func(seenRequest)) error {
	return unpackAll(packed, func(p *packer) error {
		var r seenRequest
		r.pack(p)
		take(r)
		return nil
	})
}

func (s *State) checkVM(v *VM) error {
	if s.tenants.Get(v.Tenant) == nil || s.hosts.Get(v.Host) == nil {
		return fmt.Errorf("%s has no tenant or no host", v.ID)
	}
	return nil
}

func unpackAll(packed []byte, one func(*packer) error) error {
	p := unpacker(packed)
	for len(p.bytes) > 0 {
		if err := one(p); err != nil {
			return err
		}
	}
	if p.damaged {
		return errors.New("a record is malformed")
	}
	return nil
}

// unpackRuns reads what writeRuns wrote.
func unpackRuns(packed []byte, add func(id.Tenant, packedEntry)) error {
	var last lastEntry
	return unpackAll(packed, func(p *packer) error {
		var t id.Tenant
		var e packedEntry
		last.pack(p, &t, &e)
		add(t, e)
		return nil
	})
}
