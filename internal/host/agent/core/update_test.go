package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// lasting is a filter that outlives its agents.
type lasting struct {
	filter.Filter
	set  policy.Set
	memo []byte
	// killed stands for an agent's death after it has written the memo.
	killed bool
}

func (f *lasting) State() (filter.State, error) {
	return filter.State{Token: 1, Epoch: f.set.Epoch, Head: f.set.Head, Memo: f.memo, Tenants: f.set.Tenants()}, nil
}

func (f *lasting) Remember(memo []byte) error {
	f.memo = memo
	return nil
}

func (f *lasting) Apply(u *policy.Update) error {
	if f.killed {
		return errors.New("killed")
	}
	return f.set.Apply(u)
}

// An update leaves out the tenants that its profile does, so it must not be applied without it.
func TestAnAgentThatDiedWithinAnUpdateMissesNoRevocation(t *testing.T) {
	const host, tenant, group = 1, 1, 1
	vm := policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: 1, Addr: 10 << 24, Host: host, Groups: []id.Group{group}}}
	egress := policy.Op{Kind: policy.AddRule, Group: group, Rule: policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}}
	revoke := egress
	revoke.Kind = policy.RemoveRule

	// The host's last VM has gone, and version 11 moves the floor past that. 12 revokes the rule, and 13 brings a new VM.
	table := policy.NewTable()
	table.Apply(0, &egress)
	f := &lasting{memo: wire.Marshal(memo{Epoch: 1, At: 10, Keys: wire.Keys{Link: wire.Key{1}}})}
	if err := f.set.Apply(&policy.Update{Epoch: 1, To: 10, Reset: true, Loads: []policy.Load{{Tenant: tenant, Table: table}}}); err != nil {
		t.Fatal(err)
	}
	channel, now := new(wire.Sender).Channel(host, wire.Key{1}), time.Unix(1e9, 0)
	start := func() *Core {
		c, err := New(now, Config{Host: host, Filter: f, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	send := func(c *Core, to id.Version) {
		u := &wire.Update{Token: 1, From: c.head, To: to, Profile: &wire.Profile{}}
		if to == 13 {
			ops := policy.AppendChange(policy.AppendChange(nil, 12, revoke), 13, vm)
			u.Profile.Tenants, u.Edits = []id.Tenant{tenant}, wire.AppendEdit(nil, policy.Edit{Tenant: tenant, Floor: 13, Ops: policy.After(ops, u.From)})
		}
		c.receive(now, policy.Endpoint{}, channel.Seal(nil, u), nil, nil)
	}

	f.killed = true
	send(start(), 13)
	f.killed = false
	c := start()
	send(c, 12) // from a replica that lags
	send(c, 13)
	flow := policy.Flow{From: policy.End{Addr: vm.VM.Addr, VM: vm.VM.ID}, To: policy.End{Addr: 203 << 24}, Proto: policy.TCP, Port: 443}
	if got := f.set.Judge(tenant, flow); got != policy.NoEgressRule || f.set.Head != 13 {
		t.Errorf("at version %d, a flow whose rule was revoked at 12: %v", f.set.Head, got)
	}
}

func TestEditsThatWaitForALoadAreBounded(t *testing.T) {
	const busy, quiet = 1, 2
	c := &Core{position: position{loading: []loading{{tenant: busy}, {tenant: quiet, ops: []byte{0}}}}, epoch: 1}
	c.Filter, c.witness = &lasting{set: policy.Set{Epoch: 1}}, lease.NewWitness(0, time.Time{})
	rules := slices.Repeat([]policy.Op{{Kind: policy.AddRule, Group: 1, Rule: policy.Rule{Direction: policy.Egress}}}, 200_000)
	for sent := 0; sent < keptForLoads*3/2; {
		edit := policy.Edit{Tenant: busy, Ops: policy.AppendChange(nil, c.head+1, rules...)}
		if err := c.apply(time.Time{}, &wire.Update{From: c.head, To: c.head + 1, Edits: wire.AppendEdit(nil, edit)}, nil, nil); err != nil {
			t.Fatal(err)
		}
		sent += len(edit.Ops)
	}
	var p policy.Update
	stale := Catchup{Edit: policy.Edit{Tenant: busy}, To: 1, Table: policy.NewTable()}
	c.takeCatchups(time.Time{}, &Pulled{Pulled: new(wire.Pulled), Catchups: []Catchup{stale}}, &p)
	if kept := len(c.loading[0].ops); kept > keptForLoads || len(p.Loads) > 0 || c.loading[1].since != 0 {
		t.Errorf("%d bytes are kept, %d snapshots that they do not continue are taken, and another tenant's count from %d", kept, len(p.Loads), c.loading[1].since)
	}
}
