package state

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// memoryTrail is the history of a controller of release 0.4.0.
type memoryTrail struct {
	after, through id.Version
	records        []*Record
	damaged        bool
}

func (m *memoryTrail) Damaged(id.Version) bool { return m.damaged }

func (m *memoryTrail) Covers() (after, through id.Version) { return m.after, m.through }

func (m *memoryTrail) Records(after id.Version, _ string) iter.Seq[*Record] {
	return slices.Values(slices.DeleteFunc(slices.Clone(m.records), func(r *Record) bool { return r.Version <= max(after, m.after) || r.Version > m.through }))
}

func (m *memoryTrail) Earlier() iter.Seq[*Record] {
	return slices.Values(slices.DeleteFunc(slices.Clone(m.records), func(r *Record) bool { return r.Version > m.after }))
}

// oldController follows a fixture's log as release 0.4.0 would.
type oldController struct {
	*fixture
	trail   memoryTrail
	saved   []byte
	savedAt int
}

func (o *oldController) run(c Command) {
	c.Actor, c.At = cmp.Or(c.Actor, o.operator), o.now
	o.now, o.log = o.now+1, append(o.log, c.Encode())
	for _, r := range o.Apply(&c).Records {
		o.trail.records = append(o.trail.records, &r)
	}
	o.trail.through = o.ledger.Version()
}

func (o *oldController) save() { o.saved, o.savedAt = snapshot(o.t, o.State), len(o.log) }

func (o *oldController) replay(s *State) *State {
	for _, command := range o.log[o.savedAt:] {
		applyLogged(s, command)
	}
	return s
}

func (o *oldController) load() *State { return must(Load(bytes.NewReader(o.saved))) }

// upgrade opens its folder as this release does.
func (o *oldController) upgrade(trail memoryTrail) (_ *State, doubts string) {
	r := NewRecall(o.load(), func() Trail { return &trail })
	for _, command := range o.log[o.savedAt:] {
		r.Apply(must(Decode(command)))
	}
	amended := o.load()
	r.Amend(amended)
	s := o.replay(reload(o.t, amended))
	s.Apply(&Command{Revision: revision.Current})
	return s, strings.Join(r.Doubts, "; ")
}

func TestAFolderOf040OpensToWhatItsClientsWereTold(t *testing.T) {
	wouldPart := 0
	for seed := range uint64(24) {
		r := newRandomCommands(t, seed)
		r.asRelease040()
		r.addGuests()
		owner := r.tenantToken(r.tenant)
		o := &oldController{fixture: r.fixture, trail: memoryTrail{after: r.ledger.Version()}}
		for step := range 600 {
			v := pick(r.Rand, byKey(&r.vms))
			switch n := r.IntN(30); {
			case step == 300:
				o.save()
				switch seed % 3 {
				case 1: // It restarts, and so heeds none of those maintenances from here on.
					r.State = o.load()
				case 2: // Its older history is gone.
					o.trail.after = o.trail.through
				}
			case v != nil && n == 0:
				o.run(Command{DrainHost: &DrainHost{Host: v.Host, Maintenance: true}})
			case v != nil && n < 6:
				o.run(r.editsBy(owner, pick(r.Rand, []Edit{{StartVM: &VMRef{ID: v.ID}}, {StopVM: &VMRef{ID: v.ID}}})))
			default:
				o.run(r.next())
			}
		}
		told := snapshot(t, r.State)
		wouldPart += set(!bytes.Equal(snapshot(t, o.replay(o.load())), told))
		upgraded, doubts := o.upgrade(o.trail)
		equal(t, fmt.Sprint("the doubts with seed ", seed), doubts, "")
		o.save()
		o.wantDoubt("")
		r.Apply(&Command{Revision: revision.Current})
		if seed%3 > 0 { // Only one of the two knows of an early maintenance that still lasts.
			upgraded.setMaintenance(r.hostNames.Values(), false)
			r.setMaintenance(r.hostNames.Values(), false)
		}
		equal(t, fmt.Sprint("the state with seed ", seed), fmt.Sprint(upgraded.fingerprints()), fmt.Sprint(r.fingerprints()))
	}
	equal(t, "a plain replay gives some other state", wouldPart > 0, true)
}

// startedDuringMaintenance has saved while db was leaving its host, which only the start of db then took further.
// A change that needs the move to have ended has since revoked a rule.
func startedDuringMaintenance(t *testing.T) *oldController {
	f := guestFixture(t).asRelease040()
	db := VMRef{Name: "db"}
	f.runGuest("db")
	f.addGuestHost(1000)
	f.change(Edit{StopVM: &db}, addRule("default", allowAll))
	f.report(f.vm("db"), vm.Stopped, "")
	f.clear(f.tenant)
	o := &oldController{fixture: f, trail: memoryTrail{after: f.ledger.Version()}}
	o.run(Command{DrainHost: &DrainHost{Host: f.hostIDs[0], Maintenance: true}})
	o.save()
	o.run(f.edits(Edit{StartVM: &db}))
	o.run(Command{Reports: []VMReport{{Host: f.hostIDs[0], Status: vm.Status{ID: f.vm("db").ID, Boot: f.vm("db").Boot, Phase: vm.Stopped}}}})
	filled := vm.DiskStatus{ID: f.staged("db").ID, Condition: vm.DiskPresent, Generation: 1, SizeMiB: imageMiB, BaseMiB: imageFileMiB}
	o.run(Command{DiskReports: []DiskReport{{Host: f.hostIDs[1], Status: filled}}})
	o.run(f.edits(Edit{UpdateVM: &UpdateVM{VM: db, DiskMiB: 2 * imageMiB}}, removeRule("default", allowAll)))
	equal(t, "its host and its disk", fmt.Sprint(f.vm("db").Host, f.vm("db").DiskMiB), fmt.Sprint(f.hostIDs[1], 2*imageMiB))
	return o
}

func TestAFolderOf040IsNotOpenedOnAGuess(t *testing.T) {
	o := startedDuringMaintenance(t)
	upgraded, doubts := o.upgrade(o.trail)
	equal(t, "the doubts of a sound folder", doubts, "")
	equal(t, "the host of db", upgraded.FindVM(o.vm("db").ID).Host, o.hostIDs[1])
	equal(t, "the maintenance lasts", upgraded.hosts.Get(o.hostIDs[0]).Maintenance, true)

	_, withNoHistory := o.upgrade(memoryTrail{})
	o.State = o.replay(o.load())
	o.save()
	_, afterParting := o.upgrade(o.trail)
	for want, doubts := range map[string]string{"VM acme/db was started": withNoHistory, "the host of VM db": afterParting, "the rules of group default": afterParting} {
		if !strings.Contains(doubts, want) {
			t.Errorf("the doubts %q do not say %q", doubts, want)
		}
	}
}
