package sim

import (
	"io"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// TrueNames is checked by looking inside.
const TrueNames check.Promise = "A name gives only its own addresses"

// The paths that runs with names must take.
const (
	NameFromBook Path = "a name was answered with no controller"
	NameInDoubt  Path = "a name in doubt was asked for again"
)

// naming has each machine's book.
type naming struct {
	books map[*machine]*names.Book
	// saved is what has reached each one's disk.
	saved map[*machine]names.Saved
	// changed is the version that last gave each VM a name.
	changed map[id.VM]id.Version
}

func newNaming() *naming {
	return &naming{map[*machine]*names.Book{}, map[*machine]names.Saved{}, map[id.VM]id.Version{}}
}

// RunNames is Run with VMs that trade a few names, and ask for them and for their groups'.
func RunNames(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet = pick(w.schedule, 1, 3), 2+w.rng.IntN(6)
	w.names = newNaming()
	return w.play(func() {
		w.every(func() time.Duration { return w.between(0, 10*time.Millisecond) }, func() bool {
			w.query()
			if w.chance(0.02) && !w.healing {
				w.rename(pick(w.schedule, w.tenants...))
			}
			return !w.healing
		})
		w.storm()
	})
}

var tradedNames = []string{"db", "web"}

// rename gives a VM one of the traded names, and its last holder another.
func (w *world) rename(t *tenant) {
	vms, name := w.vmsOf(t.id), pick(w.schedule, tradedNames...)
	if len(vms) == 0 || len(w.truth.waiting) >= maxWaiting {
		return
	}
	var edits []change.Edit
	if last := w.truth.VM(t.id, model.VMRef{Name: name}); last != nil {
		edits = append(edits, change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: last.ID}, Name: new("was-" + last.ID.String())}})
	}
	edits = append(edits, change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: pick(w.schedule, vms...).ID}, Name: &name}})
	w.send(t, draft{edits: edits, then: func() {
		for _, e := range edits {
			w.names.changed[e.UpdateVM.VM.ID] = w.truth.Ledger().Version()
		}
	}})
}

// directoryOf follows a machine from one life of its filter to the next.
type directoryOf struct{ m *machine }

func (d directoryOf) VMAt(t id.Tenant, a policy.Addr) (policy.VM, bool) { return d.m.filter.VMAt(t, a) }
func (d directoryOf) Members(t id.Tenant) map[id.Group][]policy.Addr    { return d.m.filter.Members(t) }

// newBook is an agent's start, with what the last one saved.
func (m *machine) newBook() *names.Book {
	book := names.NewBook(directoryOf{m}, m.fork())
	book.Restore(m.w.names.saved[m])
	m.w.names.books[m] = book
	return book
}

// query has a VM ask for a name. If its host is not sure, that asks the log, and the answer takes its time.
func (w *world) query() {
	m := pick(w.schedule, w.machines...)
	if len(m.guests) == 0 || m.agent == nil || m.filter == nil {
		return
	}
	g := pick(w.schedule, m.guests...)
	t, book, now := g.Tenant, w.names.books[m], time.Duration(w.now)
	if bound, _ := m.filter.VMAt(t, g.Addr); bound.ID != g.ID || !bound.On(m.host.id) {
		return // The filter drops such a VM's query.
	}
	name := pick(w.schedule, names.Name{Text: pick(w.schedule, tradedNames...)}, names.Name{Text: "a", Group: true})
	found := book.Resolve(t, name, names.MostMembers, book.Head())
	for _, a := range found.Addrs {
		m.checkAnswer(t, name, a)
	}
	if found.Outcome == names.Absent && !name.Group {
		m.checkAbsence(t, name)
	}
	if w.chance(0.002) { // The disk is far behind, so that agents die with renames unsaved.
		w.names.saved[m] = book.Save()
	}
	if found.Outcome != names.Unknown || w.chance(0.7) {
		return
	}
	if len(book.Doubted(now)) > 0 {
		w.saw(NameInDoubt)
	}
	ticket, _ := book.BeginAsking(now, t) // A refused one is of no page.
	answer := w.truth.LookUpName(t, name)
	w.after(w.spread(time.Millisecond, time.Second), func() { book.Learn(ticket, name, answer) })
}

// checkAnswer holds an address to the log. A restore's hold and a wild clock void the promise, as they do Clean reuse.
func (m *machine) checkAnswer(t id.Tenant, name names.Name, a policy.Addr) {
	w := m.w
	w.saw(NameFromBook)
	holder := w.truth.Holder(a)
	if bound, _ := m.filter.VMAt(t, a); w.ranges != nil && w.ranges.inRange[bound.ID] {
		// One change may pass such an address on, so only its confirmation bounds what a host says.
		if holder = w.truth.VMAt(t, a); holder == nil || w.truth.EnforcedUpTo(t) < holder.Placed {
			return
		}
	}
	if holder == nil || w.truth.Ledger().Held() || m.wildUntil > w.now {
		return
	}
	renamed, hadAName := w.names.changed[holder.ID]
	switch bound, _ := m.filter.VMAt(t, a); {
	case holder.Tenant != t, name.Group && bound.ID != holder.ID, !name.Group && !hadAName:
		w.reportOnce(TrueNames, "%s gives %s for %v, which has passed to %s", m.name, a, name, holder.ID)
	case !name.Group && holder.Name != name.Text && w.truth.EnforcedUpTo(t) >= renamed:
		w.reportOnce(TrueNames, "%s gives %s for %v, though its rename at version %d is confirmed", m.name, a, name, renamed)
	}
}

// checkAbsence is checkAnswer for a VM's name that is said not to exist.
func (m *machine) checkAbsence(t id.Tenant, name names.Name) {
	w := m.w
	holder := w.truth.VM(t, model.VMRef{Name: name.Text})
	if holder == nil || w.truth.Ledger().Held() || m.wildUntil > w.now {
		return
	}
	if w.truth.EnforcedUpTo(t) >= w.names.changed[holder.ID] {
		w.reportOnce(TrueNames, "%s denies %v, though %s was confirmed to have it", m.name, name, holder.ID)
	}
}
