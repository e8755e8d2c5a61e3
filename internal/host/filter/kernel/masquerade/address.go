package masquerade

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// An address that the operator has named can move between hosts, and the next knows nothing of the last one's ports.
// So the gate uses it only once the fleet has it as this host's alone, and after a rest if it has been another's.
// An address that a host chose for itself is not held to that, since hosts on separate networks may rightly have the same.

// OpensAt has these while no time is set.
const unconfirmed, disputed uint64 = math.MaxUint64 - 1, math.MaxUint64

// addressRest allows for a last host that goes on until its lease ends.
const addressRest = nat.Rest + 10*time.Second

// takeAddress keeps what the last agent knew of the same address.
func (t *Table) takeAddress() {
	if !t.named {
		atomic.StoreUint64(&t.Shared.OpensAt, 0)
	} else if t.Shared.Addr != t.Config.Addr {
		atomic.StoreUint64(&t.Shared.OpensAt, unconfirmed)
	}
	t.Shared.Addr = t.Config.Addr
}

// FollowFleet takes what store.Tables.Holders says of the address, after each update.
func (t *Table) FollowFleet(own, others, rests bool) {
	switch opensAt := &t.Shared.OpensAt; {
	case !t.named:
	case others:
		atomic.StoreUint64(opensAt, disputed)
	case own && (*opensAt == disputed || *opensAt == unconfirmed && rests):
		atomic.StoreUint64(opensAt, t.now()+uint64(addressRest))
	case own && *opensAt == unconfirmed:
		atomic.StoreUint64(opensAt, 0)
	}
}

// Disputed reports whether another host has the address too.
func (t *Table) Disputed() bool { return atomic.LoadUint64(&t.Shared.OpensAt) == disputed }

// addressFaults says why the address is not in use. It says nothing until the host has joined with it.
func (t *Table) addressFaults() []string {
	switch opensAt := atomic.LoadUint64(&t.Shared.OpensAt); {
	case opensAt == disputed:
		return []string{fmt.Sprintf("%sanother host has its NAT address %s too: give one of them another --nat-address, or remove the other", nat.Stopped, t.Config.Addr)}
	case opensAt != unconfirmed && opensAt > t.now():
		return []string{fmt.Sprintf("%sits NAT address %s was another host's, and rests for %s: wait", nat.Stopped, t.Config.Addr, addressRest)}
	}
	return nil
}

// now is the time on the programs' clock.
func (t *Table) now() uint64 { return uint64(boottime.Now().UnixNano()) + t.state.Skew }
