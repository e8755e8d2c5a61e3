package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// The policy is drawn from few groups, ports and peers, so that changes collide:
// rules overlap, come back after a revocation, and decide the flows that are probed.
const (
	lowPort, highPort = 80, 81
	// maxWaiting bounds the requests that pile up in an outage.
	maxWaiting = 12
	everything = 1000 // a page size
)

type tenant struct {
	id     id.Tenant
	groups []id.Group
}

// draft is a change in the product's terms and in the checker's.
type draft struct {
	edits  []change.Edit
	record []record.Edit
	then   func() // if set, runs once it is logged
	// These are as in change.Change.
	ifPolicy    id.Version
	wholePolicy bool
}

func (w *world) vmsOf(t id.Tenant) []*model.VM { return w.truth.VMs(t, "", everything, nil).Items }

func recordRule(r policy.Rule) record.Rule {
	proto := record.Proto(r.Proto)
	if r.Proto == policy.AnyProto {
		proto = record.AnyProto
	}
	return record.Rule{
		Egress: r.Direction == policy.Egress, Proto: proto, Low: r.Lo, High: r.Hi,
		CIDR: record.Prefix{Addr: record.Addr(r.CIDR.Addr), Bits: r.CIDR.Bits}, PeerGroup: record.Group(r.Peer),
	}
}

func (d *draft) addRule(g id.Group, r policy.Rule) {
	d.edits = append(d.edits, change.Edit{AddRule: &change.AddRule{Group: model.GroupRef{ID: g}, Rule: model.RuleSpec{Rule: r}}})
	d.record = append(d.record, record.Edit{Op: record.AddRule, Group: record.Group(g), Rule: recordRule(r)})
}

func (d *draft) removeRule(g id.Group, r policy.Rule) {
	d.edits = append(d.edits, change.Edit{RemoveRule: &change.RemoveRule{Group: model.GroupRef{ID: g}, Rule: &model.RuleSpec{Rule: r}}})
	d.record = append(d.record, record.Edit{Op: record.RemoveRule, Group: record.Group(g), Rule: recordRule(r)})
}

func (d *draft) deleteVM(vm id.VM) {
	d.edits = append(d.edits, change.Edit{DeleteVM: &model.VMRef{ID: vm}})
	d.record = append(d.record, record.Edit{Op: record.DeleteVM, VM: record.VM(vm)})
}

func (d *draft) moveVM(vm id.VM, to id.Host) {
	d.edits = append(d.edits, change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: vm}, Host: to, LoseDisk: true}})
	d.record = append(d.record, record.Edit{Op: record.MoveVM, VM: record.VM(vm), Host: record.Host(to)})
}

func (d *draft) setMember(g id.Group, vm id.VM, in bool) {
	member := &change.Member{Group: model.GroupRef{ID: g}, VM: model.VMRef{ID: vm}}
	edit, op := change.Edit{RemoveMember: member}, record.RemoveMember
	if in {
		edit, op = change.Edit{AddMember: member}, record.AddMember
	}
	d.edits, d.record = append(d.edits, edit), append(d.record, record.Edit{Op: op, Group: record.Group(g), VM: record.VM(vm)})
}

func (w *world) drawRule(t *tenant) policy.Rule {
	s := w.schedule
	r := policy.Rule{Direction: pick(s, policy.Ingress, policy.Egress), Proto: pick(s, policy.TCP, policy.UDP, policy.UDP, policy.AnyProto), Hi: 65535}
	if r.Proto != policy.AnyProto {
		r.Lo = pick[uint16](s, lowPort, highPort)
		r.Hi = pick(s, r.Lo, highPort)
	}
	switch {
	case w.chance(0.4):
		r.Peer = pick(s, t.groups...)
	case w.ranges != nil && w.chance(0.4):
		r.CIDR = pick(s, officeRange, pick(s, sharedRanges...))
	case w.chance(0.2):
		r.CIDR = policy.Prefix{Addr: w.pool.Addr, Bits: w.pool.Bits + 1}
	case w.natAddrs > 0 && w.chance(0.4):
		r.CIDR = natBlock
	}
	return r
}

