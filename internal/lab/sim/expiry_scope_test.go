package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

var toAnywhere = policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}

// caller is a VM in its tenant's second group, whose calls to a VM on another host depend only on its own egress rules.
type caller struct {
	tenant    *tenant
	from, to  *model.VM
	responder *host
	// spare is a group that it is not in.
	spare id.Group
}

func (w *world) caller() (c caller) {
	c.responder, c.tenant = w.alone()
	t := c.tenant
	c.to = w.vmsOf(t.id)[0]
	c.spare = w.administer(apply.Command{Change: &change.Change{Tenant: t.id, Edits: []change.Edit{{CreateGroup: &change.CreateGroup{Name: "spare"}}}}}).Groups[0]
	t.groups = append(t.groups, c.spare)
	w.send(t, draft{edits: []change.Edit{{CreateVM: &change.CreateVM{Groups: []model.GroupRef{{ID: t.groups[1]}}}}}})
	w.pass(time.Second)
	from := slices.DeleteFunc(w.vmsOf(t.id), func(v *model.VM) bool { return v.ID == c.to.ID })[0].ID
	var d draft
	d.moveVM(from, w.truth.Ledger().Panel().Seats[0].Host)
	d.addRule(t.groups[0], fromOutside)
	w.send(t, d)
	w.pass(3 * time.Second)
	c.from = w.truth.FindVM(from)
	return c
}

func (w *world) call(c caller, d time.Duration) {
	until := w.now.Add(d)
	w.every(func() time.Duration { return 20 * time.Millisecond }, func() bool {
		w.emit(probe{at: w.hostByID(c.from.Host).machine, tenant: c.tenant.id, Send: record.Send{
			From: record.VM(c.from.ID), To: record.VM(c.to.ID), Src: record.Addr(c.from.Addr), Dst: record.Addr(c.to.Addr),
			Proto: record.UDP, SrcPort: uint16(tunnelPort + 1 + len(w.sent)), DstPort: lowPort,
		}})
		return w.now < until
	})
	w.pass(d)
}

// confirmBeforeOutage stops every controller as soon as a change is confirmed, so that a host which was not woken for it never hears of it.
func (w *world) confirmBeforeOutage(t *tenant, d draft, outage time.Duration) {
	w.pass(time.Second)
	w.send(t, d)
	w.await(time.Second, "the change to be confirmed", func() bool { return len(w.truth.waiting)+len(w.truth.unconfirmed) == 0 })
	w.blackout(outage, true)
}

func TestAJoinTakesOverFromAnEgressRuleThatExpires(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		c := w.caller()
		w.send(c.tenant, w.allowFor(c.tenant.groups[1], toAnywhere, 3*time.Second))
		w.send(c.tenant, w.allowFor(c.spare, toAnywhere, 0))
		var join draft
		join.setMember(c.spare, c.from.ID, true)
		w.confirmBeforeOutage(c.tenant, join, 8*time.Second)
		w.call(c, 8*time.Second)
	})
}

func TestLeavingAGroupLeavesOnlyTheEgressRuleThatExpires(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		c := w.caller()
		w.send(c.tenant, w.allowFor(c.tenant.groups[1], toAnywhere, 0))
		w.send(c.tenant, w.allowFor(c.spare, toAnywhere, 3*time.Second))
		var swap draft
		swap.setMember(c.tenant.groups[1], c.from.ID, false)
		swap.setMember(c.spare, c.from.ID, true)
		w.confirmBeforeOutage(c.tenant, swap, 15*time.Second)
		w.call(c, 15*time.Second)
	})
}
