package store

import (
	"iter"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Share is what one tenant has on one host.
type Share struct {
	VMs int
	model.Size
}

// ShareOf is one VM's.
func ShareOf(v *model.VM) Share { return Share{1, v.Footprint()} }

func (a Share) Plus(b Share, times int) Share {
	return Share{a.VMs + times*b.VMs, a.Size.Plus(b.Times(times))}
}

// A tenant's hosts are kept in a ring, in which those that enrolled together, and so may share a rack, lie far apart.
// A host's place is its id times scatter, which is 2³² over the golden ratio. A product with unscatter undoes that.
const scatter, unscatter = 0x9e3779b9, 0x144cbc89

func shareKey(place uint32) key { return newKey().kind(keyShare).number(place) }

func shareIn(b []byte) Share {
	if b == nil {
		return Share{}
	}
	return Share{numberIn[int](b[:4]), model.Size{CPUs: numberIn[int](b[4:8]), MemoryMiB: numberIn[int](b[8:])}}
}

// ShareOn is zero for a host that has none of the tenant's VMs.
func (t *TenantEntry) ShareOn(h id.Host) Share {
	return shareIn(t.pages.Get(shareKey(uint32(h) * scatter)))
}

// SharesFrom goes once round the ring of the tenant's hosts, from a place that a number picks.
func (t *TenantEntry) SharesFrom(pick uint32) iter.Seq2[id.Host, Share] {
	return func(yield func(id.Host, Share) bool) {
		start, ring := pick*scatter, []byte{keyShare}
		visit := func(k, v []byte) bool { return yield(id.Host(numberIn[uint32](k[1:])*unscatter), shareIn(v)) }
		if t.pages.ScanWhile(ring, shareKey(start), visit) {
			t.pages.ScanWhile(ring, nil, func(k, v []byte) bool { return numberIn[uint32](k[1:]) < start && visit(k, v) })
		}
	}
}

// countShare adds a VM to its tenant's share of its host, or takes it away.
func (t *TenantEntry) countShare(gen cow.Generation, v *model.VM, by int) {
	if v == &NoVM {
		return
	}
	now := t.ShareOn(v.Host).Plus(ShareOf(v), by)
	packed := newKey().number(uint32(now.VMs)).number(uint32(now.CPUs)).number(uint32(now.MemoryMiB))
	include(&t.pages, gen, shareKey(uint32(v.Host)*scatter), packed, now.VMs > 0)
}
