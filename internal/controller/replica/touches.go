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

func sieveBit(index int32) (word uint32, bit uint64) {
	return uint32(index) % sieveBits / 64, 1 << (uint32(index) % 64)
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
	t.sieve[word] |= bit
	t.next[word] |= bit
}

// after reports whether a log has been touched after a version.
func (t *touches) after(index int32, v id.Version) bool {
	word, bit := sieveBit(index)
	return (v < t.sievedFrom || t.sieve[word]&bit != 0) && t.versions[index] > v
}
