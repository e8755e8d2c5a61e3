package state

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (o *oldController) restart() {
	o.State = o.replay(o.load())
	o.run(Command{Revision: revision.Release040, Rollout: &rollout.Command{Start: uint64(len(o.log))}})
}

// wantDoubt takes no words to mean no doubt.
func (o *oldController) wantDoubt(words string) {
	o.t.Helper()
	if _, doubts := o.upgrade(o.trail); !strings.Contains(doubts, words) || words == "" && doubts != "" {
		o.t.Errorf("the doubts are %q, want %q", doubts, words)
	}
}

// refusedDuringMaintenance has saved during a maintenance, and has since refused a grant that came with a start of db.
func refusedDuringMaintenance(t *testing.T, phase vm.Phase) *oldController {
	f := guestFixture(t).asRelease040()
	db, owner := VMRef{Name: "db"}, f.tenantToken(f.tenant)
	f.runGuest("db")
	f.addGuestHost(1000)
	if phase == vm.Stopped {
		f.change(Edit{StopVM: &db})
	}
	f.report(f.vm("db"), phase, "")
	f.clear(f.tenant)
	o := &oldController{fixture: f, trail: memoryTrail{after: f.ledger.Version()}}
	o.run(Command{DrainHost: &DrainHost{Host: f.hostIDs[0], Maintenance: true}})
	o.run(f.edits(Edit{MoveVM: &MoveVM{VM: db, Host: f.hostIDs[0]}}))
	o.save()
	o.run(f.editsBy(owner, addRule("default", allowAll), Edit{StartVM: &db}))
	return o
}

func TestARefusalThatARestartOf040CarriedOutIsDoubted(t *testing.T) {
	o := refusedDuringMaintenance(t, vm.Stopped)
	o.wantDoubt("")
	o.restart()
	o.wantDoubt("tenant acme was refused a change")
	o.save()
	o.wantDoubt("VM acme/db was started")
	o.run(o.edits(Edit{StopVM: &VMRef{Name: "db"}}))
	o.save()
	o.wantDoubt("VM acme/db was started")
}

func TestAnAnswerFromAStateThatARestartOf040UndidIsDoubted(t *testing.T) {
	o := startedDuringMaintenance(t)
	settle := func() { o.run(Command{Settle: &Settle{Version: o.ledger.Version(), Tenant: o.tenant}}) }
	settle()
	o.restart()
	o.wantDoubt("")
	settle()
	o.wantDoubt("tenant acme had a change that a restart undid")
}

func TestNoMaintenanceIsPresumedFromADamagedHistory(t *testing.T) {
	o := refusedDuringMaintenance(t, vm.Stopped)
	o.save()
	o.trail.damaged = true
	o.wantDoubt("") // What is left of it tells.
	o.trail.after = o.trail.through
	o.wantDoubt("is damaged")
	o.trail.damaged = false
	o.wantDoubt("")
}

func TestAChangeThatTheStateLacksIsSeenAcrossAGapInTheHistory(t *testing.T) {
	o := startedDuringMaintenance(t)
	o.restart()
	o.save()
	o.trail.after = o.trail.through
	o.wantDoubt("tenant acme had a change")
}

func TestARefusedGrantThatCameWithTheStartOfAFailedVMIsDoubted(t *testing.T) {
	o := refusedDuringMaintenance(t, vm.Failed)
	o.restart()
	o.save()
	o.wantDoubt("the policy of tenant acme was changed with no record")
}

func TestARefusedGrantIsDoubtedThoughItsGroupHasChangedSince(t *testing.T) {
	o := refusedDuringMaintenance(t, vm.Failed)
	o.run(o.edits(createGroup("web")))
	o.save()
	owner := must(Decode(o.log[len(o.log)-2])).Actor
	o.run(o.editsBy(owner, addRule("web", allowAll), Edit{StartVM: &VMRef{Name: "db"}}))
	equal(t, "the rules that the tenant was told of", len(o.group("web").Rules), 0)
	o.restart()
	o.run(o.edits(addRule("web", tcp(22, "192.0.2.0/24"))))
	o.save()
	o.wantDoubt("the rules of group web")
}

func TestAFolderOpensIfItsRefusedStartWasLaterAccepted(t *testing.T) {
	start := Edit{StartVM: &VMRef{Name: "db"}}
	for doubt, again := range map[string][]Edit{"": {addRule("default", allowAll), start}, "was refused a change": {start}} {
		o := refusedDuringMaintenance(t, vm.Stopped)
		o.run(Command{CordonHost: &CordonHost{Host: o.hostIDs[0]}})
		o.run(o.edits(again...))
		etag := o.group("default").Version
		o.restart()
		o.wantDoubt(doubt)
		outdated := addRule("default", tcp(22, "192.0.2.0/24"))
		outdated.IfVersion = etag
		o.run(o.edits(outdated))
		o.wantDoubt("was refused a change")
	}
}

func TestHistoriesOfDifferentLengthsAgreeAtTheUpgrade(t *testing.T) {
	o := refusedDuringMaintenance(t, vm.Stopped)
	o.run(Command{CordonHost: &CordonHost{Host: o.hostIDs[1], Cordoned: true}})
	o.save()
	for leader := range 2 {
		var replicas []*State
		for _, trail := range []memoryTrail{o.trail, {after: o.trail.through, through: o.trail.through}} {
			s := o.load()
			equal(t, "the doubts", len(NewRecall(s, func() Trail { return &trail }).Doubts), 0)
			replicas = append(replicas, s)
		}
		start := Command{Revision: revision.Current, Rollout: &rollout.Command{Start: 1}, Maintained: Maintenances{At: 1}.OrLater(replicas[leader])}
		for _, s := range replicas {
			applyLogged(s, start.Encode())
			equal(t, "the maintenance lasts", s.hosts.Get(o.hostIDs[0]).Maintenance, true)
			equal(t, "the cordon passes for one", s.hosts.Get(o.hostIDs[1]).Maintenance, leader == 1)
		}
		equal(t, "the results", replicas[0].Results(), replicas[1].Results())
	}
	o.must(Command{Revision: revision.Current, Rollout: &rollout.Command{Start: 1}, Maintained: Maintenances{At: 1}.OrLater(o.State)})
	o.must(Command{Revision: revision.Current, Rollout: &rollout.Command{Start: 2}, Maintained: &[]id.Host{}})
	equal(t, "the maintenances after a later start", len(o.InMaintenance()), 1)
}

func TestARefusedEditOfAVMThatCameWithTheStartOfAFailedOneIsDoubted(t *testing.T) {
	attach := Edit{Attach: &Attach{Addr: addr("203.0.113.6"), VM: VMRef{Name: "web"}}}
	for doubt, edit := range map[string]Edit{"the floating address or": attach, "the policy of tenant acme": attach, "acme/new was created": createGuest("new")} {
		o := refusedDuringMaintenance(t, vm.Failed)
		owner := must(Decode(o.log[len(o.log)-1])).Actor
		o.run(Command{AddPool: &AddPool{Prefix: prefix("203.0.113.6/31"), Floating: true}})
		o.clear(id.Fleet)
		o.run(o.edits(createGuest("web"), Edit{Take: &Take{}}))
		equal(t, "the address is taken", o.FindFloating(attach.Attach.Addr) != nil, true)
		o.save()
		o.run(o.editsBy(owner, edit, Edit{StartVM: &VMRef{Name: "db"}}))
		o.wantDoubt("")
		o.restart()
		o.save()
		o.wantDoubt(doubt)
	}
}
