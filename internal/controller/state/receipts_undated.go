package state

import (
	"math"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// An attempt with no date cannot be told from a new request once its key is forgotten. So the answer to an undated key is
// kept for a day whatever else happens, and a sender that has used up its room is refused instead.
//
// The day is counted in ticks of the cluster's clock, so an outage only lengthens it.
const (
	// TickEvery is the least time between two ticks. The leader logs SetClock that often, even if nothing else happens.
	TickEvery = 10 * time.Minute
	// keyTicksKept ticks span 24 hours, with room for a clock that runs 2% fast.
	keyTicksKept = 148
)

// undatedRoom bounds the undated keys. A tenant may hold a third of what is free, so those that come later still find room.
type undatedRoom struct {
	pool int
	// These may be held however full the pool is.
	forTenant, forFleet int
}

// undatedKeys is a second copy of the receipts of undated keys, with long answers cut to their gist.
type undatedKeys struct {
	*history // each entry weighs 1, and none is dropped for want of room
	room     undatedRoom
	byKey    map[[16]byte]id.Version
	// ticks are the versions of the last ticks, oldest first. It is only appended to and cut from the front.
	ticks []id.Version
}

func newUndatedKeys() *undatedKeys {
	u := &undatedKeys{room: undatedRoom{pool: 1_500_000, forTenant: 100, forFleet: 400_000}, byKey: map[[16]byte]id.Version{}}
	u.history = newHistory(retention{share: math.MaxInt, budget: math.MaxInt}, func(e packedEntry) { delete(u.byKey, keyOf(e)) })
	return u
}

// checkRoom refuses a new key that could not be kept. That is no answer to the key.
func (u *undatedKeys) checkRoom(owner id.Tenant) *Error {
	held, assured := 0, u.room.forTenant
	if q := u.queues[owner]; q != nil {
		held = len(q.marks)
	}
	if owner == id.Fleet {
		assured = u.room.forFleet
	}
	if held < max(assured, (u.room.pool-u.spare)/3) {
		return nil
	}
	return refuse(CodeOutdated, "", "nothing was changed: %d idempotency keys that came with no Palisade-Version header are being kept for 24 hours, "+
		"and there is no room for another; repeat the request with the Palisade-Version header from this response", held)
}

func (u *undatedKeys) add(owner id.Tenant, r receipt) {
	if len(r.Answer) > shortAnswer {
		r.Answer = r.gist()
	}
	var p packer
	r.pack(&p)
	u.addPacked(owner, packedEntry{r.Version, 1, p.bytes})
}

func (u *undatedKeys) addPacked(owner id.Tenant, e packedEntry) {
	u.byKey[keyOf(e)] = e.version
	u.push(owner, e)
}

func (u *undatedKeys) lookUp(owner id.Tenant, key [16]byte) *receipt {
	v, ok := u.byKey[key]
	if !ok {
		return nil
	}
	r := &receipt{Version: v}
	r.pack(unpacker(u.find(owner, v)))
	return r
}

func (w *write) tickKeys() {
	u := w.receipts.undated
	u.ticks = append(u.ticks, w.version)
	if len(u.ticks) >= keyTicksKept {
		for oldest, found := u.turns.Min(); found && id.Version(oldest.rank) < u.ticks[0]; oldest, found = u.turns.Min() {
			u.dropped(u.pop(oldest.tenant))
		}
		u.ticks = u.ticks[1:]
	}
}
