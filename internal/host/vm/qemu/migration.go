package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// A live move and a renewal copy a guest's memory from one QEMU to another in the same way.

const (
	// lastCopy is how long QEMU expects to need for the memory that is left when it stops the guest.
	lastCopy = 50 * time.Millisecond
	// longestLastCopy is for a guest that is still too busy when it has been slowed as far as it may be. A longer pause beats a move that fails.
	longestLastCopy = 200 * time.Millisecond
	// pauseLimit is how long a guest may stand still before its source takes it back.
	pauseLimit = 5 * time.Second
	// A guest that changes its memory too fast is slowed, by up to mostThrottle percent.
	// The move fails after mostPasses over the memory at that pace, or once it has sent mostCopies times the memory's size.
	mostThrottle, mostPasses, mostCopies = 90, 20, 8

	// memoryLane is the name under which each QEMU is given its end of the stream.
	memoryLane = "memory"
	// preSwitchover is the status of a migration whose guest has been stopped, and whose last memory has yet to be sent.
	preSwitchover = "pre-switchover"
)

var errTooBusy = errors.New("its guest changes its memory faster than that can be copied; move it when it is less busy, or cold")

// pauseLimitFor allows for the comparison of memory, which takes about a fifth of this on idle cores.
func pauseLimitFor(guest hardware) time.Duration {
	return pauseLimit + time.Duration(guest.MemoryBytes>>30)*time.Second
}

func (q *qmp) enable(capabilities ...string) {
	var list []object
	for _, name := range capabilities {
		list = append(list, object{"capability": name, "state": true})
	}
	q.do("migrate-set-capabilities", object{"capabilities": list})
}

// migration is QEMU's account of the memory that it sends or takes.
type migration struct {
	Status   string
	Error    string `json:"error-desc"`
	Throttle int    `json:"cpu-throttle-percentage"`
	RAM      struct {
		Transferred, Remaining, Total int64
		Passes                        int `json:"dirty-sync-count"`
	}
}

func (q *qmp) migration() (m migration, err error) {
	err = q.run("query-migrate", object{}, &m)
	if err == nil && (m.Status == "failed" || m.Status == "cancelled") {
		err = fmt.Errorf("QEMU could not copy its memory: %s", cmp.Or(m.Error, m.Status))
	}
	return m, err
}

func (q *qmp) hasMigrated() (bool, error) {
	m, err := q.migration()
	return m.Status == "completed", err
}

func (q *qmp) takeMemory() {
	q.enable("events", "late-block-activate")
	// No switch has to learn where the guest is. But with no rounds at all, QEMU crashes when the guest next resets its network card.
	q.do("migrate-set-parameters", object{"announce-rounds": 1})
	q.do("migrate-incoming", object{"uri": "fd:" + memoryLane})
}

func (q *qmp) sendMemory() {
	q.enable("events", "pause-before-switchover", "auto-converge")
	q.do("migrate-set-parameters", object{
		"downtime-limit": lastCopy.Milliseconds(), "max-bandwidth": int64(1) << 40, // The link itself yields to other traffic.
		"cpu-throttle-initial": mostThrottle / 3, "cpu-throttle-increment": mostThrottle / 3, "max-cpu-throttle": mostThrottle,
	})
	q.do("migrate", object{"uri": "fd:" + memoryLane})
}

func (q *qmp) sendLastMemory() { q.do("migrate-continue", object{"state": preSwitchover}) }

// awaitSwitchover returns once the sending QEMU has stopped the guest, with little memory left to send.
func (g *guest) awaitSwitchover(ctx context.Context, sender asker, progressed func(bulk.Progress)) error {
	var pace convergence
	stall := watchStall()
	return sender.await(ctx, func(q *qmp) (bool, error) {
		state := g.readState(q)
		m, err := q.migration()
		progressed(bulk.Progress{Memory: true, Done: m.RAM.Total - m.RAM.Remaining, Total: m.RAM.Total})
		switch {
		case endings[state] != "":
			return false, vm.ErrNotRunning
		case err != nil || m.Status == preSwitchover:
			return true, err
		case pace.isHopeless(m):
			return false, errTooBusy
		}
		pace.follow(q, m)
		return false, stall(m.RAM.Transferred)
	})
}

// convergence follows the passes over a guest's memory.
type convergence struct {
	// unthrottled counts those that began before the guest had been slowed as far as it may be.
	unthrottled int
	// lengthened says that QEMU has been allowed longestLastCopy.
	lengthened bool
}

// follow allows the longer pause, once, when no more slowing is left.
func (c *convergence) follow(q *qmp, m migration) {
	if m.Throttle < mostThrottle {
		c.unthrottled = m.RAM.Passes
	} else if !c.lengthened {
		q.do("migrate-set-parameters", object{"downtime-limit": longestLastCopy.Milliseconds()})
		c.lengthened = true
	}
}

func (c *convergence) isHopeless(m migration) bool {
	return c.lengthened && m.RAM.Passes > c.unthrottled+mostPasses || m.RAM.Transferred > mostCopies*m.RAM.Total
}

// watchStall returns a function that fails once the count of bytes that it is given has stood for stallLimit.
func watchStall() func(sent int64) error {
	var last int64
	changed := time.Now()
	return func(sent int64) error {
		if sent != last {
			last, changed = sent, time.Now()
		}
		if time.Since(changed) > stallLimit {
			return fmt.Errorf("its target took nothing for %v", stallLimit)
		}
		return nil
	}
}
