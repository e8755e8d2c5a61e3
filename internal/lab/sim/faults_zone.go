package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// zone is the hosts and controllers that fail as one. Both are dealt to the zones in turn.
type zone struct {
	hosts       []*host
	controllers []*controller
}

// zoneFaults each strike the zone of the host that they are given.
var zoneFaults = []func(*world, *host){
	func(w *world, h *host) { w.cutPower(w.length(), w.zoneOf(h)) },
	func(w *world, h *host) { w.cutZone(record.ZoneCut, w.length(), w.zoneOf(h)) },
	func(w *world, h *host) { w.cutZone(record.Deaf, w.length(), w.zoneOf(h)) },
	func(w *world, h *host) { w.cutZone(record.Mute, w.length(), w.zoneOf(h)) },
}

// zoneName is that of the nth host.
func (w *world) zoneName(n int) string {
	if w.zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", n%w.zones)
}

// nameZones tells the log the controllers' zones, if there are any, so that each sends to its own.
func (w *world) nameZones() {
	for i, c := range w.controllers {
		if addr := c.endpoint().String(); w.zones > 0 {
			w.administer(apply.Command{PutController: &model.Controller{Node: uint64(c.id), Name: c.name, APIAddr: addr, HostsAddr: addr, PeerAddr: addr, Zone: w.zoneName(i)}})
		}
	}
}

func (w *world) zoneOf(h *host) zone { return w.zone(slices.Index(w.hosts, h)) }

// zone returns that of the nth host, and of the nth controller.
func (w *world) zone(n int) (z zone) {
	for i := n % w.zones; i < len(w.hosts); i += w.zones {
		z.hosts = append(z.hosts, w.hosts[i])
	}
	for i := n % w.zones; i < len(w.controllers); i += w.zones {
		z.controllers = append(z.controllers, w.controllers[i])
	}
	return z
}

// cutPower ends with a cold return of the whole zone at once.
func (w *world) cutPower(d time.Duration, z zone) {
	w.saw(ZoneLost)
	for _, c := range z.controllers {
		w.lasting(d, w.control("crash", c), c.halt(true))
	}
	w.lasting(d, w.begin("reboot", true, z.hosts...))
	for _, h := range z.hosts {
		w.lasting(d, h.powerOff())
	}
}

// cutZone cuts a zone off, both ways or one way. Its machines go on reaching each other.
func (w *world) cutZone(kind record.FaultKind, d time.Duration, z zone) {
	var inside, outside []*node
	for _, c := range z.controllers {
		inside = append(inside, c.node)
		w.lasting(d, w.control("depose", c))
	}
	for _, h := range z.hosts {
		inside = append(inside, h.node)
	}
	for i := range maxNodes { // with the clones that are yet to come
		if !slices.ContainsFunc(inside, func(n *node) bool { return n.index == i }) {
			outside = append(outside, &node{index: i})
		}
	}
	if kind != record.Deaf {
		w.lasting(d, w.net.cut(inside, outside))
	}
	if kind != record.Mute {
		w.lasting(d, w.net.cut(outside, inside))
	}
	if w.isMinor(z) {
		w.lasting(d, w.begin(kind, true, z.hosts...))
	} else {
		w.lasting(d, w.begin("split", true, w.hosts...)) // it may as well be the other hosts that are cut off
	}
}

// isMinor reports whether the other zones have most voters, and most of each panel.
func (w *world) isMinor(z zone) bool {
	minority := func(p rollout.Panel) bool {
		return len(p.Seats) == 0 || 2*count(z.hosts, func(h *host) bool { return p.Has(h.id) }) < len(p.Seats)
	}
	ledger := w.truth.Ledger()
	return 2*count(z.controllers, func(c *controller) bool { return c.voter }) < w.voters && minority(ledger.Panel()) && minority(ledger.PreviousPanel())
}

func count[T any](list []T, counts func(T) bool) (n int) {
	for _, item := range list {
		if counts(item) {
			n++
		}
	}
	return n
}
