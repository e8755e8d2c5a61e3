package nftables

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// firstZone starts the conntrack zones that Palisade takes for its own.
const firstZone = 0xc000

// owner is one VM, or a pair in order.
type owner [2]id.VM

func pairOf(a, b id.VM) owner { return owner{min(a, b), max(a, b)} }

// zoneTable gives out conntrack zones, so that flows belong to VMs and not to their addresses.
// A zone is given out again only after its last flows have been deleted.
type zoneTable struct {
	mu      sync.Mutex
	byOwner map[owner]uint16
	// taken holds the zones that are in use, as true, and those that have yet to be swept.
	taken map[uint16]bool
	last  uint16
	// unknown says that any zone may have flows.
	unknown bool
}

// restore starts from the zones that an earlier agent gave out.
func (z *zoneTable) restore(m *mirror, last uint16) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.byOwner, z.taken, z.last, z.unknown = map[owner]uint16{}, map[uint16]bool{}, last, true
	note := func(o owner, mark value) {
		zone := uint16(mark.number() & markZone)
		z.byOwner[o], z.taken[zone] = zone, true
	}
	at := map[[4]byte]id.VM{}
	for k, mark := range m.held[receivers] { // tenant . address . MAC
		vm := id.VMFromMAC([6]byte(k.bytes[8:]))
		at[[4]byte(k.bytes[4:])] = vm
		note(owner{vm}, mark)
	}
	for k, mark := range m.held[neighbours] {
		note(pairOf(at[[4]byte(k.bytes[:])], at[[4]byte(k.bytes[4:])]), mark)
	}
}

// admits reports whether a pair has a zone, or is new and can be spared one.
// Pairs and unswept zones get half of all, and the rest are far more than a host has VMs.
func (z *zoneTable) admits(pair owner) bool {
	z.mu.Lock()
	defer z.mu.Unlock()
	isNew := z.byOwner[owner{pair[0]}] == 0 || z.byOwner[owner{pair[1]}] == 0
	return z.byOwner[pair] != 0 || isNew && len(z.taken) < (1<<16-firstZone)/2
}

func (z *zoneTable) of(o owner) uint16 {
	z.mu.Lock()
	defer z.mu.Unlock()
	for tried := 0; z.byOwner[o] == 0; tried++ {
		z.last = max(z.last+1, firstZone)
		// If sweeping has failed for very long, an unswept zone is better than none.
		if inUse, taken := z.taken[z.last]; !taken || !inUse && tried > 1<<16 {
			z.byOwner[o], z.taken[z.last] = z.last, true
		}
	}
	return z.byOwner[o]
}

// keep retires the zones of all other owners.
func (z *zoneTable) keep(here map[owner]bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	maps.DeleteFunc(z.byOwner, func(o owner, zone uint16) bool {
		z.taken[zone] = here[o]
		return !here[o]
	})
}

func (z *zoneTable) isIdle(zone uint16) bool {
	z.mu.Lock()
	defer z.mu.Unlock()
	return zone >= firstZone && !z.taken[zone]
}

// clean deletes the flows of the zones that are not in use, if they may have any, and frees them.
func (z *zoneTable) clean(conn *nft.Conn) error {
	z.mu.Lock()
	retired, unknown := maps.Clone(z.taken), z.unknown
	z.mu.Unlock()
	if maps.DeleteFunc(retired, func(_ uint16, inUse bool) bool { return inUse }); len(retired) == 0 && !unknown {
		return nil
	}
	if err := conn.ForgetFlows(z.isIdle); err != nil {
		return err
	}
	z.mu.Lock()
	defer z.mu.Unlock()
	z.unknown = z.unknown && !unknown
	maps.DeleteFunc(z.taken, func(zone uint16, inUse bool) bool {
		_, swept := retired[zone]
		return swept && !inUse
	})
	return nil
}

// sweep deletes the flows of VMs that have gone, or a tenant could fill the table by replacing
// its VMs. That means a walk of all flows, so it is kept out of updates and done at most once a second.
func (z *zoneTable) sweep(conn *nft.Conn, log *slog.Logger, stop <-chan struct{}) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-stop:
			return
		case <-tick.C:
		}
		if err := z.clean(conn); err != nil {
			log.Warn("cannot delete the tracked flows of VMs that have gone", "err", err)
		}
	}
}
