package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// ask pulls as the slow host.
func (f *floods) ask(p wire.Pull) *wire.Pulled {
	f.t.Helper()
	key, _ := f.LinkKey(f.slow)
	p.Token, p.Stride = 77, cmp.Or(p.Stride, math.MaxInt)
	pulled, err := f.Pull(f.now, f.slow, key, &p)
	if err != nil {
		f.t.Fatal(err)
	}
	return pulled
}

// lacks is how many bytes of edits the slow host lacks after a head.
func (f *floods) lacks(head id.Version) (size int) {
	slot, _ := f.tracker.SlotOf(f.slow)
	for _, s := range []*sender{f.loud, f.quiet} {
		size += f.publisher.feed.tenants.Get(s.tenant).newest.Load().bytesFor(slot, head, id.Forever)
	}
	return size
}

// fallBehind returns a head after which the slow host lacks over so many bytes. Floors move meanwhile, as they do once a lease is lost.
func (f *floods) fallBehind(direction policy.Direction, size int) id.Version {
	f.up = append(f.up, f.slow)
	head := f.State().Ledger().Version()
	for f.lacks(head) <= size {
		f.beat(direction)
	}
	return head
}

func TestVMsComeOnlyWithThePullThatAsksForThem(t *testing.T) {
	f := newFloods(t)
	for _, asks := range []bool{false, true} {
		pulled := f.ask(wire.Pull{Epoch: 1, Head: f.State().Ledger().Version(), VMs: asks})
		if (len(pulled.Update.Amendment) > 0) != asks {
			t.Errorf("VMs is %v, and the answer %+v", asks, pulled)
		}
	}
}

func TestALargeTenantIsLeftOutOfItsNeighboursAnswers(t *testing.T) {
	f := newFloods(t)
	head := f.fallBehind(policy.Egress, 2*wire.MaxUpdate)
	pulled := f.ask(wire.Pull{Epoch: 1, Head: head, Tenants: policy.Lags{{Tenant: f.loud.tenant, Head: head}, {Tenant: f.quiet.tenant, Head: head}}})
	edits, _ := wire.ParseEdits(nil, pulled.Update.Edits)
	if !slices.Equal(pulled.Update.Deferred, []id.Tenant{f.loud.tenant}) || len(edits) != 1 || edits[0].Tenant != f.quiet.tenant {
		t.Errorf("the update defers %v, and has %d edits", pulled.Update.Deferred, len(edits))
	}
	if len(pulled.Tenants) != 1 || pulled.Tenants[0].Tenant != f.quiet.tenant {
		t.Errorf("it answers for %d tenants", len(pulled.Tenants))
	}
}

func TestStridesAddUpToAllOfATenantsChanges(t *testing.T) {
	const stride = 20_000
	for _, direction := range []policy.Direction{policy.Egress, policy.Ingress} {
		f := newFloods(t)
		head := f.fallBehind(direction, 4*stride)
		ask := func(head id.Version, stride int) wire.Catchup {
			return f.ask(wire.Pull{Epoch: 1, Head: head, Stride: stride, Tenants: policy.Lags{{Tenant: f.loud.tenant, Head: head}}}).Tenants[0]
		}
		all := ask(head, 0)
		var sum []byte
		for head < all.To {
			c := ask(head, stride)
			if c.Size() > stride || c.To <= head || c.Floor > c.To {
				t.Fatalf("a stride from %d to %d has %d bytes, and the floor %d", head, c.To, c.Size(), c.Floor)
			}
			sum, head = policy.Merge(sum, c.Common, c.Local), c.To
		}
		if !bytes.Equal(sum, policy.Merge(nil, all.Common, all.Local)) {
			t.Errorf("the strides have %d bytes, and all the changes %d", len(sum), all.Size())
		}
	}
}

