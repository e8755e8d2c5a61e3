package state

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// keyIndex has the version of each key's receipt. Readers look keys up while the applier writes, and hold a 256th of it for that one look.
// It has millions of entries, so they hold no pointer for the collector to follow, as those of the libraries' concurrent maps do.
type keyIndex [256]struct {
	sync.Mutex
	versions flat.Wide[[16]byte, id.Version]
}

// get returns zero for a key that has no receipt. Only the applier may call it, since it takes no lock.
func (x *keyIndex) get(key [16]byte) id.Version {
	v, _ := x[key[0]].versions.Lookup(key)
	return v
}

// peek brings a key's place into the applier's cache.
func (x *keyIndex) peek(key [16]byte) uint32 { return x[key[0]].versions.Peek(key) }

// has is for any goroutine.
func (x *keyIndex) has(key [16]byte) bool {
	shard := &x[key[0]]
	shard.Lock()
	defer shard.Unlock()
	return x.get(key) != 0
}

func (x *keyIndex) set(key [16]byte, v id.Version) {
	shard := &x[key[0]]
	shard.Lock()
	defer shard.Unlock()
	shard.versions.Set(key, v)
}

func (x *keyIndex) delete(key [16]byte) {
	shard := &x[key[0]]
	shard.Lock()
	defer shard.Unlock()
	shard.versions.Remove(key)
}
