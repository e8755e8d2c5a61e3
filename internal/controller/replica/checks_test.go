package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func newChecked(t *testing.T, rules revision.Number) *sole {
	s := &sole{t: t, now: time.Unix(1e9, 0)}
	s.Replica = New(s.now, Config{Self: 1, Salt: 1})
	s.apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: rules}})
	return s
}

// hold runs commands, releases none, and returns the check after the last.
func (s *sole) hold(commands ...*apply.Command) core.Check {
	for _, c := range commands {
		if err := s.Run(s.now, [][]byte{c.Encode()}); err != nil {
			s.t.Fatal(err)
		}
	}
	own, _ := s.Checks()
	return own[len(own)-1]
}

func (s *sole) createTenant(name string) *apply.Command {
	return &apply.Command{Actor: s.operator(), CreateTenant: &apply.CreateTenant{Name: name}}
}

func TestEveryOutcomeOfACommandHasItsOwnCheck(t *testing.T) {
	seen := map[core.Check]string{}
	for _, name := range []string{"a", "b", "taken", "not a name"} {
		s := newChecked(t, revision.Current)
		check := s.hold(s.createTenant("taken"), s.createTenant(name))
		if other, repeated := seen[check]; repeated {
			t.Errorf("the tenants %q and %q give one check", other, name)
		}
		seen[check] = name
	}
}

func TestNothingIsShownBeforeItsRelease(t *testing.T) {
	s := newChecked(t, revision.Current)
	host := s.apply(&apply.Command{Actor: s.operator(), EnrolHost: &apply.EnrolHost{Name: "h", Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}}).Host
	s.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 1}}})
	s.apply(&apply.Command{DiskReports: []model.DiskReport{{Host: host, Status: vm.DiskStatus{ID: 9, Condition: vm.DiskPresent, Stray: true}}}})
	before := s.State().Ledger().Version()
	s.hold(&apply.Command{Actor: s.operator(), DeleteDisk: &apply.DeleteDisk{Disk: 9}}, s.createTenant("a"))
	key, _ := s.LinkKey(host)
	deleting := func(d vm.DiskSpec) bool { return d.State == vm.DiskDeleting }
	for v := before; v <= before+2; v++ {
		told := before
		s.Release(v, func(results []Applied) { told = results[len(results)-1].Version })
		if shown := s.State().Ledger().Version(); shown != v || told != v {
			t.Errorf("with version %d released, it shows %d and has told of %d", v, shown, told)
		}
		for _, pull := range []wire.Pull{{}, {Epoch: 1, Head: 1, VMs: true}} {
			answer, err := s.Pull(s.now, host, key, &pull)
			var told vm.Amendment
			if err != nil || answer.Update.To != v || wire.Unmarshal(answer.Update.Amendment, &told) != nil || slices.ContainsFunc(told.Disks, deleting) != (v > before) {
				t.Errorf("with version %d released, a host gets %+v, %v", v, answer, err)
			}
		}
	}
}

func TestASnapshotReplacesWhatWasHeld(t *testing.T) {
	sound, astray := newChecked(t, revision.Current), newChecked(t, revision.Current)
	want := sound.hold(sound.createTenant("right"))
	astray.hold(astray.createTenant("wrong"))
	var saved bytes.Buffer
	if sound.Snapshot()(&saved) != nil || astray.Restore(astray.now, &saved) != nil {
		t.Fatal("the snapshot does not load")
	}
	astray.Release(id.Forever, func(results []Applied) { t.Errorf("it tells of %+v", results) })
	_, right := astray.State().TenantNamed("right")
	if own, err := astray.Checks(); !right || err != nil || !slices.Equal(own, []core.Check{want}) {
		t.Errorf("it has the right tenant: %v; its checks are %v, %v", right, own, err)
	}
}

func TestReplicasThatPartedBeforeAnUpgradeFindOut(t *testing.T) {
	one, other := newChecked(t, revision.Release050), newChecked(t, revision.Release050)
	upgrade := &apply.Command{Revision: revision.Current}
	if one.hold(one.createTenant("a"), upgrade) == other.hold(other.createTenant("b"), upgrade) {
		t.Error("two states have one hash")
	}
}

func TestHostsLoadTheirTablesAgainAfterADoubtOrAnUpgrade(t *testing.T) {
	f := newFloods(t)
	head := f.State().Ledger().Version()
	doubt := &apply.Command{Rollout: &rollout.Command{Doubted: head}}
	reloadAt := f.apply(doubt).Version
	f.apply(doubt)
	if !f.ask(wire.Pull{Epoch: 1, Head: head}).Reset || f.newest.Load().directory.base <= head {
		t.Error("a pull or a datagram continues the tables that are in doubt")
	}
	if f.ask(wire.Pull{Epoch: 1, Head: reloadAt}).Reset {
		t.Error("one doubt has a host load twice")
	}
	s := newChecked(t, revision.Release050)
	if upgrade := s.apply(&apply.Command{Revision: revision.Current}); s.State().Ledger().ReloadAt() != upgrade.Version {
		t.Error("hosts keep their tables through an upgrade")
	}
}

func TestReplicasSampleTheSameStatesHoweverTheyBatch(t *testing.T) {
	const commands, apart = 100, 10
	sampled := func(batch int) (samples []core.Check) {
		s := newChecked(t, revision.Current)
		var states []*store.View
		s.cfg.Sample = func(st *store.View) { states = append(states, st) }
		var log [][]byte
		for i := range commands {
			at := model.TimeOf(time.Unix(2e9, 0).Add(time.Duration(i) * SampleEvery / apart))
			log = append(log, (&apply.Command{At: at, Actor: s.operator(), CreateTenant: &apply.CreateTenant{Name: fmt.Sprint("t", i)}}).Encode())
		}
		for some := range slices.Chunk(log, batch) {
			if _, err := s.Apply(s.now, some); err != nil {
				t.Fatal(err)
			}
		}
		for _, st := range states {
			samples = append(samples, core.Check{At: uint64(st.Ledger().Version()), Sum: uint64(st.Fingerprint())})
		}
		return samples
	}
	if one, other := sampled(1), sampled(37); len(one) != commands/apart || !slices.Equal(one, other) {
		t.Errorf("one has sampled %v, and the other %v", one, other)
	}
}

// A replay ends with commands whose check is not yet logged. Without a quorum, those must not hide the ones before them.
func TestAReplayShowsAllThatTheLogHasChecked(t *testing.T) {
	for checked := range id.Version(3) {
		s := newChecked(t, revision.Current)
		want := s.State().Ledger().Version() + checked + 1
		s.EndRunAt(want)
		if err := s.Run(s.now, [][]byte{s.createTenant("a").Encode(), s.createTenant("b").Encode(), s.createTenant("c").Encode()}); err != nil {
			t.Fatal(err)
		}
		for _, v := range []id.Version{want, want - checked + 2} {
			if s.Release(v, func([]Applied) {}); s.State().Ledger().Version() != v {
				t.Errorf("with version %d released, it shows %d", v, s.State().Ledger().Version())
			}
		}
	}
}
