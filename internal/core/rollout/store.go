package rollout

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

const storedFormat = 2

type storedLedger struct {
	Format    int            `cbor:"1,keyasint"`
	Epoch     id.Epoch       `cbor:"2,keyasint"`
	Secret    [32]byte       `cbor:"3,keyasint"`
	Version   id.Version     `cbor:"4,keyasint"`
	Held      bool           `cbor:"5,keyasint,omitempty"`
	Network   policy.Network `cbor:"6,keyasint"`
	NetworkAt id.Version     `cbor:"7,keyasint"`
	Panel     Panel          `cbor:"8,keyasint"`
	Previous  Panel          `cbor:"9,keyasint"`
	Hosts     []Host         `cbor:"10,keyasint"`
	Windows   []storedWindow `cbor:"11,keyasint"`
	Starts    Starts         `cbor:"13,keyasint,omitempty"`

	Restorations  []restoration `cbor:"60,keyasint,omitempty"`
	OnlyUpgrading bool          `cbor:"61,keyasint,omitempty"`
	Former        []Panel       `cbor:"140,keyasint,omitempty"`
	Vacated       []vacatedNAT  `cbor:"380,keyasint,omitempty"`
	Leaving       []leavingNAT  `cbor:"442,keyasint,omitempty"`
	ReloadAt      id.Version    `cbor:"900,keyasint,omitempty"`
	Rotation      rotation      `cbor:"370,keyasint,omitzero"`
}

type storedWindow struct {
	Tenant  id.Tenant  `cbor:"1,keyasint"`
	Floor   id.Version `cbor:"2,keyasint"`
	Facts   []byte     `cbor:"3,keyasint,omitempty"`
	Pending []pending  `cbor:"4,keyasint,omitempty"`
	Naming  Naming     `cbor:"5,keyasint,omitzero"`
	window  *window
}

var storedDecoding = must(cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode())

// must is for errors that only a mistake in this package can cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Snapshot captures the ledger at the cost of a Freeze, and counts as a write to it. What it returns
// encodes the capture a piece at a time, the same on every replica, and can run beside later commands. A piece is valid until the next.
func (l Writer) Snapshot() iter.Seq[[]byte] {
	s := storedLedger{
		Format: storedFormat, Epoch: l.epoch, Secret: l.secret, Version: l.version, Held: l.held, OnlyUpgrading: l.onlyUpgrading, Starts: l.starts,
		Network: l.network, NetworkAt: l.networkAt, Panel: l.panel, Previous: l.previous, Restorations: l.restorations, Former: l.former, Vacated: l.vacated, Leaving: l.leaving,
	}
	s.ReloadAt, s.Rotation, s.Network.Secrets = l.reloadAt, l.rotation, policy.Secrets{}
	p := l.Freeze().published
	return func(yield func([]byte) bool) {
		s := s
		s.Hosts = make([]Host, 0, p.hosts.Len())
		for h := range p.hosts.Values() {
			s.Hosts = append(s.Hosts, *h)
		}
		slices.SortFunc(s.Hosts, func(a, b Host) int { return cmp.Compare(a.ID, b.ID) })
		if yield(must(cbor.Marshal(&s))) {
			p.encodeWindows(yield)
		}
	}
}

// encodeWindows yields what follows a storedLedger: the windows that it lacks, one after another.
func (p *published) encodeWindows(yield func([]byte) bool) {
	const pieceSize = 64 << 10
	type entry struct {
		tenant id.Tenant
		window *window
	}
	all := make([]entry, 0, p.settled.Len()+p.rolling.Len())
	for t, w := range p.windows {
		all = append(all, entry{t, w})
	}
	slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.tenant, b.tenant) })
	var piece bytes.Buffer
	var stored storedWindow
	for i, e := range all {
		w := e.window
		stored = storedWindow{Tenant: e.tenant, Floor: w.floor, Facts: w.appendTo(stored.Facts[:0]), Pending: w.pending, Naming: w.naming}
		must(0, cbor.MarshalToBuffer(&stored, &piece))
		if piece.Len() >= pieceSize || i == len(all)-1 {
			if !yield(piece.Bytes()) {
				return
			}
			piece.Reset()
		}
	}
}

