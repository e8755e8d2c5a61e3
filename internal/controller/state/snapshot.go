package state

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A snapshot is its heading, then frames. Each frame holds one part and its
// checksum, so writing never holds all the records' bytes at once.
const (
	recordsPerPart = 1024
	packedPerPart  = 128 << 10 // bytes, after which no further record starts
)

type frame struct {
	_    struct{} `cbor:",toarray"`
	Part []byte
	CRC  uint32
}

// part holds some of the records. A record comes after those that it refers to.
type part struct {
	Header  *header  `cbor:"1,keyasint,omitempty"`
	Hosts   []Host   `cbor:"2,keyasint,omitempty"`
	Tenants []Tenant `cbor:"3,keyasint,omitempty"`
	Tokens  []*Token `cbor:"4,keyasint,omitempty"`
	End     bool     `cbor:"10,keyasint,omitempty"`
	// These hold packed records, one after another.
	Groups   []byte `cbor:"11,keyasint,omitempty"`
	VMs      []byte `cbor:"12,keyasint,omitempty"`
	Requests []byte `cbor:"13,keyasint,omitempty"`
	Receipts []byte `cbor:"14,keyasint,omitempty"`
	// Ledger is the next piece of the ledger. All come before the header.
	Ledger   []byte      `cbor:"16,keyasint,omitempty"`
	Floating []*Floating `cbor:"17,keyasint,omitempty"`
	// These are packed as Receipts are. See receipts.
	RecentReceipts  []byte      `cbor:"80,keyasint,omitempty"`
	LongAnswers     []byte      `cbor:"81,keyasint,omitempty"`
	Operations      []operation `cbor:"30,keyasint,omitempty"`
	Debts           []*debt     `cbor:"31,keyasint,omitempty"`
	UndatedReceipts []byte      `cbor:"730,keyasint,omitempty"`
	Disks           []*Disk     `cbor:"70,keyasint,omitempty"`

	DiskSnapshots []*DiskSnapshot `cbor:"420,keyasint,omitempty"`
	Chores        []*Chore        `cbor:"1140,keyasint,omitempty"`
	Blocks        []*Block        `cbor:"465,keyasint,omitempty"`
}

type header struct {
	Revision     revision.Number   `cbor:"1014,keyasint,omitempty"`
	Results      fingerprint.Sum   `cbor:"900,keyasint,omitempty"`
	Fingerprints []fingerprint.Sum `cbor:"901,keyasint,omitempty"`

	Ledger             []byte                     `cbor:"-"` // joined from the parts before it
	Issued             counters                   `cbor:"2,keyasint"`
	Pools              []Pool                     `cbor:"3,keyasint,omitempty"`
	Freed              []policy.Addr              `cbor:"4,keyasint,omitempty"`
	Images             []*Image                   `cbor:"5,keyasint,omitempty"`
	RemovedImages      [][32]byte                 `cbor:"75,keyasint,omitempty"`
	Repository         Repository                 `cbor:"420,keyasint,omitzero"`
	APICertificate     *APICertificate            `cbor:"1180,keyasint,omitzero"`
	Clock              Clock                      `cbor:"1080,keyasint,omitzero"`
	DefaultLimits      vm.Limits                  `cbor:"520,keyasint,omitzero"`
	Controllers        []*Controller              `cbor:"6,keyasint,omitempty"`
	ControllersChanged id.Version                 `cbor:"7,keyasint,omitempty"`
	Followers          map[id.Tenant][]id.Version `cbor:"8,keyasint,omitempty"`
	Awaited            map[id.Tenant][]awaited    `cbor:"20,keyasint,omitempty"`
	FormerPools        []formerPool               `cbor:"21,keyasint,omitempty"`
	Network            network                    `cbor:"370,keyasint,omitzero"`
	Retired            map[id.Tenant][]secretMark `cbor:"80,keyasint,omitempty"`
	ForgottenFailure   id.Version                 `cbor:"61,keyasint,omitempty"`
	KeyTicks           []id.Version               `cbor:"730,keyasint,omitempty"`
	KeyDates           []keyDate                  `cbor:"731,keyasint,omitempty"`
}

