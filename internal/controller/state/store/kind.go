package store

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/pack"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// Kind is one kind of stored record. A snapshot holds its records in parts, so that no more than one part is encoded at a time.
type Kind interface {
	Key() int
	// Name is a plural, for messages.
	Name() string
	// Parts yields the same bytes for the same records. A part is valid until the next.
	Parts(*View) iter.Seq[[]byte]
	// Load stores the records of some parts. It decodes those side by side.
	Load(s *Txn, parts [][]byte) error
	// Check fails where Load does, but stores only what later checks need.
	Check(s *Txn, parts [][]byte) error

	fingerprint(s *View, rest func()) fingerprint.Sum
}

const (
	recordsPerPart = 1024
	// BytesPerPart is the size of a part of packed records after which no further record starts.
	BytesPerPart = 128 << 10
)

type kind[T any] struct {
	key  int
	name string
	// all lists the records in an order that depends on nothing else. They are saved as CBOR.
	all func(*View) []*T
	// size, for a kind whose records may be long, tells about how many bytes one has.
	size func(*T) int
	// A kind that tenants' pages hold has these instead. Its records are saved as they are packed there.
	inPages byte
	unpack  func(*T, *pack.Reader)

	// check, if there is one, refuses a record that cannot be stored. It may look only at kinds that are referredTo.
	check      func(*View, *T) error
	referredTo bool
	// One of these stores records that are being loaded, and indexes them as a command would.
	put    func(*Txn, *T)
	putAll func(*Txn, []*T)
	// sums, if there is one, replaces the fingerprints of all. Their order does not matter.
	sums func(*View) iter.Seq[fingerprint.Sum]
}

func (k *kind[T]) Key() int     { return k.key }
func (k *kind[T]) Name() string { return k.name }

func (k *kind[T]) fingerprint(s *View, rest func()) (total fingerprint.Sum) {
	const perRest = 64
	n := 0
	for sum := range k.fingerprints(s) {
		if total, n = total+sum, n+1; n%perRest == 0 {
			rest()
		}
	}
	return total
}

func (k *kind[T]) fingerprints(s *View) iter.Seq[fingerprint.Sum] {
	switch {
	case k.sums != nil:
		return k.sums(s)
	case k.inPages != 0:
		return s.sumsOfPages(k.inPages)
	}
	return sumsOf(slices.Values(k.all(s)), func(record *T) fingerprint.Sum { return fingerprint.Of(record) })
}

func (k *kind[T]) Parts(s *View) iter.Seq[[]byte] {
	if k.inPages != 0 {
		return s.partsOfPages(k.inPages)
	}
	return func(yield func([]byte) bool) {
		for rest := k.all(s); len(rest) > 0; {
			n := k.partLength(rest)
			if !yield(model.Marshal(rest[:n])) {
				return
			}
			rest = rest[n:]
		}
	}
}

// partLength is how many of some records go into the next part.
func (k *kind[T]) partLength(records []*T) (n int) {
	for bytes := 0; n < min(len(records), recordsPerPart) && bytes < BytesPerPart; n++ {
		if k.size != nil {
			bytes += k.size(records[n])
		}
	}
	return n
}

func (s *View) partsOfPages(kind byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var part []byte
		more := true
		eachPacked(s.AllTenants(), kind, func(record []byte) bool {
			if part = append(part, record...); len(part) >= BytesPerPart {
				more, part = yield(part), part[:0]
			}
			return more
		})
		if more && len(part) > 0 {
			yield(part)
		}
	}
}

func (k *kind[T]) Load(s *Txn, parts [][]byte) error {
	records, err := k.read(s.View, parts)
	if err == nil {
		k.store(s, records)
	}
	return err
}

func (k *kind[T]) Check(s *Txn, parts [][]byte) error {
	if k.referredTo {
		return k.Load(s, parts)
	}
	_, err := k.read(s.View, parts)
	return err
}

// read decodes the parts and checks their records.
func (k *kind[T]) read(s *View, parts [][]byte) ([]*T, error) {
	records, errs := make([][]*T, len(parts)), make([]error, len(parts))
	parallel.For(len(parts), func(i int) {
		if records[i], errs[i] = k.decode(parts[i]); errs[i] == nil {
			errs[i] = k.checkAll(s, records[i])
		}
	})
	return slices.Concat(records...), cmp.Or(errs...)
}

func (k *kind[T]) decode(part []byte) (records []*T, _ error) {
	if k.inPages == 0 {
		err := model.Decoding.Unmarshal(part, &records)
		return records, err
	}
	r := pack.NewSharingReader(part, longText)
	for r.More() {
		record := new(T)
		k.unpack(record, &r)
		records = append(records, record)
	}
	return records, r.End()
}

func (k *kind[T]) checkAll(s *View, records []*T) error {
	for _, record := range records {
		if record == nil {
			return fmt.Errorf("one of the %s is missing", k.name)
		}
		if k.check != nil {
			if err := k.check(s, record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (k *kind[T]) store(s *Txn, records []*T) {
	if k.putAll != nil {
		k.putAll(s, records)
		return
	}
	for _, record := range records {
		k.put(s, record)
	}
}

// Import is Kind.Load for records that are decoded already. The state keeps them.
func Import[T any](s *Txn, records []*T) error {
	k := Kinds[slices.IndexFunc(Kinds, func(k Kind) bool { _, is := k.(*kind[T]); return is })].(*kind[T])
	err := k.checkAll(s.View, records)
	if err == nil {
		k.store(s, records)
	}
	return err
}

// TenantList is the record of a kind of which each tenant has one list.
type TenantList[T any] struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	Items  []T       `cbor:"2,keyasint"`
}

// TenantLists returns those records, by tenant.
func TenantLists[T any](all iter.Seq2[id.Tenant, []T]) (lists []*TenantList[T]) {
	for t, items := range all {
		lists = append(lists, &TenantList[T]{t, items})
	}
	slices.SortFunc(lists, func(a, b *TenantList[T]) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return lists
}

func listKind[T any](key int, name string, lists func(*View) *cow.Map[id.Tenant, []T]) Kind {
	return &kind[TenantList[T]]{
		key: key, name: name,
		all: func(s *View) []*TenantList[T] { return TenantLists(lists(s).All()) },
		put: func(s *Txn, l *TenantList[T]) { setList(lists(s.View), s.gen, l.Tenant, l.Items) },
	}
}

// Pointers points to each of some records.
func Pointers[T any](records []T) []*T {
	pointers := make([]*T, len(records))
	for i := range records {
		pointers[i] = &records[i]
	}
	return pointers
}

func each[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