func (w *world) send(t *tenant, d draft) {
	sent := w.now
	w.submit(apply.Command{Change: &change.Change{Tenant: t.id, Edits: w.namingLists(w.restartingDiscarded(d.edits)), IfPolicy: d.ifPolicy, WholePolicy: d.wholePolicy}}, func(r model.Result) {
		if r.Err != nil {
			return
		}
		for _, made := range r.VMs {
			if d.edits[0].CreateVM != nil {
				d.record = append(d.record, w.created(w.truth.FindVM(made), d.edits[0].CreateVM.Groups)...)
			}
		}
		for _, a := range r.Floating {
			d.record = append(d.record, record.Edit{Op: record.Float, Addr: record.Addr(a), VM: record.VM(d.edits[0].Take.VM.ID)})
		}
		w.noteDomains(t.id)
		w.recordChange(t.id, sent, r.Version, d.record)
		w.burst(t.id)
		if d.then != nil {
			d.then()
		}
	})
}

func (w *world) created(vm *model.VM, groups []model.GroupRef) []record.Edit {
	if vm.Ranged {
		w.ranges.inRange[vm.ID] = true
	}
	w.owners[vm.Addr] = append(w.owners[vm.Addr], vm.ID)
	edits := []record.Edit{{Op: record.CreateVM, VM: record.VM(vm.ID), Addr: record.Addr(vm.Addr), Host: record.Host(vm.Host)}}
	for _, g := range groups {
		edits = append(edits, record.Edit{Op: record.AddMember, VM: record.VM(vm.ID), Group: record.Group(g.ID)})
	}
	return edits
}

// change makes one request, or two that belong together.
func (w *world) change(t *tenant) {
	if len(w.truth.waiting) >= maxWaiting {
		return
	}
	s, vms := w.schedule, w.vmsOf(t.id)
	g := pick(s, t.groups...)
	rules := w.truth.Group(t.id, model.GroupRef{ID: g}).Rules
	var d draft
	switch draw := w.rng.IntN(128); {
	case len(vms) == 0 || draw < 14:
		w.createVM(t)
		return
	case draw >= 126 && w.live == nil:
		w.drainTwice(pick(s, w.hosts...))
		return
	case draw >= 114:
		w.grantAndRestate(t, g, pick(s, vms...).ID, w.drawRule(t))
		return
	case draw >= 111:
		w.quarantine(t, pick(s, vms...))
		return
	case draw >= 100:
		w.float(t, pick(s, vms...))
		return
	case draw < 22:
		d.deleteVM(pick(s, vms...).ID)
		w.after(w.spread(time.Millisecond, time.Second), func() { w.createVM(pick(s, w.tenants...)) })
	case draw < 27:
		d.moveVM(pick(s, vms...).ID, pick(s, w.hosts...).id)
	case draw < 29:
		d = w.erase(t)
	case draw < 45:
		vm := pick(s, vms...).ID
		for _, g := range some(s, 1+w.rng.IntN(2), t.groups) {
			d.setMember(g, vm, w.chance(0.6))
		}
	case w.rng.IntN(6) >= len(rules):
		d.addRule(g, w.drawRule(t))
	default:
		w.revoke(t, g, pick(s, rules...))
		return
	}
	w.send(t, d)
}

// moveOnOrOff moves all of a tenant's VMs off a host, or one to it if it has none.
func (w *world) moveOnOrOff(t *tenant, h *host) {
	vms := w.vmsOf(t.id)
	if len(vms) == 0 || len(w.truth.waiting) >= maxWaiting {
		return
	}
	var d draft
	for _, vm := range vms {
		if vm.Host == h.id {
			d.moveVM(vm.ID, pick(w.schedule, w.hosts...).id)
		}
	}
	if d.edits == nil {
		d.moveVM(pick(w.schedule, vms...).ID, h.id)
	}
	w.send(t, d)
}

