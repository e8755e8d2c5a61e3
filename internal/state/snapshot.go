package state

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/fold"
	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/policy"
	"github.com/palisade-cloud/palisade/internal/rollout"
)

// A snapshot is snapshotMagic, then frames. Each frame holds one part and its
// checksum, so neither writing nor loading holds all the records' bytes at once.
const (
	snapshotMagic  = "palisade state, format 1\n"
	recordsPerPart = 4096
)

type frame struct {
	_    struct{} `cbor:",toarray"`
	Part []byte
	CRC  uint32
}

// part holds some of the records. A record comes after those that it refers to.
type part struct {
	Header   *header                  `cbor:"1,keyasint,omitempty"`
	Hosts    []Host                   `cbor:"2,keyasint,omitempty"`
	Tenants  []Tenant                 `cbor:"3,keyasint,omitempty"`
	Tokens   []*Token                 `cbor:"4,keyasint,omitempty"`
	Groups   []*Group                 `cbor:"5,keyasint,omitempty"`
	VMs      []*VM                    `cbor:"6,keyasint,omitempty"`
	Requests []seenRequest            `cbor:"7,keyasint,omitempty"`
	Receipts []savedQueue[receipt]    `cbor:"8,keyasint,omitempty"`
	Audit    []savedQueue[AuditEntry] `cbor:"9,keyasint,omitempty"`
	End      bool                     `cbor:"10,keyasint,omitempty"`
}

type header struct {
	Ledger             []byte                     `cbor:"1,keyasint"`
	Issued             counters                   `cbor:"2,keyasint"`
	Pools              []Pool                     `cbor:"3,keyasint,omitempty"`
	Freed              []policy.Addr              `cbor:"4,keyasint,omitempty"`
	Images             []*Image                   `cbor:"5,keyasint,omitempty"`
	Controllers        []*Controller              `cbor:"6,keyasint,omitempty"`
	ControllersChanged id.Version                 `cbor:"7,keyasint,omitempty"`
	Followers          map[id.Tenant][]id.Version `cbor:"8,keyasint,omitempty"`
}

type savedQueue[T any] struct {
	Tenant  id.Tenant `cbor:"1,keyasint"`
	Entries []T       `cbor:"2,keyasint"`
	// tail continues Entries with copies of those that may yet be written to.
	tail []T
}

// Snapshot captures the state without copying its VMs, groups or histories.
// The function that it returns may run while later commands apply, and writes
// the same bytes for the same state.
func (s *State) Snapshot() func(io.Writer) error {
	s.copying.Lock()
	ledger, tokens, groups, vms := s.ledger.Snapshot(), s.tokens.Copy(), s.groups.Copy(), s.vms.Copy()
	s.copying.Unlock()
	head := header{
		Issued: s.issued, Pools: s.Pools(), Freed: s.addresses.freed, Images: s.images.Values(),
		Controllers: s.controllers, ControllersChanged: s.controllersChanged, Followers: maps.Clone(s.followers),
	}
	hosts := make([]Host, 0, len(s.hosts))
	for _, h := range s.hosts {
		hosts = append(hosts, h.Host)
	}
	tenants := make([]Tenant, 0, len(s.tenants))
	for _, t := range s.tenants {
		tenants = append(tenants, t.Tenant)
	}
	requests, receipts, trails := s.requests.recent, s.receipts.save(nil), s.audit.save(s.audit.pending)

	return func(out io.Writer) error {
		slices.SortFunc(hosts, func(a, b Host) int { return cmp.Compare(a.ID, b.ID) })
		slices.SortFunc(tenants, func(a, b Tenant) int { return cmp.Compare(a.ID, b.ID) })
		head.Ledger = ledger()
		w := partWriter{out: out}
		_, w.err = io.WriteString(out, snapshotMagic)
		w.write(part{Header: &head})
		writeAll(&w, hosts, func(some []Host) part { return part{Hosts: some} })
		writeAll(&w, tenants, func(some []Tenant) part { return part{Tenants: some} })
		writeAll(&w, tokens.Values(), func(some []*Token) part { return part{Tokens: some} })
		writeAll(&w, groups.Values(), func(some []*Group) part { return part{Groups: some} })
		writeAll(&w, vms.Values(), func(some []*VM) part { return part{VMs: some} })
		writeAll(&w, requests, func(some []seenRequest) part { return part{Requests: some} })
		writeQueues(&w, receipts, func(q []savedQueue[receipt]) part { return part{Receipts: q} })
		writeQueues(&w, trails, func(q []savedQueue[AuditEntry]) part { return part{Audit: q} })
		w.write(part{End: true})
		return w.err
	}
}

