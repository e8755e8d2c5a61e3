package main

import (
	"net/netip"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// edit makes a change that is confirmed at once.
func (r *record) edit(at instant, by client.Role, edits ...client.Edit) *change {
	c := r.commit(0, at, at+2, edits...)
	c.ByOperator = by == client.RoleOperator
	return c
}

type step struct {
	by   client.Role
	edit client.Edit
}

func byTenant(e client.Edit) step   { return step{client.RoleTenant, e} }
func byOperator(e client.Edit) step { return step{client.RoleOperator, e} }

// after makes some changes from 45 s on, and sends a datagram from web to db at 55 s.
func after(port uint16, delivered bool, steps ...step) func(*record) {
	return func(r *record) {
		for i, s := range steps {
			r.edit(45*second+instant(i)*second, s.by, s.edit)
		}
		r.send(packet{Protocol: client.UDP, From: web, To: db, Port: port, Sent: 55 * second}, delivered)
	}
}

func TestRuleSetsAreAUnion(t *testing.T) {
	put := func(port client.Ports) step {
		return byTenant(client.Edit{PutRuleSet: &client.PutRuleSet{Group: "default", Set: "office", RuleSetSpec: client.RuleSetSpec{Rules: []client.Rule{ingress(port)}}}})
	}
	deleteSet := byTenant(client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: "default", Set: "office"}})
	remove := byTenant(client.Edit{RemoveRule: &client.RemoveRule{Group: "default", Rule: new(ingress("2"))}})
	replace := byTenant(setRules("default", append(newTenantPolicy().rules["default"], ingress("3"))))
	tryDoctorings(t, sample, doctorings{
		"a set's rule is not in force": {after(3, false, put("3")), []string{noNeedlessDrop}},
		"a new group's rule is not": {after(3, false, byTenant(client.Edit{CreateGroup: &client.GroupSpec{Name: "new", Rules: []client.Rule{ingress("3")}}}),
			byTenant(client.Edit{AddMember: &client.Member{Group: "new", VM: "db"}})), []string{noNeedlessDrop}},
		"a deleted set's rule is":           {after(3, true, put("3"), deleteSet), []string{oneFirewall}},
		"a set takes another's rule along":  {after(2, false, put("2"), deleteSet), []string{noNeedlessDrop}},
		"a set keeps a removed rule":        {after(2, true, put("2"), remove), []string{oneFirewall}},
		"a rule that stays has changed set": {after(3, true, put("3"), replace, deleteSet), []string{oneFirewall}},
		"a read hides a set": {func(r *record) {
			after(2, true, put("2"))(r)
			r.Reads[0].Asked, r.Reads[0].Answered, r.Reads[0].Version = 50*second, 51*second, 90
		}, []string{nothingLost}},
	})
}

func TestBlocksBelongToTheirOwners(t *testing.T) {
	block := client.Block{Direction: client.Ingress, Protocol: client.UDP, Ports: "2", CIDR: "10.0.0.1/32"}
	add, lift := client.Edit{AddBlocks: &client.AddBlocks{BlockList: client.BlockList{Blocks: []client.Block{block}}}}, liftEdit(block)
	feed := func(blocks ...client.Block) step {
		return byTenant(client.Edit{SetBlocks: &client.BlockList{Set: "feed", Blocks: blocks}})
	}
	tryDoctorings(t, sample, doctorings{
		"blocked":                            {after(2, false, byTenant(add)), nil},
		"through a block":                    {after(2, true, byTenant(add)), []string{blocksHold}},
		"a lifted block stays":               {after(2, false, byTenant(add), byTenant(lift)), []string{noNeedlessDrop}},
		"a tenant lifts the operator's":      {after(2, true, byOperator(add), byTenant(add), byTenant(lift)), []string{blocksHold}},
		"the operator lifts a tenant's":      {after(2, true, byTenant(add), byOperator(lift)), []string{blocksHold}},
		"a replaced set lifts another's":     {after(2, true, byTenant(add), feed(block), feed()), []string{blocksHold}},
		"a replaced set keeps its old block": {after(2, false, feed(block), feed()), []string{noNeedlessDrop}},
		"a read hides a block": {func(r *record) {
			r.edit(45*second, client.RoleOperator, add)
			r.Reads = []read{{List: blockList, Asked: 50 * second, Answered: 51 * second, Version: 90}}
		}, []string{nothingLost}},
	})
}

