package replica

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// touches has tenantLog.touched of every log, by its index. An update asks about all of a host's tenants, of which few
// have changed. So a sieve answers for the rest, and is small enough to stay in the nearest cache.
type touches struct {
	versions []id.Version
	// sieve has a bit, which others may share, for each log that has been touched after sievedFrom.
	// next is the same for nextFrom, and takes its place after sieveSpan touches.
	sieve, next          [sieveBits / 64]uint64
	sievedFrom, nextFrom id.Version
	newest               id.Version
	count                int
}

// A sieve reaches back about a tenth of a second at the highest rates, which few hosts are behind, and is at most 6% full.
const sieveBits, sieveSpan = 1 << 16, 2048

func sieveBit(index int32) (word, bit uint32) {
	return uint32(index) % sieveBits / 64, uint32(index) % 64
}

func (t *touches) set(index int32, v id.Version) {
	t.count++
	if t.count%sieveSpan == 0 {
		t.sieve, t.sievedFrom, t.nextFrom = t.next, t.nextFrom, t.newest
		clear(t.next[:])
	}
	t.versions = rollout.Grown(t.versions, index)
	t.versions[index], t.newest = v, max(t.newest, v)
	word, bit := sieveBit(index)
	t.sieve[word] |= 1 << bit
	t.next[word] |= 1 << bit
}

// after appends those of some indexes whose logs have been touched after a version.
// Which they are is chance, so each is written and only then counted, and no branch depends on it.
func (t *touches) after(touched, indexes []int32, v id.Version) []int32 {
	start := len(touched)
	touched = append(touched, indexes...)
	list := touched[start:]
	if v >= t.sievedFrom {
		n := 0
		for _, index := range list {
			word, bit := sieveBit(index)
			list[n] = index
			n += int(t.sieve[word] >> bit & 1)
		}
		list = list[:n]
	}
	n := 0
	for _, index := range list {
		list[n] = index
		if t.versions[index] > v {
			n++
		}
	}
	return touched[:start+n]
}
