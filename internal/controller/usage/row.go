package usage

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// row is all that a sheet has of one asset. Its memory is used again for the next.
type row struct {
	model.Asset
	// The tenant's labels follow its name: see model.CutLabels.
	tenantName, name []byte
	spans            []span
	counts           []count
}

// span is a time in which an asset did not change.
type span struct {
	Period
	holds    model.Holds
	evidence evidence
}

// evidence says how a span's CPUs and memory are known. The numbers are stored, and never change.
type evidence uint8

const (
	seen      evidence = 0
	unseen    evidence = 1 // It has none, since its host was not heard.
	recounted evidence = 2 // A host has since told of it. It may overlap other spans.
)

// count is the bytes that were booked in a time.
type count struct {
	Period
	traffic    vm.Traffic
	incomplete bool
}

func (r *row) reset(a model.Asset) {
	*r = row{a, r.tenantName[:0], r.name[:0], r.spans[:0], r.counts[:0]}
}

// rename ignores the empty names of an asset that is gone.
func rename[T string | []byte](r *row, tenantName, name T) {
	if len(tenantName)+len(name) > 0 {
		r.tenantName, r.name = append(r.tenantName[:0], tenantName...), append(r.name[:0], name...)
	}
}

// addSpan joins a span to the last one, if it goes on from that.
func (r *row) addSpan(s span) {
	switch last := len(r.spans) - 1; {
	case s.length() == 0 || s.holds == model.Holds{} && s.evidence == seen:
	case last >= 0 && r.spans[last].To == s.From && r.spans[last].holds == s.holds && r.spans[last].evidence == s.evidence:
		r.spans[last].To = s.To
	default:
		r.spans = append(r.spans, s)
	}
}

// addCount takes counts in order, and keeps one for each hour. One that lies in two hours stays apart, or it would carry a share of the first into the second.
func (r *row) addCount(c count) {
	if n := len(r.counts); n > 0 && (r.counts[n-1].From/hour == (c.To-1)/hour || r.counts[n-1].Period == c.Period) {
		last := &r.counts[n-1]
		*last = count{Period{last.From, c.To}, last.traffic.Plus(c.traffic), last.incomplete || c.incomplete}
	} else {
		r.counts = append(r.counts, c)
	}
}

func (r *row) add(later *row) {
	rename(r, later.tenantName, later.name)
	for _, s := range later.spans {
		r.addSpan(s)
	}
	r.counts = append(r.counts, later.counts...)
}

// weave returns a function that passes rows on, and puts some others in their places among them. flush passes on those that are left.
func weave(others []row, add func(*row)) (next func(*row), flush func()) {
	slices.SortStableFunc(others, func(a, b row) int { return a.Compare(b.Asset) })
	joined := new(row)
	pass := func(own *row) {
		joined.reset(own.Asset)
		for ; len(others) > 0 && others[0].Asset == own.Asset; others = others[1:] {
			joined.add(&others[0])
		}
		joined.add(own)
		if joined.joinCounts(); len(joined.spans)+len(joined.counts) > 0 {
			add(joined)
		}
	}
	next = func(own *row) {
		for len(others) > 0 && others[0].Compare(own.Asset) < 0 {
			pass(&row{Asset: others[0].Asset})
		}
		pass(own)
	}
	return next, func() {
		for len(others) > 0 {
			pass(&row{Asset: others[0].Asset})
		}
	}
}

// joinCounts is for a merge, and not for a report, whose counts would then depend on which sheets its period reaches.
func (r *row) joinCounts() {
	counts := r.counts
	r.counts = r.counts[:0]
	for _, c := range counts {
		r.addCount(c)
	}
}

// until shares a count out by time. Parts are differences of this, so they add up to the whole.
func (c count) until(t Second) (part vm.Traffic) {
	for i, whole := range c.traffic {
		high, low := bits.Mul64(whole, uint64(c.within(Period{c.From, t}).length()))
		part[i], _ = bits.Div64(high, low, uint64(c.length()))
	}
	return part
}

// append writes times from a base, which keeps them short.
func (r *row) append(b []byte, base Second) []byte {
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
	}
	put(uint64(r.VM), uint64(r.Tenant), uint64(r.Addr))
	for _, text := range [...][]byte{r.tenantName, r.name} {
		put(uint64(len(text)))
		b = append(b, text...)
	}
	put(uint64(len(r.spans)))
	for _, s := range r.spans {
		put(uint64(s.From-base), uint64(s.length()), uint64(s.evidence))
		for _, n := range s.holds {
			put(uint64(n))
		}
	}
	put(uint64(len(r.counts)))
	for _, c := range r.counts {
		var flags uint64
		if c.incomplete {
			flags = 1
		}
		put(uint64(c.From-base), uint64(c.length()), flags)
		put(c.traffic[:]...)
	}
	return b
}

// parse reads what append wrote, and returns the rest. Its input has passed a checksum.
func (r *row) parse(b []byte, base Second, written format) []byte {
	number := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[size:]
		return n
	}
	period := func() Period {
		from := base + Second(number())
		return Period{from, from + Second(number())}
	}
	r.reset(model.Asset{VM: id.VM(number()), Tenant: id.Tenant(number()), Addr: policy.Addr(number())})
	for _, text := range [...]*[]byte{&r.tenantName, &r.name} {
		n := number()
		*text, b = append(*text, b[:n]...), b[n:]
	}
	for range number() {
		s := span{Period: period()}
		if written != format1 {
			s.evidence = evidence(number())
		}
		held := s.holds[:]
		if written != format3 {
			held = held[:model.HeldSnapshotMiB]
		}
		for i := range held {
			held[i] = uint32(number())
		}
		r.spans = append(r.spans, s)
	}
	for range number() {
		c := count{Period: period(), incomplete: number() == 1}
		for i := range c.traffic {
			c.traffic[i] = number()
		}
		r.counts = append(r.counts, c)
	}
	return b
}
