package nftables

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/id"
)

// firstZone starts the conntrack zones that Palisade takes for its own.
const firstZone = 0xc000

// zoneTable gives each VM on the host a conntrack zone, so that flows belong to a VM and
// not to its address. Zones are given out in turn, long after their last flows were deleted.
type zoneTable struct {
	mu    sync.Mutex
	byVM  map[id.VM]uint16
	inUse map[uint16]bool
	last  uint16
	dirty bool // a zone that is not in use may have flows
}

// restore starts from the zones that an earlier agent gave out.
func (z *zoneTable) restore(m *mirror, last uint16) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.byVM, z.inUse, z.last, z.dirty = map[id.VM]uint16{}, map[uint16]bool{}, last, true
	for k, mac := range m.held[senders] {
		zone := uint16(value(k.bytes[:]).number())
		z.byVM[id.VMFromMAC(mac)], z.inUse[zone] = zone, true
	}
}

func (z *zoneTable) of(vm id.VM) uint16 {
	z.mu.Lock()
	defer z.mu.Unlock()
	for z.byVM[vm] == 0 {
		if z.last = max(z.last+1, firstZone); !z.inUse[z.last] {
			z.byVM[vm], z.inUse[z.last] = z.last, true
		}
	}
	return z.byVM[vm]
}

// keep frees the zones of all other VMs.
func (z *zoneTable) keep(here map[id.VM]bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	maps.DeleteFunc(z.byVM, func(vm id.VM, zone uint16) bool {
		if !here[vm] {
			delete(z.inUse, zone)
			z.dirty = true
		}
		return !here[vm]
	})
}

func (z *zoneTable) isFree(zone uint16) bool {
	z.mu.Lock()
	defer z.mu.Unlock()
	return zone >= firstZone && !z.inUse[zone]
}

func (z *zoneTable) setDirty(dirty bool) (was bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	was, z.dirty = z.dirty, dirty
	return was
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
		if !z.setDirty(false) {
			continue
		}
		if err := conn.ForgetFlows(z.isFree); err != nil {
			log.Warn("cannot delete the tracked flows of VMs that have gone", "err", err)
			z.setDirty(true)
		}
	}
}