func (h *history[T]) save(pending map[id.Tenant][]id.Version) []savedQueue[T] {
	saved := make([]savedQueue[T], 0, len(h.queues))
	for t, q := range h.queues {
		settled, tail := q.entries, []T(nil)
		if versions := pending[t]; len(versions) > 0 {
			settled, tail = h.split(t, versions[0])
		}
		saved = append(saved, savedQueue[T]{t, settled, slices.Clone(tail)})
	}
	return saved
}

type partWriter struct {
	out io.Writer
	err error
}

func (w *partWriter) write(p part) {
	if w.err == nil {
		data := marshal(&p)
		w.err = encoding.NewEncoder(w.out).Encode(frame{Part: data, CRC: crc32.ChecksumIEEE(data)})
	}
}

func writeAll[T any](w *partWriter, records []T, wrap func([]T) part) {
	for some := range slices.Chunk(records, recordsPerPart) {
		w.write(wrap(some))
	}
}

func writeQueues[T any](w *partWriter, queues []savedQueue[T], wrap func([]savedQueue[T]) part) {
	slices.SortFunc(queues, func(a, b savedQueue[T]) int { return cmp.Compare(a.Tenant, b.Tenant) })
	var batch []savedQueue[T]
	entries := 0
	for i, q := range queues {
		q.Entries = append(slices.Clip(q.Entries), q.tail...)
		batch, entries = append(batch, q), entries+len(q.Entries)
		if entries >= recordsPerPart || i == len(queues)-1 {
			w.write(wrap(batch))
			batch, entries = batch[:0], 0
		}
	}
}

// Load reads what Snapshot wrote.
func Load(in io.Reader) (*State, error) {
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(in, magic); err != nil {
		return nil, fmt.Errorf("state: read the start of the snapshot: %w", err)
	}
	if string(magic) != snapshotMagic {
		return nil, fmt.Errorf("state: not a snapshot that this release can read: it starts with %q, not %q", magic, snapshotMagic)
	}
	s, frames := New(), decoding.NewDecoder(in)
	for {
		var f frame
		var p part
		err := frames.Decode(&f)
		if err == nil && crc32.ChecksumIEEE(f.Part) != f.CRC {
			err = errors.New("a checksum does not match")
		}
		if err == nil {
			err = decoding.Unmarshal(f.Part, &p)
		}
		if err == nil {
			err = s.load(&p)
		}
		if err != nil {
			return nil, fmt.Errorf("state: the snapshot is damaged or cut short: %w", err)
		}
		if p.End {
			return s, nil
		}
	}
}

func (s *State) load(p *part) (err error) {
	if h := p.Header; h != nil {
		if s.ledger, err = rollout.LoadLedger(h.Ledger); err != nil {
			return err
		}
		s.issued, s.addresses = h.Issued, addresses{h.Pools, h.Freed}
		s.controllers, s.controllersChanged = h.Controllers, h.ControllersChanged
		maps.Copy(s.followers, h.Followers)
		for _, image := range h.Images {
			s.images.Set(fold.Text(image.Name), image)
		}
	}
	for _, h := range p.Hosts {
		s.storeHost(h)
	}
	for _, t := range p.Tenants {
		s.storeTenant(t)
	}
	for _, t := range p.Tokens {
		s.storeToken(t)
	}
	for _, g := range p.Groups {
		if s.tenants[g.Tenant] == nil {
			return fmt.Errorf("%s has no tenant", g.ID)
		}
		s.storeGroup(Diff[Group]{After: g})
	}
	for _, v := range p.VMs {
		if s.tenants[v.Tenant] == nil || s.hosts[v.Host] == nil {
			return fmt.Errorf("%s has no tenant or no host", v.ID)
		}
		s.storeVM(Diff[VM]{After: v})
	}
	for _, r := range p.Requests {
		s.requests.add(r)
	}
	for _, q := range p.Receipts {
		for _, r := range q.Entries {
			s.receipts.add(q.Tenant, r)
		}
	}
	for _, q := range p.Audit {
		for _, e := range q.Entries {
			s.audit.add(q.Tenant, e)
		}
	}
	return nil
}