// Snapshot captures the state without copying its records or histories. It needs the applier's state, and not a frozen copy.
// The function that it returns may run while later commands apply, and writes the same bytes for the same state.
func (s *State) Snapshot() func(io.Writer) error {
	s.copying.Lock()
	ledger, frozen := s.ledger.Snapshot(), s.Freeze()
	s.copying.Unlock()
	requests, receipts := s.requests.recent, s.receipts.capture()
	recent, keyDates, long := s.receipts.recent.capture(), s.receipts.recent.dates, s.receipts.long.capture()
	undated, keyTicks := s.receipts.undated.capture(), s.receipts.undated.ticks

	return func(out io.Writer) error {
		s := frozen
		head := header{
			Issued: s.issued, Pools: s.Pools(), Freed: s.addresses.freed, FormerPools: s.addresses.former, Network: s.network, Images: s.images.Values(),
			Controllers: s.controllers, ControllersChanged: s.controllersChanged, KeyTicks: keyTicks, KeyDates: keyDates, RemovedImages: s.removedImages,
			ForgottenFailure: s.operations.forgotten, Repository: s.repository, DefaultLimits: s.defaultLimits, APICertificate: s.apiCertificate, Clock: s.clock,
			Followers: maps.Collect(s.followers.All()), Retired: maps.Collect(s.retired.All()), Awaited: maps.Collect(s.awaited.All()),
		}
		head.Revision, head.Results, head.Fingerprints = s.ledger.Revision(), s.results, s.fingerprints()
		hosts := make([]Host, 0, s.hosts.Len())
		for _, h := range byKey(&s.hosts) {
			hosts = append(hosts, h.Host)
		}
		tenants := make([]Tenant, 0, s.tenants.Len())
		var blocks []*Block
		for _, t := range byKey(&s.tenants) {
			tenants, blocks = append(tenants, t.Tenant), slices.AppendSeq(blocks, t.blocks.All())
		}
		w := partWriter{out: encoding.NewEncoder(out)}
		_, w.err = io.WriteString(out, heading)
		for piece := range slices.Chunk(ledger(), packedPerPart) {
			w.write(part{Ledger: piece})
		}
		w.write(part{Header: &head})
		writeAll(&w, hosts, func(some []Host) part { return part{Hosts: some} })
		writeAll(&w, s.disks.Values(), func(some []*Disk) part { return part{Disks: some} })
		writeAll(&w, tenants, func(some []Tenant) part { return part{Tenants: some} })
		writeAll(&w, s.snapshots.all.Values(), func(some []*DiskSnapshot) part { return part{DiskSnapshots: some} })
		writeAll(&w, s.snapshots.chores.all.Values(), func(some []*Chore) part { return part{Chores: some} })
		writeAll(&w, byKey(&s.tokens), func(some []*Token) part { return part{Tokens: some} })
		writeAll(&w, byKey(&s.floating), func(some []*Floating) part { return part{Floating: some} })
		writeAll(&w, blocks, func(some []*Block) part { return part{Blocks: some} })
		writePacked(&w, byKey(&s.groups), func(g **Group, p *packer) { (*g).pack(p) }, func(b []byte) part { return part{Groups: b} })
		writePacked(&w, byKey(&s.vms), func(v **VM, p *packer) { (*v).pack(p) }, func(b []byte) part { return part{VMs: b} })
		writeAll(&w, slices.Collect(s.operations.all.All()), func(some []operation) part { return part{Operations: some} })
		writeAll(&w, byKey(&s.operations.debt), func(some []*debt) part { return part{Debts: some} })
		writePacked(&w, requests, (*seenRequest).pack, func(b []byte) part { return part{Requests: b} })
		writeRuns(&w, receipts, func(b []byte) part { return part{Receipts: b} })
		writeRuns(&w, recent, func(b []byte) part { return part{RecentReceipts: b} })
		writeRuns(&w, long, func(b []byte) part { return part{LongAnswers: b} })
		writeRuns(&w, undated, func(b []byte) part { return part{UndatedReceipts: b} })
		w.write(part{End: true})
		return w.err
	}
}

// partWriter uses its buffers again for each part.
type partWriter struct {
	out     *cbor.Encoder
	packer  packer
	encoded bytes.Buffer
	err     error
}

func (w *partWriter) write(p part) {
	w.encoded.Reset()
	if w.err == nil {
		w.err = encoding.MarshalToBuffer(&p, &w.encoded)
	}
	if data := w.encoded.Bytes(); w.err == nil {
		w.err = w.out.Encode(frame{Part: data, CRC: crc32.ChecksumIEEE(data)})
	}
}

// flush makes a part of what has been packed, if that is at least so many bytes.
func (w *partWriter) flush(least int, wrap func([]byte) part) bool {
	if len(w.packer.bytes) < least {
		return false
	}
	w.write(wrap(w.packer.bytes))
	w.packer.bytes = w.packer.bytes[:0]
	return true
}

func writeAll[T any](w *partWriter, records []T, wrap func([]T) part) {
	for some := range slices.Chunk(records, recordsPerPart) {
		w.write(wrap(some))
	}
}

func writePacked[T any](w *partWriter, records []T, pack func(*T, *packer), wrap func([]byte) part) {
	for i := range records {
		pack(&records[i], &w.packer)
		w.flush(packedPerPart, wrap)
	}
	w.flush(1, wrap)
}

func writeRuns(w *partWriter, runs []run, wrap func([]byte) part) {
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(a.tenant, b.tenant) })
	var last lastEntry
	for _, r := range runs {
		for i := range r.marks {
			e := r.at(i)
			last.pack(&w.packer, &r.tenant, &e)
			if w.flush(packedPerPart, wrap) {
				last = lastEntry{}
			}
		}
	}
	w.flush(1, wrap)
}