// readLedger returns a ledger that has yet to take its windows in.
func readLedger(data []byte, at revision.Number) (Writer, []storedWindow, error) {
	var s storedLedger
	rest, err := storedDecoding.UnmarshalFirst(data, &s)
	for err == nil && len(rest) > 0 {
		s.Windows = append(s.Windows, storedWindow{})
		rest, err = storedDecoding.UnmarshalFirst(rest, &s.Windows[len(s.Windows)-1])
	}
	if err != nil {
		return Writer{}, nil, fmt.Errorf("reading the ledger: %w", err)
	}
	if s.Format != storedFormat {
		return Writer{}, nil, fmt.Errorf("the ledger has format %d, and this release reads format %d", s.Format, storedFormat)
	}
	l := NewLedger()
	l.epoch, l.secret, l.version, l.held, l.starts = s.Epoch, s.Secret, s.Version, s.Held, s.Starts
	l.network, l.networkAt, l.panel, l.previous, l.restorations = s.Network, s.NetworkAt, s.Panel, s.Previous, s.Restorations
	l.former, l.vacated, l.leaving, l.onlyUpgrading, l.revision = s.Former, s.Vacated, s.Leaving, s.OnlyUpgrading, at
	l.reloadAt, l.rotation = s.ReloadAt, s.Rotation
	l.deriveSecrets()
	for i := range s.Hosts {
		l.insert(&s.Hosts[i])
	}
	return l, s.Windows, nil
}

// CheckLedger is LoadLedger, but only checks the windows.
func CheckLedger(data []byte, at revision.Number) (Writer, error) {
	l, _, err := readChecked(data, at)
	return l, err
}

func readChecked(data []byte, at revision.Number) (Writer, []storedWindow, error) {
	l, windows, err := readLedger(data, at)
	errs := make([]error, len(windows))
	parallel.For(len(windows), func(i int) { errs[i] = windows[i].blame(l.checkFacts(windows[i].Facts)) })
	return l, windows, cmp.Or(err, cmp.Or(errs...))
}

func (l *Ledger) checkFacts(ops []byte) error {
	var d policy.Decoder
	for d.Reset(ops); d.Next(); {
		for host := range d.Op.VM.Hosts {
			if d.Op.Kind == policy.PutVM && l.hosts[host] == nil {
				return fmt.Errorf("%s is on %s, which is unknown", d.Op.VM.ID, host)
			}
		}
	}
	return policy.CheckOps(ops)
}

func (s *storedWindow) blame(err error) error {
	if err != nil {
		return fmt.Errorf("reading the window of %s: %w", s.Tenant, err)
	}
	return nil
}

// LoadLedger reads what Snapshot encoded at a revision.
func LoadLedger(data []byte, at revision.Number) (Writer, error) {
	l, windows, err := readChecked(data, at)
	if err != nil {
		return Writer{}, err
	}
	parallel.For(len(windows), func(i int) { windows[i].window = l.loadWindow(&windows[i]) })
	for _, s := range windows {
		w := l.addWindow(s.window)
		if len(w.pending) > 0 {
			l.rolling[w.tenant] = struct{}{}
		}
		for _, member := range w.members {
			l.setTenant(l.slots[member], w.tenant, true)
		}
	}
	return l, nil
}

// loadWindow returns a draft that the ledger and its hosts have yet to take in. It writes to neither.
func (l *Ledger) loadWindow(s *storedWindow) *window {
	w := l.windows.Get(s.Tenant) // The fleet's has the hosts already.
	if w == nil {
		w = newWindow(s.Tenant)
	}
	w.floor, w.pending, w.naming = s.Floor, s.Pending, s.Naming
	w.listUnconfirmed()
	for i, p := range w.pending {
		w.edits, w.pending[i].scope = w.edits+p.Edits, &scope{all: true}
	}
	var d policy.Decoder
	for d.Reset(s.Facts); d.Next(); {
		op := &d.Op
		replaced := w.replaced(op)
		ends, starts := presences(op, &replaced)
		if l.loadCount(w, &starts, +1); d.Version > w.floor {
			w.beginChange(d.Version)
			w.apply(op, &ends)
		} else {
			w.setFact(op)
			l.loadCount(w, &ends, -1)
		}
	}
	if w.recent != nil {
		w.recent.ops = slices.Clone(policy.After(s.Facts, w.floor))
	}
	w.members = appendSet[slot](nil, &w.index, holders)
	return w
}

// loadCount is count, but tells the hosts and the events nothing.
func (l *Ledger) loadCount(w *window, p *presence, delta int32) {
	if p.empty() {
		return
	}
	for host := range p.vm.Hosts {
		at := uint32(l.hosts[host].slot)
		if !p.onlyGroups {
			w.index.count(holders, at, delta)
		}
		for _, g := range p.vm.Groups {
			w.index.count(hostsOf(g), at, delta)
		}
	}
}
