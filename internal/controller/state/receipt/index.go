package receipt

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// KeyIndex has the version of each key's receipt. Readers look keys up while the applier writes, and hold a 256th of it for that one look.
// It has millions of entries, so they hold no pointer for the collector to follow, as those of the libraries' concurrent maps do.
type KeyIndex [256]struct {
	sync.Mutex
	Versions flat.Wide[[16]byte, id.Version]
}

// get returns zero for a key that has no receipt. Only the applier may call it, since it takes no lock.
func (x *KeyIndex) get(key [16]byte) id.Version {
	v, _ := x[key[0]].Versions.Lookup(key)
	return v
}

// Peek brings a key's place into the applier's cache.
func (x *KeyIndex) Peek(key [16]byte) uint32 { return x[key[0]].Versions.Peek(key) }

// Has is for any goroutine.
func (x *KeyIndex) Has(key [16]byte) bool {
	shard := &x[key[0]]
	shard.Lock()
	defer shard.Unlock()
	return x.get(key) != 0
}

func (x *KeyIndex) set(key [16]byte, v id.Version) {
	shard := &x[key[0]]
	shard.Lock()
	defer shard.Unlock()
	shard.Versions.Set(key, v)
}

func (x *KeyIndex) delete(key [16]byte) {
	shard := &x[key[0]]
	shard.Lock()
	defer shard.Unlock()
	shard.Versions.Remove(key)
}
