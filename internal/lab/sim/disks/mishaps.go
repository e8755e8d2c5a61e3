package disks

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A mishap is a fault that leaves a host's agent at work, and so has it answer for a guest that will not do as it is told.
// Each is modelled on what the QEMU driver does.
type mishap struct {
	name string
	// strike takes a guest that need not be on the host, or even exist.
	strike func(*host, id.VM)
}

var mishaps = []mishap{
	{"a store fills", func(h *host, _ id.VM) {
		h.full = true
		h.guestsWrite()
	}},
	{"a store turns read-only", func(h *host, _ id.VM) { h.readOnly = true }},
	{"a host's folder turns read-only", func(h *host, _ id.VM) { h.notesStuck = true }},
	{"a guest panics", ofGuest(func(g *guest) { g.panicked, g.life.struck = true, true })},
	{"a guest turns deaf", ofGuest(func(g *guest) { g.life.deaf = true })},
	{"a host shuts down", func(h *host, _ id.VM) { h.shutDown() }},
	{"a host goes into maintenance", func(h *host, _ id.VM) { h.w.maintain(h) }},
}

func ofGuest(strike func(*guest)) func(*host, id.VM) {
	return func(h *host, v id.VM) {
		for _, other := range h.w.hosts {
			if g := other.guests[v]; g != nil && g.runs() {
				strike(g)
			}
		}
	}
}

// A life lasts from a guest's boot to its end, through any live moves.
type life struct {
	deaf, ignoredButton bool
	// struck says that a fault has ended it, or will.
	struck bool
	// rolledBack says that the log has forgotten it with no restore, and so cannot know to ask for it.
	rolledBack bool
	// givenUp has the guests that its handovers have ended.
	givenUp []*guest
}

func (h *host) sortedGuests() (guests []*guest) {
	for _, v := range slices.Sorted(maps.Keys(h.guests)) {
		guests = append(guests, h.guests[v])
	}
	return guests
}

// isUp reports whether the guest is its host's to run, though it may stand still.
func (g *guest) isUp() bool { return g != nil && g.disk != nil && !g.Signs.Has(vm.Arriving) }

// shutDown lasts until the host loses power, or is mended.
func (h *host) shutDown() {
	h.shuttingDown = true
	for _, g := range h.guests {
		if g.isUp() {
			g.halted, g.life.struck = true, true
		}
	}
}

// watch is the driver's regular look at its guests.
func (h *host) watch() {
	for _, g := range h.sortedGuests() {
		if !g.isUp() {
			continue
		}
		if !h.full {
			g.Signs &^= vm.NoRoom
		}
		switch {
		case g.panicked:
			h.w.saw("a crash is noticed", h.name, g.ID)
			if h.end(g.ID); !g.halted {
				g.Phase = vm.Crashed
			}
		case g.ignoresButton():
		case g.halted:
			h.end(g.ID)
		case g.life.ignoredButton:
			h.w.saw("a guest obeys late", h.name, g.ID)
			g.life.struck = true
			h.end(g.ID)
		}
	}
}

func (g *guest) ignoresButton() bool {
	return g.isUp() && !g.panicked && (g.life.deaf || g.Signs.Has(vm.NoRoom))
}

// hindrance returns the failure, if any, that a mishap gives a job at its next step.
func (h *host) hindrance(j *job) *reconcile.Failure {
	is := func(tasks ...reconcile.Task) bool { return slices.Contains(tasks, j.Task) }
	failed := func(why string) *reconcile.Failure { return &reconcile.Failure{Phase: vm.Failed, Reason: why} }
	g, x := h.guests[j.VM], j.handover
	receives := is(reconcile.Receive) && (x == nil || x.stage < synced)
	sends := func(at stage) bool { return is(reconcile.HandOver) && x != nil && x.stage == at }
	needsRoom := receives || is(reconcile.Reserve, reconcile.Make, reconcile.Fill, reconcile.Start, reconcile.Grow)
	switch {
	case is(reconcile.Stop, reconcile.SetAside) && g.ignoresButton():
		g.life.ignoredButton = true
		return &reconcile.Failure{Phase: vm.Ignored, Reason: "the button is ignored"}
	case h.shuttingDown && is(reconcile.Start):
		return &reconcile.Failure{Phase: vm.Stopped, Reason: "the host is shutting down"}
	case h.shuttingDown && (receives || is(reconcile.Fill) && !j.want.Disk(j.Disk).Source.Frozen), sends(synced) && x.guest.halted:
		return failed("the host is shutting down")
	case h.full && needsRoom, sends(connected) && x.guest.Signs.Has(vm.NoRoom):
		return failed("the store is full")
	case h.notesStuck && is(reconcile.NoteSwitches):
		return failed("the folder is read-only")
	case !h.readOnly:
	case is(reconcile.Destroy, reconcile.SetAside) && j.Disk != 0:
		h.end(j.VM)
		fallthrough
	case needsRoom, sends(synced), is(reconcile.Attach, reconcile.Delete, reconcile.Raise), is(reconcile.Keep) && h.volume().folders[j.Disk].GivenUp():
		return failed("the store is read-only")
	}
	return nil
}

// keep holds a verdict in the agent's memory if the store cannot take it.
func (h *host) keep(f *folder, verdict vm.Verdict) {
	if !h.readOnly {
		f.Verdict = verdict
		delete(h.unstored, f.Disk)
		return
	}
	h.w.saw("a verdict cannot be stored", h.name, f.Disk)
	if h.unstored == nil {
		h.unstored = map[id.Disk]vm.Verdict{}
	}
	h.unstored[f.Disk] = verdict
}

func (h *host) survey() *vm.Inventory {
	found := h.volume().survey(h.raised != h.volume())
	found.Notes = h.notes
	if h.full || h.readOnly {
		found.Problem = "its store takes no writes"
	}
	for i, f := range found.Folders {
		if verdict, held := h.unstored[f.Disk]; held && !f.GivenUp() {
			found.Folders[i].Verdict = verdict
		}
	}
	return found
}