func TestASnapshotTakesThePlaceOfALongerBacklog(t *testing.T) {
	for _, long := range []bool{false, true} {
		f, size := newFloods(t), 2*wire.MaxUpdate
		if long {
			size = 2 * longBacklog * wire.MaxUpdate
		}
		head := f.fallBehind(policy.Egress, size)
		pulled := f.ask(wire.Pull{Epoch: 1, Head: head, Tenants: policy.Lags{{Tenant: f.loud.tenant, Head: head}}})
		if c := pulled.Tenants[0]; pulled.Reset || (c.From == 0) != long {
			t.Errorf("for %d bytes of edits, the answer continues from %d; reset: %v", size, c.From, pulled.Reset)
		}
	}
}

// A host ends the flows of an address that is said to be attached since after its head.
func TestAResetTellsOfADetachment(t *testing.T) {
	for _, detaches := range []bool{false, true} {
		f := newFloods(t)
		f.up = append(f.up, f.slow)
		a := policy.Addr(12<<24 + 1)
		f.apply(&apply.Command{Actor: f.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: a, Bits: 32}, Floating: true}})
		f.run(timing.Renew)
		change := func(e statechange.Edit) {
			f.apply(&apply.Command{Actor: f.operator(), Change: &statechange.Change{Tenant: f.quiet.tenant, Edits: []statechange.Edit{e}}})
			f.run(timing.Renew)
		}
		change(statechange.Edit{CreateVM: &statechange.CreateVM{Name: "a", Host: f.slow}})
		v := model.VMRef{Name: "a"}
		change(statechange.Edit{Take: &statechange.Take{VM: &v}})
		head := f.state.Ledger().Version()
		if detaches {
			change(statechange.Edit{Detach: &a})
			change(statechange.Edit{Attach: &statechange.Attach{Addr: a, VM: v}})
		}
		for what, p := range map[string]wire.Pull{"a reset": {}, "a load": {Epoch: 1, Head: head, Tenants: policy.Lags{{Tenant: f.quiet.tenant}}}} {
			tenants := f.ask(p).Tenants
			if at := tenants[slices.IndexFunc(tenants, func(c wire.Catchup) bool { return c.Tenant == f.quiet.tenant })].Attached[a]; at == 0 || at > head != detaches {
				t.Errorf("detached: %v; yet %s says that it is attached since %d, to a host at %d", detaches, what, at, head)
			}
		}
	}
}

func TestResetsKeepToOneSnapshotWhileLoadsGetNewerOnes(t *testing.T) {
	f := newFloods(t)
	f.up = append(f.up, f.slow)
	addGroups := func(n int) {
		for range n {
			group := model.GroupRef{Name: fmt.Sprint("group-", f.state.Ledger().Version())}
			set := &statechange.SetRules{Group: group}
			for port := range uint16(200) {
				set.Rules = append(set.Rules, model.RuleSpec{Rule: policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: port + 1, Hi: port + 1}})
			}
			edits := []statechange.Edit{{CreateGroup: &statechange.CreateGroup{Name: group.Name}}, {SetRules: set}}
			f.apply(&apply.Command{Actor: f.operator(), Change: &statechange.Change{Tenant: f.loud.tenant, Edits: edits}})
		}
		f.run(timing.Retry)
	}
	size := func(p wire.Pull) int {
		got := f.ask(p).Tenants
		return len(got[slices.IndexFunc(got, func(c wire.Catchup) bool { return c.Tenant == f.loud.tenant })].Snapshot)
	}
	addGroups(70)
	first := size(wire.Pull{})
	addGroups(4)
	load := size(wire.Pull{Epoch: 1, Head: f.state.Ledger().Version(), Tenants: policy.Lags{{Tenant: f.loud.tenant}}})
	if reset := size(wire.Pull{}); load == first || reset != first {
		t.Errorf("after a snapshot of %d bytes, a load gets %d and a reset %d", first, load, reset)
	}
	addGroups(10)
	if size(wire.Pull{}) == first {
		t.Error("resets never get a newer one")
	}
}
