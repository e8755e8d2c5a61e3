package receipt

import (
	"math"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// UndatedRoom bounds the undated keys. A tenant may hold a third of what is free, so those that come later still find room.
type UndatedRoom struct {
	Pool int
	// These may be held however full the pool is.
	ForTenant, forFleet int
}

// undatedKeys is a second copy of the receipts of undated keys, with long answers cut to their gist.
type undatedKeys struct {
	*history // each entry weighs 1, and none is dropped for want of room
	Room     UndatedRoom
	byKey    map[[16]byte]id.Version
	// Ticks are the versions of the last ticks, oldest first. It is only appended to and cut from the front.
	Ticks []id.Version
}

func newUndatedKeys() *undatedKeys {
	u := &undatedKeys{Room: UndatedRoom{Pool: 1_500_000, ForTenant: 100, forFleet: 400_000}, byKey: map[[16]byte]id.Version{}}
	u.history = newHistory(Retention{Share: math.MaxInt, Budget: math.MaxInt}, func(e PackedEntry) { delete(u.byKey, KeyOf(e)) })
	return u
}

// CheckRoom refuses a new key that could not be kept. That is no answer to the key.
func (u *undatedKeys) CheckRoom(owner id.Tenant) *model.Error {
	held, assured := 0, u.Room.ForTenant
	if q := u.Queues[owner]; q != nil {
		held = len(q.Marks)
	}
	if owner == id.Fleet {
		assured = u.Room.forFleet
	}
	if held < max(assured, (u.Room.Pool-u.Spare)/3) {
		return nil
	}
	return model.Refuse(model.CodeOutdated, "", "nothing was changed: %d idempotency keys that came with no Palisade-Version header are being kept for 24 hours, "+
		"and there is no room for another; repeat the request with the Palisade-Version header from this response", held)
}

func (u *undatedKeys) Add(owner id.Tenant, r Receipt) {
	if len(r.Answer) > shortAnswer {
		r.Answer = r.Gist()
	}
	var p model.Packer
	r.Pack(&p)
	u.AddPacked(owner, PackedEntry{r.Version, 1, p.Bytes})
}

func (u *undatedKeys) AddPacked(owner id.Tenant, e PackedEntry) {
	u.byKey[KeyOf(e)] = e.version
	u.Push(owner, e)
}

func (u *undatedKeys) lookUp(owner id.Tenant, key [16]byte) *Receipt {
	v, ok := u.byKey[key]
	if !ok {
		return nil
	}
	r := &Receipt{Version: v}
	r.Pack(model.Unpacker(u.find(owner, v)))
	return r
}
