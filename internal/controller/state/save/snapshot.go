package save

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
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

type Frame struct {
	_    struct{} `cbor:",toarray"`
	Part []byte
	CRC  uint32
}

// Part holds some of the records. A record comes after those that it refers to.
type Part struct {
	Header  *Header        `cbor:"1,keyasint,omitempty"`
	Hosts   []model.Host   `cbor:"2,keyasint,omitempty"`
	Tenants []model.Tenant `cbor:"3,keyasint,omitempty"`
	Tokens  []*model.Token `cbor:"4,keyasint,omitempty"`
	End     bool           `cbor:"10,keyasint,omitempty"`
	// Layout comes with the header, and is that of the packed groups and VMs.
	Layout uint32 `cbor:"1200,keyasint,omitempty"`
	// These hold packed records, one after another.
	Groups   []byte `cbor:"11,keyasint,omitempty"`
	VMs      []byte `cbor:"12,keyasint,omitempty"`
	Requests []byte `cbor:"13,keyasint,omitempty"`
	Receipts []byte `cbor:"14,keyasint,omitempty"`
	// Ledger is the next piece of the ledger. All come before the header.
	Ledger   []byte            `cbor:"16,keyasint,omitempty"`
	Floating []*model.Floating `cbor:"17,keyasint,omitempty"`
	// These are packed as Receipts are. See receipts.
	RecentReceipts  []byte                  `cbor:"80,keyasint,omitempty"`
	LongAnswers     []byte                  `cbor:"81,keyasint,omitempty"`
	Operations      []model.StoredOperation `cbor:"30,keyasint,omitempty"`
	Debts           []*model.Debt           `cbor:"31,keyasint,omitempty"`
	UndatedReceipts []byte                  `cbor:"730,keyasint,omitempty"`
	Disks           []*model.Disk           `cbor:"70,keyasint,omitempty"`

	DiskSnapshots []*model.DiskSnapshot `cbor:"420,keyasint,omitempty"`
	Chores        []*model.Chore        `cbor:"1140,keyasint,omitempty"`
	Blocks        []*model.Block        `cbor:"465,keyasint,omitempty"`
}

type Header struct {
	Revision     revision.Number   `cbor:"1014,keyasint,omitempty"`
	Results      fingerprint.Sum   `cbor:"900,keyasint,omitempty"`
	Fingerprints []fingerprint.Sum `cbor:"901,keyasint,omitempty"`

	Ledger             []byte                           `cbor:"-"` // joined from the parts before it
	Issued             model.Counters                   `cbor:"2,keyasint"`
	Pools              []model.Pool                     `cbor:"3,keyasint,omitempty"`
	Freed              []policy.Addr                    `cbor:"4,keyasint,omitempty"`
	Images             []*model.Image                   `cbor:"5,keyasint,omitempty"`
	RemovedImages      [][32]byte                       `cbor:"75,keyasint,omitempty"`
	Repository         model.Repository                 `cbor:"420,keyasint,omitzero"`
	APICertificate     *model.APICertificate            `cbor:"1180,keyasint,omitzero"`
	Clock              model.Clock                      `cbor:"1080,keyasint,omitzero"`
	DefaultLimits      vm.Limits                        `cbor:"520,keyasint,omitzero"`
	Controllers        []*model.Controller              `cbor:"6,keyasint,omitempty"`
	ControllersChanged id.Version                       `cbor:"7,keyasint,omitempty"`
	Followers          map[id.Tenant][]id.Version       `cbor:"8,keyasint,omitempty"`
	Awaited            map[id.Tenant][]model.Awaited    `cbor:"20,keyasint,omitempty"`
	FormerPools        []model.FormerPool               `cbor:"21,keyasint,omitempty"`
	Network            model.Network                    `cbor:"370,keyasint,omitzero"`
	Retired            map[id.Tenant][]store.SecretMark `cbor:"80,keyasint,omitempty"`
	ForgottenFailure   id.Version                       `cbor:"61,keyasint,omitempty"`
	KeyTicks           []id.Version                     `cbor:"730,keyasint,omitempty"`
	KeyDates           []receipt.KeyDate                `cbor:"731,keyasint,omitempty"`
}

