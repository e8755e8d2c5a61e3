package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func newChecked(t *testing.T, rules revision.Number) *sole {
	s := &sole{t: t, now: time.Unix(1e9, 0)}
	s.Replica = New(s.now, Config{Self: 1, Salt: 1, Checked: true})
	s.apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, Revision: rules}})
	return s
}

func (s *sole) createTenants(names ...string) (answered int) {
	var commands [][]byte
	for _, name := range names {
		commands = append(commands, (&state.Command{Actor: s.operator(), CreateTenant: &state.CreateTenant{Name: name}}).Encode())
	}
	results, _ := s.Apply(s.now, commands)
	return len(results)
}

func TestAReplicaThatCannotRepeatTheFirstResultsGoesNoFurther(t *testing.T) {
	first := newChecked(t, revision.Current)
	first.createTenants("a", "b")
	for name, differs := range map[string]bool{"a": false, "other": true} {
		replaying, following, loading := newChecked(t, revision.Current), newChecked(t, revision.Current), newChecked(t, revision.Current)
		replaying.Expect(first.Check())
		if answered := replaying.createTenants(name, "b", "c"); differs && answered+replaying.State().Counts().Tenants > 0 {
			t.Errorf("a replay that differs has given %d results, or shows its state", answered)
		}

		following.createTenants(name, "b")
		var saved bytes.Buffer
		if following.Snapshot()(&saved) != nil || loading.Restore(loading.now, &saved) != nil {
			t.Fatal("the snapshot does not load")
		}
		for _, s := range []*sole{replaying, following, loading} {
			s.Expect(first.Check())
			s.Expect(Check{first.Check().Version, 1}) // A later leader's word counts for nothing.
			if (s.Diverged() != nil) != differs || (s.createTenants("d") == 0) != differs {
				t.Errorf("with the tenant %s, the divergence is %v", name, s.Diverged())
			}
		}
	}
}

func TestReplicasThatPartedBeforeAnUpgradeFindOut(t *testing.T) {
	one, other := newChecked(t, revision.Release040), newChecked(t, revision.Release040)
	one.createTenants("a")
	other.createTenants("b")
	one.apply(&state.Command{Revision: revision.Current})
	other.apply(&state.Command{Revision: revision.Current})
	if other.Expect(one.Check()); other.Diverged() == nil {
		t.Error("two states have one hash")
	}
}

func TestNoDiskIsDeletedOnUncheckedResults(t *testing.T) {
	s := newChecked(t, revision.Current)
	host := s.apply(&state.Command{Actor: s.operator(), EnrolHost: &state.EnrolHost{Name: "h", Capacity: state.Size{CPUs: 1, MemoryMiB: 1024}}}).Host
	s.apply(&state.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 1}}})
	s.apply(&state.Command{DiskReports: []state.DiskReport{{Host: host, Status: vm.DiskStatus{ID: 9, Condition: vm.DiskPresent, Stray: true}}}})
	s.Expect(s.Check())
	s.apply(&state.Command{Actor: s.operator(), DeleteDisk: &state.DeleteDisk{Disk: 9}})
	key, _ := s.LinkKey(host)
	for _, checked := range []bool{false, true} {
		for _, pull := range []wire.Pull{{}, {Epoch: 1, Head: 1, VMs: true}} {
			answer, err := s.Pull(s.now, host, key, &pull)
			if ordered := err == nil && len(answer.Disks) > 0; ordered != checked || err == nil && !ordered && (answer.Reset || !answer.NoVMs) {
				t.Errorf("checked is %v, and the answer %+v, %v", checked, answer, err)
			}
		}
		s.Expect(s.Check())
	}
}

func TestHostsLoadTheirTablesAgainAfterADoubtOrAnUpgrade(t *testing.T) {
	f := newFloods(t)
	head := f.State().Ledger().Version()
	doubt := &state.Command{Rollout: &rollout.Command{Doubted: head}}
	reloadAt := f.apply(doubt).Version
	f.apply(doubt)
	if !f.ask(wire.Pull{Epoch: 1, Head: head}).Reset || f.newest.Load().directory.base <= head {
		t.Error("a pull or a datagram continues the tables that are in doubt")
	}
	if f.ask(wire.Pull{Epoch: 1, Head: reloadAt}).Reset {
		t.Error("one doubt has a host load twice")
	}
	s := newChecked(t, revision.Release040)
	if upgrade := s.apply(&state.Command{Revision: revision.Current}); s.State().Ledger().ReloadAt() != upgrade.Version {
		t.Error("hosts keep their tables through an upgrade")
	}
}

func TestReplicasSampleTheSameStatesHoweverTheyBatch(t *testing.T) {
	const commands, apart = 100, 10
	sampled := func(batch int) (samples []Check) {
		s := newChecked(t, revision.Current)
		var states []*state.State
		s.cfg.Sample = func(st *state.State) { states = append(states, st) }
		var log [][]byte
		for i := range commands {
			at := state.TimeOf(time.Unix(2e9, 0).Add(time.Duration(i) * SampleEvery / apart))
			log = append(log, (&state.Command{At: at, Actor: s.operator(), CreateTenant: &state.CreateTenant{Name: fmt.Sprint("t", i)}}).Encode())
		}
		for some := range slices.Chunk(log, batch) {
			if _, err := s.Apply(s.now, some); err != nil {
				t.Fatal(err)
			}
		}
		for _, st := range states {
			samples = append(samples, Check{st.Ledger().Version(), st.Fingerprint()})
		}
		return samples
	}
	if one, other := sampled(1), sampled(37); len(one) != commands/apart || !slices.Equal(one, other) {
		t.Errorf("one has sampled %v, and the other %v", one, other)
	}
}

func TestKnownALeaderThatDiffersHaltsSoundReplicas(t *testing.T) {
	leader, sound := newChecked(t, revision.Current), newChecked(t, revision.Current)
	leader.createTenants("misread")
	sound.createTenants("a")
	sound.Expect(leader.Check())
	known.Issue(t, sound.Diverged() != nil)
}
