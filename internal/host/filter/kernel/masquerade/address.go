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
// An address that a host chose for itself rests too, once. It is never disputed, since hosts on separate networks may rightly have the same.

// OpensAt has these while no time is set.
const unconfirmed, disputed uint64 = math.MaxUint64 - 1, math.MaxUint64

// These are the values of Vetting. A host has a route before it joins, and only its join can order the rest.
const (
	vetted uint64 = iota
	awaitsRoute
	mayYetRest
)

// addressRest allows for a last host that goes on until its lease ends.
const addressRest = nat.Rest + 10*time.Second

// takeAddress keeps what the last agent knew of the same address. hadVMs says that the host has masqueraded before, perhaps with another table.
func (t *Table) takeAddress(hadVMs bool) {
	switch last := t.Shared.Addr; {
	case t.named && last != t.Config.Addr:
		t.Shared.Vetting = awaitsRoute
		atomic.StoreUint64(&t.Shared.OpensAt, unconfirmed)
	case t.named || last == 0 && hadVMs:
	case last != t.Config.Addr || t.Shared.OpensAt >= unconfirmed:
		t.Shared.Vetting = awaitsRoute
		atomic.StoreUint64(&t.Shared.OpensAt, 0)
	}
	t.Shared.Addr = t.Config.Addr
}

// FollowFleet takes what store.Tables.Holders says of the address, after each update.
func (t *Table) FollowFleet(own, others, rests bool) {
	opensAt, vetting := &t.Shared.OpensAt, &t.Shared.Vetting
	switch {
	case t.named && others:
		atomic.StoreUint64(opensAt, disputed)
	case !own:
	case *opensAt == disputed, rests && *vetting != vetted, others && *vetting == awaitsRoute:
		atomic.StoreUint64(opensAt, t.now()+uint64(addressRest))
		*vetting = vetted
	case *vetting == awaitsRoute:
		atomic.StoreUint64(opensAt, 0)
		*vetting = mayYetRest
	}
}

// Disputed reports whether another host has the address too.
func (t *Table) Disputed() bool { return atomic.LoadUint64(&t.Shared.OpensAt) == disputed }

func (t *Table) addressRests() bool {
	opensAt := atomic.LoadUint64(&t.Shared.OpensAt)
	return t.now() < opensAt && opensAt < unconfirmed
}

// addressFaults says why the address is not in use. It says nothing until the host has joined with it.
func (t *Table) addressFaults() []string {
	switch {
	case t.Disputed():
		return []string{fmt.Sprintf("%sanother host has its NAT address %s too: give one of them another --nat-address, or remove the other", nat.Stopped, t.Config.Addr)}
	case t.addressRests():
		return []string{fmt.Sprintf("%sits NAT address %s was another host's, and rests for %s: wait", nat.Stopped, t.Config.Addr, addressRest)}
	case t.Dealer.unsaved != nil:
		return []string{fmt.Sprintf("tenants that are new to it are not masqueraded, since it cannot record their ports: %v", t.Dealer.unsaved)}
	}
	return nil
}

// now is the time on the programs' clock.
func (t *Table) now() uint64 { return uint64(boottime.Now().UnixNano()) + t.state.Skew }
