package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestHedgesLeaveRoomForHostsThatHaveNoOtherWay(t *testing.T) {
	r := New(time.Unix(1e9, 0), Config{Self: 1, Salt: 1})
	begun := map[bool]int{}
	for host := range id.Host(2000) {
		if hedge := host < 1000; r.beginFetch(&Fetch{host: host, pull: &wire.Pull{Tenants: true}, hedge: hedge}) {
			begun[hedge]++
		}
	}
	if begun[true] == 0 || begun[false] < 3*begun[true] {
		t.Errorf("%d hedges began, and %d other fetches", begun[true], begun[false])
	}
}

func TestAnUpdateIsFetchedWithoutTheVMsAndBesideThem(t *testing.T) {
	f := newFloods(t)
	for _, noVMs := range []bool{false, true} {
		pull := &wire.Pull{Token: 77, Epoch: 1, Head: f.state.Ledger().Version(), NoVMs: noVMs}
		if pulled, err := f.Pull(f.now, f.slow, state.HashToken("host-0"), pull); err != nil || (len(pulled.VMs) == 0) != noVMs || pulled.NoVMs != noVMs {
			t.Errorf("NoVMs is %v, and the answer %+v, %v", noVMs, pulled, err)
		}
		f.beginFetch(&Fetch{host: f.slow, pull: pull})
	}
	if len(f.fetches.open) != 2 {
		t.Errorf("%d fetches are open", len(f.fetches.open))
	}
}

func TestOnlyADarkHostGetsAResetInPlaceOfALongBacklog(t *testing.T) {
	f := newFloods(t)
	f.up = append(f.up, f.slow) // so that floors move, as they do once a lease is lost
	head := f.state.Ledger().Version()
	resets := func(dark bool) bool {
		pulled, err := f.Pull(f.now, f.slow, state.HashToken("host-0"), &wire.Pull{Token: 77, Epoch: 1, Head: head, Dark: dark, Bare: dark})
		if err != nil || pulled.Reset && len(pulled.Snapshots) != 2 {
			t.Fatal(pulled, err)
		}
		return pulled.Reset
	}
	for len(f.pull(head).Edits) <= longBacklog*f.cfg.MaxUpdate {
		if resets(true) {
			t.Fatal("it is reset for a short backlog")
		}
		f.beat(policy.Egress)
	}
	if !resets(true) || resets(false) {
		t.Errorf("it is reset if dark: %v; and if not: %v", resets(true), resets(false))
	}
}

// A host ends the flows of an address that is said to be attached since after its head.
func TestAResetTellsOfADetachment(t *testing.T) {
	for _, detaches := range []bool{false, true} {
		f := newFloods(t)
		f.up = append(f.up, f.slow)
		a := policy.Addr(12<<24 + 1)
		f.apply(&state.Command{Actor: f.operator(), AddPool: &state.AddPool{Prefix: policy.Prefix{Addr: a, Bits: 32}, Floating: true}})
		f.run(timing.Renew)
		change := func(e state.Edit) {
			f.apply(&state.Command{Actor: f.operator(), Change: &state.Change{Tenant: f.quiet.tenant, Edits: []state.Edit{e}}})
			f.run(timing.Renew)
		}
		change(state.Edit{CreateVM: &state.CreateVM{Name: "a", Host: f.slow}})
		v := state.VMRef{Name: "a"}
		change(state.Edit{Take: &state.Take{VM: &v}})
		head := f.state.Ledger().Version()
		if detaches {
			change(state.Edit{Detach: &a})
			change(state.Edit{Attach: &state.Attach{Addr: a, VM: v}})
		}
		for len(f.pull(head).Edits) <= longBacklog*f.cfg.MaxUpdate {
			f.beat(policy.Egress)
		}
		ask := func(p wire.Pull) *wire.Pulled {
			p.Token, p.Epoch, p.Head = 77, 1, head
			pulled, err := f.Pull(f.now, f.slow, state.HashToken("host-0"), &p)
			if err != nil || len(pulled.Attached) != 1 || pulled.Reset != p.Dark {
				t.Fatal(err, pulled.Attached, pulled.Reset)
			}
			return pulled
		}
		for what, p := range map[string]wire.Pull{"a reset": {Dark: true}, "a load": {Tenants: true}} {
			if at := ask(p).Attached[a]; at > head != detaches {
				t.Errorf("detached: %v; yet %s says that it is attached since %d, to a host at %d", detaches, what, at, head)
			}
		}
	}
}