// Snapshot captures the state without copying its records or histories.
// The function that it returns may run while later commands apply, and writes the same bytes for the same state.
func Snapshot(s *store.Txn) func(io.Writer) error {
	s.Copying.Lock()
	ledger, frozen := s.StoredLedger.Snapshot(), s.Freeze()
	s.Copying.Unlock()
	requests, receipts := s.Requests.Recent, s.Receipts.Capture()
	recent, keyDates, long := s.Receipts.Recent.Capture(), s.Receipts.Recent.Dates, s.Receipts.Long.Capture()
	undated, keyTicks := s.Receipts.Undated.Capture(), s.Receipts.Undated.Ticks

	return func(out io.Writer) error {
		s := frozen
		head := Header{
			Issued: s.Issued, Pools: s.Pools(), Freed: s.Addresses.Freed, FormerPools: s.Addresses.Former, Network: s.Network, Images: s.StoredImages.Values(),
			Controllers: s.StoredControllers, ControllersChanged: s.ControllersChanged, KeyTicks: keyTicks, KeyDates: keyDates, RemovedImages: s.RemovedImages,
			ForgottenFailure: s.Operations.Forgotten, Repository: s.StoredRepository, DefaultLimits: s.StoredLimits, APICertificate: s.StoredCertificate, Clock: s.StoredClock,
			Followers: maps.Collect(s.Followers.All()), Retired: maps.Collect(s.Retired.All()), Awaited: maps.Collect(s.Awaited.All()),
		}
		head.Revision, head.Results, head.Fingerprints = s.StoredLedger.Revision(), s.StoredResults, s.Fingerprints()
		hosts := make([]model.Host, 0, s.StoredHosts.Len())
		for _, h := range store.ByKey(&s.StoredHosts) {
			hosts = append(hosts, h.Host)
		}
		tenants := make([]model.Tenant, 0, s.StoredTenants.Len())
		var blocks []*model.Block
		entries := store.ByKey(&s.StoredTenants)
		for _, t := range entries {
			tenants, blocks = append(tenants, t.Tenant), slices.AppendSeq(blocks, t.Blocks.All())
		}
		w := partWriter{out: model.Encoding.NewEncoder(out)}
		_, w.err = io.WriteString(out, Heading)
		for piece := range slices.Chunk(ledger(), packedPerPart) {
			w.write(Part{Ledger: piece})
		}
		w.write(Part{Header: &head, Layout: model.PackedLayout})
		writeAll(&w, hosts, func(some []model.Host) Part { return Part{Hosts: some} })
		writeAll(&w, s.StoredDisks.Values(), func(some []*model.Disk) Part { return Part{Disks: some} })
		writeAll(&w, tenants, func(some []model.Tenant) Part { return Part{Tenants: some} })
		writeAll(&w, s.Snapshots.All.Values(), func(some []*model.DiskSnapshot) Part { return Part{DiskSnapshots: some} })
		writeAll(&w, s.Snapshots.Chores.All.Values(), func(some []*model.Chore) Part { return Part{Chores: some} })
		writeAll(&w, store.ByKey(&s.StoredTokens), func(some []*model.Token) Part { return Part{Tokens: some} })
		writeAll(&w, store.ByKey(&s.Floating), func(some []*model.Floating) Part { return Part{Floating: some} })
		writeAll(&w, blocks, func(some []*model.Block) Part { return Part{Blocks: some} })
		writePages(&w, entries, (*store.TenantEntry).PackedGroups, func(b []byte) Part { return Part{Groups: b} })
		writePages(&w, entries, (*store.TenantEntry).PackedVMs, func(b []byte) Part { return Part{VMs: b} })
		writeAll(&w, slices.Collect(s.Operations.All.All()), func(some []model.StoredOperation) Part { return Part{Operations: some} })
		writeAll(&w, store.ByKey(&s.Operations.Debt), func(some []*model.Debt) Part { return Part{Debts: some} })
		writePacked(&w, requests, (*receipt.SeenRequest).Pack, func(b []byte) Part { return Part{Requests: b} })
		writeRuns(&w, receipts, func(b []byte) Part { return Part{Receipts: b} })
		writeRuns(&w, recent, func(b []byte) Part { return Part{RecentReceipts: b} })
		writeRuns(&w, long, func(b []byte) Part { return Part{LongAnswers: b} })
		writeRuns(&w, undated, func(b []byte) Part { return Part{UndatedReceipts: b} })
		w.write(Part{End: true})
		return w.err
	}
}

// partWriter uses its buffers again for each part.
type partWriter struct {
	out     *cbor.Encoder
	packer  model.Packer
	encoded bytes.Buffer
	err     error
}

func (w *partWriter) write(p Part) {
	w.encoded.Reset()
	if w.err == nil {
		w.err = model.Encoding.MarshalToBuffer(&p, &w.encoded)
	}
	if data := w.encoded.Bytes(); w.err == nil {
		w.err = w.out.Encode(Frame{Part: data, CRC: crc32.ChecksumIEEE(data)})
	}
}

// flush makes a part of what has been packed, if that is at least so many bytes.
func (w *partWriter) flush(least int, wrap func([]byte) Part) bool {
	if len(w.packer.Bytes) < least {
		return false
	}
	w.write(wrap(w.packer.Bytes))
	w.packer.Bytes = w.packer.Bytes[:0]
	return true
}

func writeAll[T any](w *partWriter, records []T, wrap func([]T) Part) {
	for some := range slices.Chunk(records, recordsPerPart) {
		w.write(wrap(some))
	}
}

func writePacked[T any](w *partWriter, records []T, pack func(*T, *model.Packer), wrap func([]byte) Part) {
	for i := range records {
		pack(&records[i], &w.packer)
		w.flush(packedPerPart, wrap)
	}
	w.flush(1, wrap)
}

// writePages copies records as the tenants' pages hold them.
func writePages(w *partWriter, tenants []*store.TenantEntry, records func(*store.TenantEntry) iter.Seq[[]byte], wrap func([]byte) Part) {
	for _, t := range tenants {
		for record := range records(t) {
			w.packer.Bytes = append(w.packer.Bytes, record...)
			w.flush(packedPerPart, wrap)
		}
	}
	w.flush(1, wrap)
}

func writeRuns(w *partWriter, runs []receipt.Run, wrap func([]byte) Part) {
	slices.SortStableFunc(runs, func(a, b receipt.Run) int { return cmp.Compare(a.Tenant, b.Tenant) })
	var last receipt.LastEntry
	for _, r := range runs {
		for i := range r.Marks {
			e := r.At(i)
			last.Pack(&w.packer, &r.Tenant, &e)
			if w.flush(packedPerPart, wrap) {
				last = receipt.LastEntry{}
			}
		}
	}
	w.flush(1, wrap)
}
