package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// afterlife is how long a guest goes on sending once its VM is gone from its host.
const afterlife = 10 * time.Second

// vm is one placement of a VM.
type vm struct {
	host    *machine
	moved   bool          // a VM moves only once, so that its host tells its placements apart
	gone    chan struct{} // closed when the change that ends it is done
	again   chan struct{} // has the guest entered anew
	sockets *sockets      // under the audit's lock
}

// churn creates, moves and deletes a tenant's VMs until load ends.
func (a *audit) churn(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	for n := 0; sleep(load, time.Duration(rng.Int64N(int64(1500*time.Millisecond)))); n++ {
		a.note(func(*record) {
			host := pick(rng, t.hosts)
			if len(t.running) <= fewestVMs || t.vms < mostVMs && rng.IntN(2) == 0 {
				if t.vms < mostVMs {
					t.vms++
					spec := &client.VMSpec{Name: fmt.Sprintf("vm%d-%d", t.index, n), Host: client.HostID(host.name), Groups: firstGroups(rng)}
					a.work.Go(func() { a.place(ctx, t, spec.Name, host, nil, client.Edit{CreateVM: spec}) })
				}
				return
			}
			name := pick(rng, slices.Sorted(maps.Keys(t.running)))
			old := t.running[name]
			delete(t.running, name)
			if !old.moved && old.host != host && rng.IntN(3) == 0 {
				move := &client.MoveVM{VM: client.VMID(name), Host: client.HostID(host.name)}
				a.work.Go(func() { a.place(ctx, t, name, host, old, client.Edit{MoveVM: move}) })
				return
			}
			t.vms--
			a.work.Go(func() {
				a.write(ctx, t, []client.Edit{{DeleteVM: client.VMID(name)}}, nil)
				close(old.gone)
			})
		})
	}
}

// place creates a VM, or moves it from old. The guest sends from its first
// instant. Once it is reported running, it tries a datagram each way with every other.
func (a *audit) place(ctx context.Context, t *tenant, name string, host *machine, old *vm, edit client.Edit) {
	v := &vm{host: host, moved: old != nil, gone: make(chan struct{}), again: make(chan struct{}, 1)}
	attached := make(chan struct{}, 1)
	c := a.write(ctx, t, []client.Edit{edit}, func(*change) {
		g := guest{Tenant: t.index, VM: name, Host: host.name}
		a.note(func(*record) { g.Address = t.view.vms[name].address })
		go a.inhabit(ctx, t.name, v, g, attached)
	})
	if c.Version == 0 {
		a.note(func(*record) {
			if old == nil {
				t.vms--
			} else {
				t.running[name] = old
			}
		})
		return
	}
	if old != nil {
		close(old.gone)
	}
	entered := func() bool {
		select {
		case <-attached:
			return true
		case <-ctx.Done():
			a.answer(runningWorks, "vm exec "+name, "success", "failure")
			return false
		}
	}
	if !entered() {
		return
	}
	// An agent that died while it started the VM has made another since, and the guest may be in the first.
	if c.FailedVM {
		go a.enterOnceRunning(ctx, t, name, v)
	} else if c.Finished-c.Answered > brief {
		v.again <- struct{}{}
		if !entered() {
			return
		}
	}
	var own *sockets
	var peers []*sockets
	a.note(func(*record) {
		for _, other := range t.running {
			peers = append(peers, other.sockets)
		}
		own, t.running[name] = v.sockets, v
		own.stale = c.FailedVM
	})
	if c.FailedVM {
		return
	}
	for _, other := range peers {
		a.send(own, packet{Kind: first, Protocol: client.UDP, Port: steadyPort, To: other.index})
		a.send(other, packet{Kind: first, Protocol: client.UDP, Port: steadyPort, To: own.index})
	}
}

// enterOnceRunning enters a failed VM anew when its host has started it after all.
func (a *audit) enterOnceRunning(ctx context.Context, t *tenant, name string, v *vm) {
	for sleep(ctx, slack) {
		select {
		case <-v.gone:
			return
		default:
		}
		if got, err := a.operator.Tenant(t.id).VM(ctx, client.VMID(name)); err == nil && got.State == client.VMRunning {
			v.again <- struct{}{}
			return
		}
	}
}

// inhabit keeps sockets open in a VM, through its host's reboots.
func (a *audit) inhabit(ctx context.Context, tenant string, v *vm, g guest, attached chan<- struct{}) {
	var s *sockets
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 300*time.Millisecond) {
		l := a.linkTo(v.host.name)
		if s != nil && s.link != l {
			a.detach(s)
			s = nil
		}
		if s == nil && l != nil {
			if s = a.attach(l, tenant, g); s != nil {
				a.note(func(*record) { v.sockets = s })
				select {
				case attached <- struct{}{}:
				default:
				}
			}
		}
		select {
		case <-time.After(pause):
		case <-v.again:
			if s != nil {
				a.detach(s)
			}
			s, pause = nil, 10*time.Millisecond
		case <-ctx.Done():
			if s != nil {
				a.detach(s)
			}
			return
		case <-v.gone:
			if s != nil && sleep(ctx, afterlife) {
				a.detach(s)
			}
			return
		}
	}
}

// commit makes a change as the operator, and returns at its verdict, before it is enforced.
func (a *audit) commit(ctx context.Context, t *tenant, edits ...client.Edit) {
	verdict := make(chan struct{}, 2)
	a.work.Go(func() {
		a.write(ctx, t, edits, func(*change) { verdict <- struct{}{} })
		verdict <- struct{}{}
	})
	<-verdict
}

// anyVM names one of a tenant's VMs, if it has any. Its host may be down, and it may be deleted at any moment.
func (a *audit) anyVM(t *tenant, rng *rand.Rand) (name client.VMID, view policy) {
	a.note(func(*record) { view = t.view })
	if len(view.vms) > 0 {
		name = client.VMID(pick(rng, slices.Sorted(maps.Keys(view.vms))))
	}
	return name, view
}

// float takes, moves, detaches and releases a tenant's floating address until load ends.
func (a *audit) float(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	var address string
	for sleep(load, time.Duration(rng.ExpFloat64()*float64(2*brief))) {
		name, _ := a.anyVM(t, rng)
		switch n := rng.IntN(6); {
		case name == "":
		case address == "":
			a.commit(ctx, t, client.Edit{TakeAddress: &client.FloatingSpec{VM: name}})
			if _, view := a.anyVM(t, rng); view.floating.IsValid() {
				address = view.floating.String()
			}
		case n < 2:
			a.commit(ctx, t, client.Edit{DetachAddress: address}, client.Edit{ReleaseAddress: address})
			address = ""
		case n < 3:
			a.commit(ctx, t, client.Edit{DetachAddress: address})
		default:
			a.commit(ctx, t, client.Edit{AttachAddress: &client.AttachAddress{Address: address, VM: name}})
		}
	}
}

// quarantine cuts off one VM after another, or now and then the whole tenant, until load ends.
func (a *audit) quarantine(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	for sleep(load, time.Duration(rng.Int64N(int64(long)))) {
		name, _ := a.anyVM(t, rng)
		target := client.QuarantineTarget{VM: name}
		if name == "" || rng.IntN(6) == 0 {
			target = client.QuarantineTarget{WholeTenant: true}
		}
		a.commit(ctx, t, client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: target}})
		sleep(load, time.Duration(rng.Int64N(int64(2*brief))))
		a.commit(ctx, t, client.Edit{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: target}})
	}
}
