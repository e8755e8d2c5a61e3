package rollout

import (
	"bytes"
	"cmp"
	"fmt"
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
	table   *policy.Table
}

var storedDecoding = must(cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode())

// must is for errors that only a mistake in this package can cause.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Snapshot captures the ledger at the cost of a Freeze, and counts as a write to it. The function that it
// returns encodes the capture, the same on every replica, and can run beside later commands.
func (l Writer) Snapshot() func() []byte {
	s := storedLedger{
		Format: storedFormat, Epoch: l.epoch, Secret: l.secret, Version: l.version, Held: l.held, OnlyUpgrading: l.onlyUpgrading, Starts: l.starts,
		Network: l.network, NetworkAt: l.networkAt, Panel: l.panel, Previous: l.previous, Restorations: l.restorations, Former: l.former, Vacated: l.vacated, Leaving: l.leaving,
	}
	s.ReloadAt, s.Rotation, s.Network.Secrets = l.reloadAt, l.rotation, policy.Secrets{}
	p := l.Freeze().published
	l.snapshots++
	return func() []byte {
		s := s
		s.Hosts, s.Windows = make([]Host, 0, p.hosts.Len()), make([]storedWindow, 0, p.settled.Len()+p.rolling.Len())
		for h := range p.hosts.Values() {
			s.Hosts = append(s.Hosts, *h)
		}
		for t, w := range p.windows {
			s.Windows = append(s.Windows, storedWindow{Tenant: t, Pending: w.pending, Naming: w.naming, table: w.live})
		}
		slices.SortFunc(s.Hosts, func(a, b Host) int { return cmp.Compare(a.ID, b.ID) })
		slices.SortFunc(s.Windows, func(a, b storedWindow) int { return cmp.Compare(a.Tenant, b.Tenant) })
		size := 128 * len(s.Hosts) // a guess, so that the buffer seldom has to grow
		for i := range s.Windows {
			w := &s.Windows[i]
			w.Floor, w.Facts = w.table.Floor(), w.table.Encode()
			size += 32*(1+len(w.Pending)) + len(w.Facts)
		}
		out := bytes.NewBuffer(make([]byte, 0, size))
		return must(out, cbor.MarshalToBuffer(&s, out)).Bytes()
	}
}

// readLedger returns a ledger that has yet to take its windows in.
func readLedger(data []byte, at revision.Number) (Writer, []storedWindow, error) {
	var s storedLedger
	if err := storedDecoding.Unmarshal(data, &s); err != nil {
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

// CheckLedger is LoadLedger, but drops each window once it has been read.
func CheckLedger(data []byte, at revision.Number) (Writer, error) {
	l, windows, err := readLedger(data, at)
	errs := make([]error, len(windows))
	parallel.For(len(windows), func(i int) { errs[i] = windows[i].blame(l.loadWindow(&windows[i]).err) })
	return l, cmp.Or(err, cmp.Or(errs...))
}

func (s *storedWindow) blame(err error) error {
	if err != nil {
		return fmt.Errorf("reading the window of %s: %w", s.Tenant, err)
	}
	return nil
}

// LoadLedger reads what Snapshot encoded at a revision.
func LoadLedger(data []byte, at revision.Number) (Writer, error) {
	l, windows, err := readLedger(data, at)
	if err != nil {
		return Writer{}, err
	}
	loaded := make([]loadedWindow, len(windows))
	parallel.For(len(loaded), func(i int) { loaded[i] = l.loadWindow(&windows[i]) })
	for i, w := range loaded {
		if w.err != nil {
			return Writer{}, windows[i].blame(w.err)
		}
		*l.windows.At(w.tenant) = w.window
		l.republishWindow(w.window)
		if len(w.pending) > 0 {
			l.rolling[w.tenant] = w.window
		}
		for _, h := range w.forms {
			l.hold(w.window, h, +1)
		}
	}
	return l, nil
}

// loadedWindow is a window that the ledger and its hosts have yet to take in.
type loadedWindow struct {
	*window
	forms []*Host // the host of each form of a VM
	err   error
}

func (l *Ledger) loadWindow(s *storedWindow) loadedWindow {
	table, err := policy.LoadTable(s.Facts, s.Floor)
	if err != nil {
		return loadedWindow{err: err}
	}
	w := loadedWindow{window: l.windows.Get(s.Tenant), forms: make([]*Host, 0, table.Len())}
	if w.window == nil {
		w.window = newWindow(s.Tenant, nil)
	}
	w.table, w.pending, w.facts, w.encoded = table, s.Pending, s.Facts, len(s.Facts)
	w.naming = s.Naming
	w.listUnconfirmed()
	for i, p := range w.pending {
		w.edits, w.pending[i].scope = w.edits+p.Edits, &scope{all: true}
	}
	// Encode writes one PutVM for each form of a VM in the window.
	var d policy.Decoder
	for d.Reset(s.Facts); d.Next(); {
		if d.Op.Kind != policy.PutVM {
			continue
		}
		for host := range d.Op.VM.Hosts {
			h := l.hosts[host]
			if h == nil {
				return loadedWindow{err: fmt.Errorf("%s is on %s, which is unknown", d.Op.VM.ID, host)}
			}
			w.forms = append(w.forms, h)
			for _, g := range d.Op.VM.Groups {
				w.countMember(g, h.slot, +1)
			}
		}
	}
	w.indexRules()
	return w
}