func TestARuleEndsOnTime(t *testing.T) {
	// The rule ends at 52 s.
	sentAt := func(at instant, delivered, outage bool) func(*record) {
		return func(r *record) {
			rule := ingress("3")
			rule.Term = client.For(7 * second)
			r.edit(45*second, client.RoleTenant, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: rule}})
			if outage {
				r.powerCut(81 * second)
				r.Faults[1].End, r.Faults[1].Majority = 80*second, 80*second
			}
			r.send(packet{Protocol: client.UDP, From: web, To: db, Port: 3, Sent: at}, delivered)
		}
	}
	tryDoctorings(t, sample, doctorings{
		"too early":             {sentAt(50*second, false, false), []string{noNeedlessDrop}},
		"as late as it may":     {sentAt(62100*ms, true, false), nil},
		"too late":              {sentAt(62200*ms, true, false), []string{timelyExpiry}},
		"too late in an outage": {sentAt(62200*ms, true, true), []string{expiryInOutage}},
	})
}

func TestASuspensionStopsPacketsAndWrites(t *testing.T) {
	suspend, resume := byOperator(client.Edit{SuspendTenant: &client.SuspendTenant{Reason: "unpaid"}}), byOperator(client.Edit{ResumeTenant: true})
	grant := client.Edit{AddRule: &client.AddRule{Group: "default", Rule: ingress("3")}}
	refusedAfter := func(steps ...step) func(*record) {
		return func(r *record) {
			after(3, false, steps...)(r)
			c := r.edit(50*second, client.RoleTenant, grant)
			c.Version, c.Refused = 0, client.CodeSuspended
		}
	}
	tryDoctorings(t, sample, doctorings{
		"packet":                 {after(2, true, suspend), []string{suspensions}},
		"no packet once resumed": {after(2, false, suspend, resume), []string{noNeedlessDrop}},
		"the tenant's write":     {after(2, false, suspend, byTenant(grant)), []string{suspensions}},
		"the operator's write":   {after(2, false, suspend, byOperator(grant)), nil},
		"refusal":                {refusedAfter(suspend), nil},
		"refusal once resumed":   {refusedAfter(suspend, resume), []string{suspensions}},
	})
}

func TestACallFromInsideAndItsAnswerMustArrive(t *testing.T) {
	lost := func(doctor func(*record)) func(*record) {
		return func(r *record) {
			doctor(r)
			r.Packets[len(r.Packets)-1].Arrivals = nil
		}
	}
	answered := func(at instant, reaches int) func(*record) {
		return func(r *record) {
			calledFromInside(2, 46*second)(r)
			call := r.Packets[len(r.Packets)-1]
			r.send(packet{Kind: hairpinAnswer, Protocol: client.UDP, Port: 2, From: web, To: stranger, Public: call.Public, Caller: call.Arrivals[0].Source, Sent: at, Cause: call.Sent}, true)
			r.Packets[len(r.Packets)-1].Arrivals[0].Guest = reaches
		}
	}
	tryDoctorings(t, sample, doctorings{
		"call lost":                {lost(calledFromInside(2, 46*second)), []string{callsFromInside}},
		"call to a closed port":    {lost(calledFromInside(3, 46*second)), nil},
		"call as the address goes": {lost(calledFromInside(2, 49900*ms)), nil},
		"answer":                   {answered(47*second, stranger), nil},
		"answer lost":              {lost(answered(47*second, stranger)), []string{callsFromInside}},
		"answer to another VM":     {answered(47*second, db), []string{callsFromInside, theWall}},
		"answer from its last VM":  {answered(51*second, stranger), []string{theWall}},
		"answer from another address": {func(r *record) {
			answered(47*second, stranger)(r)
			r.Packets[len(r.Packets)-1].Arrivals[0].Source = netip.MustParseAddrPort("192.0.2.11:2")
		}, []string{theWall}},
	})
}

func TestPlannedStopsAndLostZonesHaveTheirOwnBounds(t *testing.T) {
	revokedIn := func(f fault, answered, confirmed instant) func(*record) {
		return func(r *record) {
			r.add(f)
			r.revoke(51*second, confirmed).Answered = answered
		}
	}
	shutdown := fault{Hosts: []string{"host0"}, Silent: true, Clean: true}
	restart := fault{Controllers: true, Leader: true, Clean: true}
	zone := fault{Hosts: []string{"host0"}, Silent: true, Zone: true}
	passesInZone := func(at instant) func(*record) {
		return func(r *record) {
			r.add(zone)
			r.deliver(request, web, db, 2, at)
		}
	}
	tryDoctorings(t, sample, doctorings{
		"quick shutdown":     {revokedIn(shutdown, 51*second, 51450*ms), nil},
		"slow shutdown":      {revokedIn(shutdown, 51*second, 51451*ms), []string{cleanShutdown}},
		"quick handover":     {revokedIn(restart, 51500*ms, 51550*ms), nil},
		"slow handover":      {revokedIn(restart, 51500*ms, 51551*ms), []string{handsOver}},
		"zone lost":          {revokedIn(zone, 59200*ms, 59250*ms), nil},
		"and a late change":  {revokedIn(zone, 59200*ms, 59251*ms), []string{zoneSurvived}},
		"zone not yet dark":  {passesInZone(54 * second), nil},
		"zone dark too late": {passesInZone(55 * second), []string{zoneDark}},
	})
}