// erase ends all of a tenant's facts, so that controllers and hosts forget it and must learn it anew.
func (w *world) erase(t *tenant) (d draft) {
	for b := range w.truth.Blocks(t.id, model.BlockKey{}) {
		d.unblock(b.Flows)
	}
	for _, vm := range w.vmsOf(t.id) {
		d.deleteVM(vm.ID)
		w.after(w.spread(time.Millisecond, 3*time.Second), func() { w.createVM(t) })
	}
	for _, g := range t.groups {
		for _, r := range w.truth.Group(t.id, model.GroupRef{ID: g}).Rules {
			var again draft
			d.removeRule(g, r)
			again.addRule(g, r)
			w.after(w.spread(time.Millisecond, 3*time.Second), func() { w.send(t, again) })
		}
	}
	return d
}

// revoke removes a rule. It may swap it for a wider or narrower one, or grant it again soon after.
func (w *world) revoke(t *tenant, g id.Group, r policy.Rule) {
	var d, again draft
	d.removeRule(g, r)
	switch w.rng.IntN(3) {
	case 0:
		if r.Proto == policy.AnyProto {
			r.Proto, r.Lo, r.Hi = policy.UDP, lowPort, highPort
		} else {
			r.Proto, r.Lo, r.Hi = policy.AnyProto, 0, 65535
		}
		d.addRule(g, r)
	case 1:
		w.after(w.spread(time.Millisecond, time.Second), func() {
			// With another revocation in the same change, packets show whether it has taken effect.
			if other := pick(w.schedule, t.groups...); other != g {
				for _, r := range some(w.schedule, 2, w.truth.Group(t.id, model.GroupRef{ID: other}).Rules) {
					again.removeRule(other, r)
				}
			}
			again.addRule(g, r)
			w.send(t, again)
		})
	}
	w.send(t, d)
}

func (w *world) createVM(t *tenant) {
	w.send(t, draft{edits: []change.Edit{{CreateVM: w.drawVM(t)}}})
}

func (w *world) drawVM(t *tenant) *change.CreateVM {
	create := &change.CreateVM{}
	if w.live != nil {
		create.Image = guestImage
	}
	for _, g := range some(w.schedule, 1+w.rng.IntN(2), t.groups) {
		create.Groups = append(create.Groups, model.GroupRef{ID: g})
	}
	w.chooseAddress(t, create)
	return create
}

// read asks any controller for a group's rules.
func (w *world) read(t *tenant) {
	via, g, sent := pick(w.schedule, w.controllers...), pick(w.schedule, t.groups...), w.now
	if via.raft == nil {
		return
	}
	via.later(0, func() {
		via.read(func() {
			w.rec.Reads = append(w.rec.Reads, record.Read{
				Tenant: record.Tenant(t.id), Group: record.Group(g), Sent: sent, Answered: w.now, Facts: ruleFacts(via.replica.State(), t.id, g),
			})
		})
	})
}

func ruleFacts(s *store.View, t id.Tenant, g id.Group) (facts []record.Edit) {
	if group := s.Group(t, model.GroupRef{ID: g}); group != nil {
		for _, r := range group.Rules {
			facts = append(facts, record.Edit{Op: record.AddRule, Group: record.Group(g), Rule: recordRule(r)})
		}
	}
	return facts
}

func final(s *store.View, t *tenant) record.Final {
	var facts []record.Edit
	for _, g := range t.groups {
		facts = slices.Concat(facts, ruleFacts(s, t.id, g))
	}
	for _, vm := range s.VMs(t.id, "", everything, nil).Items {
		facts = append(facts, record.Edit{Op: record.CreateVM, VM: record.VM(vm.ID), Addr: record.Addr(vm.Addr), Host: record.Host(vm.Host)})
		for _, g := range vm.Groups {
			facts = append(facts, record.Edit{Op: record.AddMember, VM: record.VM(vm.ID), Group: record.Group(g)})
		}
	}
	for b := range s.Blocks(t.id, model.BlockKey{}) {
		facts = append(facts, recordBlock(record.AddRule, b.Flows))
	}
	for _, r := range s.TenantOrNone(t.id).Ranges {
		facts = append(facts, recordRange(record.AddRule, r))
	}
	return record.Final{Tenant: record.Tenant(t.id), Facts: facts}
}
