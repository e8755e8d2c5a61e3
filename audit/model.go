package main

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
)

// policy is one version of a tenant, as the manual describes it. Everything
// goes by name, and the audit never uses a name twice. Its slices are never
// written to, so versions share them.
type policy struct {
	rules map[client.GroupID][]client.Rule // the union of each group's sets
	sets  map[ruleSet][]client.Rule
	vms   map[string]modelVM
	stamp string // the default group's description, which each change sets to a value of its own
	// The tenant holds at most one floating address.
	floating    netip.Addr
	holder      string // the VM that it is attached to
	quarantined bool
	suspended   bool

	listed []string // the entries of edgeList
	timed  map[timedRule]span
	blocks map[client.Block]span
	// atBest and atWorst set these.
	ruleEnded, blockEnded func(span) bool
	wasTold               func(*guest) bool
}

type modelVM struct {
	address     netip.Addr
	host        string
	groups      []client.GroupID
	quarantined bool
}

func newTenantPolicy() policy {
	p := policy{vms: map[string]modelVM{}, timed: map[timedRule]span{}, blocks: map[client.Block]span{},
		rules: map[client.GroupID][]client.Rule{}, sets: map[ruleSet][]client.Rule{}}
	p.addRule("default", client.Rule{Direction: client.Egress, Protocol: client.Any, CIDR: "0.0.0.0/0"})
	return p
}

func without[T comparable](set []T, x T) []T {
	return slices.DeleteFunc(slices.Clone(set), func(y T) bool { return x == y })
}

func with[T comparable](set []T, x T) []T { return append(without(set, x), x) }

// echoType is the only ICMP type that the audit's rules name.
var echoType = new(echoRequest)

// comparableRule makes equal rules share their pointers, which a saved record does not keep.
func comparableRule(r client.Rule) client.Rule {
	if r.ICMPType != nil {
		r.ICMPType = echoType
	}
	return r
}

// gaps says what a change names that is not there. A missing VM must be
// refused. The manual does not say if removing what is absent is an error.
type gaps struct{ vm, fact bool }

func (p policy) apply(c *change) (policy, gaps) {
	p.rules, p.sets, p.vms, p.timed, p.blocks = maps.Clone(p.rules), maps.Clone(p.sets), maps.Clone(p.vms), maps.Clone(p.timed), maps.Clone(p.blocks)
	var missing gaps
	alter := func(name client.VMID, f func(*modelVM)) {
		vm, ok := p.vms[string(name)]
		missing.vm = missing.vm || !ok
		if ok {
			f(&vm)
			p.vms[string(name)] = vm
		}
	}
	quarantine := func(target client.QuarantineTarget, on bool) {
		if target.WholeTenant {
			p.quarantined = on
		} else {
			alter(target.VM, func(vm *modelVM) { vm.quarantined = on })
		}
	}
	for i, e := range c.Edits {
		switch {
		case e.CreateGroup != nil:
			p.putSet(ruleSet{client.GroupID(e.CreateGroup.Name), client.OwnRuleSet}, e.CreateGroup.Rules)
		case e.UpdateGroup != nil && e.UpdateGroup.Rules != nil:
			maps.DeleteFunc(p.timed, func(r timedRule, _ span) bool { return r.group == e.UpdateGroup.Group })
			p.replaceRules(e.UpdateGroup.Group, *e.UpdateGroup.Rules)
		case e.PutRuleSet != nil:
			p.putSet(ruleSet{e.PutRuleSet.Group, e.PutRuleSet.Set}, e.PutRuleSet.Rules)
		case e.DeleteRuleSet != nil:
			set := ruleSet{e.DeleteRuleSet.Group, e.DeleteRuleSet.Set}
			missing.fact = missing.fact || len(p.sets[set]) == 0
			p.putSet(set, nil)
		case e.UpdateGroup != nil:
			p.stamp = *e.UpdateGroup.Description
		case e.PutAddressList != nil:
			p.listed = e.PutAddressList.Entries
		case e.AddBlocks != nil:
			p.addBlocks(c, e.AddBlocks.BlockList)
		case e.RemoveBlocks != nil:
			p.liftBlocks(c, func(b client.Block) bool { return slices.Contains(e.RemoveBlocks.Blocks, unowned(b)) })
		case e.SetBlocks != nil:
			p.liftBlocks(c, func(b client.Block) bool { return b.Set == e.SetBlocks.Set })
			p.addBlocks(c, *e.SetBlocks)
		case e.SuspendTenant != nil || e.ResumeTenant:
			p.suspended = !e.ResumeTenant
		case e.AddRule != nil && e.AddRule.Rule.TTLSeconds != nil:
			r := timedRule{e.AddRule.Group, e.AddRule.Rule}
			r.Term = client.Term{}
			p.timed[r] = c.ending(e.AddRule.Rule.Term)
		case e.AddRule != nil:
			p.addRule(e.AddRule.Group, e.AddRule.Rule)
		case e.RemoveRule != nil:
			g, rule := e.RemoveRule.Group, comparableRule(*e.RemoveRule.Rule)
			missing.fact = missing.fact || !slices.Contains(p.rules[g], rule)
			p.removeRule(g, rule)
		case e.AddMember != nil:
			alter(e.AddMember.VM, func(vm *modelVM) { vm.groups = with(vm.groups, e.AddMember.Group) })
		case e.RemoveMember != nil:
			alter(e.RemoveMember.VM, func(vm *modelVM) {
				missing.fact = missing.fact || !slices.Contains(vm.groups, e.RemoveMember.Group)
				vm.groups = without(vm.groups, e.RemoveMember.Group)
			})
		case e.CreateVM != nil:
			p.vms[e.CreateVM.Name] = modelVM{c.address(i), string(e.CreateVM.Host), e.CreateVM.Groups, false}
		case e.MoveVM != nil:
			alter(e.MoveVM.VM, func(vm *modelVM) { vm.host = string(e.MoveVM.Host) })
		case e.DeleteVM != "":
			alter(e.DeleteVM, func(*modelVM) {})
			delete(p.vms, string(e.DeleteVM))
			if p.holder == string(e.DeleteVM) {
				p.holder = ""
			}
		case e.Quarantine != nil:
			quarantine(e.Quarantine.QuarantineTarget, true)
		case e.LiftQuarantine != nil:
			quarantine(e.LiftQuarantine.QuarantineTarget, false)
		case e.TakeAddress != nil:
			alter(e.TakeAddress.VM, func(*modelVM) { p.floating, p.holder = c.address(i), string(e.TakeAddress.VM) })
		case e.AttachAddress != nil:
			alter(e.AttachAddress.VM, func(*modelVM) { p.holder = string(e.AttachAddress.VM) })
		case e.DetachAddress != "":
			p.holder = ""
		case e.ReleaseAddress != "":
			p.floating = netip.Addr{}
		}
	}
	return p, missing
}

// address is what edit i was given, or else the zero address.
func (c *change) address(i int) (a netip.Addr) {
	if i < len(c.Results) {
		a, _ = netip.ParseAddr(c.Results[i].Address)
	}
	return a
}

func (p policy) floatingOf(vm string) (a netip.Addr) {
	if p.holder == vm {
		a = p.floating
	}
	return a
}

type groupOnHost struct {
	group client.GroupID
	host  string
}

func (p policy) groupsOnHosts() map[groupOnHost]bool {
	set := map[groupOnHost]bool{}
	for _, vm := range p.vms {
		for _, g := range vm.groups {
			set[groupOnHost{g, vm.host}] = true
		}
	}
	return set
}

func (p policy) isOn(host string) bool {
	for _, vm := range p.vms {
		if vm.host == host {
			return true
		}
	}
	return false
}

func (p policy) cutsOff(vm string) bool { return p.quarantined || p.suspended || p.vms[vm].quarantined }

// effect prints the policy without the rules and memberships that a quarantine has already made void.
func (p policy) effect() string {
	p.vms, p.sets, p.stamp = maps.Clone(p.vms), nil, ""
	for name, vm := range p.vms {
		if p.cutsOff(name) {
			vm.groups = nil
			p.vms[name] = vm
		}
	}
	if p.quarantined || p.suspended {
		p.rules = nil
	}
	return p.text(vmList) + p.text(groupList) + fmt.Sprint(p.distinctBlocks(), p.listed)
}

// allows judges a flow between two guests of this tenant, or one of them and the outside, which needs no rule.
func (p policy) allows(initiator, responder *guest, protocol client.Protocol, port uint16) bool {
	lets := func(own *guest, way client.Direction, other *guest) bool {
		vm, peer := p.vms[own.VM], p.vms[other.VM]
		if other.Tenant == outsider {
			peer.address = other.Address
		}
		return own.Tenant == outsider || vm.host == own.Host && !p.cutsOff(own.VM) && p.hasRule(own, way, peer, protocol, port) && !p.hasBlock(way, peer.address, protocol, port)
	}
	return lets(initiator, client.Egress, responder) && lets(responder, client.Ingress, initiator)
}

func (p policy) hasRule(own *guest, way client.Direction, peer modelVM, protocol client.Protocol, port uint16) bool {
	vm := p.vms[own.VM]
	matches := func(r client.Rule) bool {
		return r.Direction == way && (r.Protocol == client.Any || r.Protocol == protocol) && hasPort(r.Ports, port) &&
			(slices.Contains(peer.groups, r.PeerGroup) || r.CIDR != "" && netip.MustParsePrefix(r.CIDR).Contains(peer.address) ||
				peer.address == outsideAddress && p.namesTheOutside(r, own))
	}
	return slices.ContainsFunc(vm.groups, func(g client.GroupID) bool { return slices.ContainsFunc(p.rules[g], matches) }) || p.hasTimedRule(vm, matches)
}

func hasPort(ports client.Ports, port uint16) bool {
	from, to, _ := strings.Cut(string(ports), "-")
	low, _ := strconv.Atoi(from)
	high, _ := strconv.Atoi(cmp.Or(to, from))
	return ports == "" || low <= int(port) && int(port) <= high
}

func sortedLines(lines []string) string {
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// text prints one of a tenant's lists, so that equal policies print alike. It leaves out what expires.
func (p policy) text(list listKind) string {
	var lines []string
	addRules := func(holder any, rules []client.Rule) {
		for _, r := range rules {
			lines = append(lines, fmt.Sprintf("%s: %s %s/%s %s%s", holder, r.Direction, r.Protocol, r.Ports, r.CIDR+r.PeerList+r.PeerDNS, r.PeerGroup))
		}
	}
	switch list {
	case vmList:
		for name, vm := range p.vms {
			lines = append(lines, fmt.Sprint(name, " ", vm.address, " ", vm.host, " ", slices.Sorted(slices.Values(vm.groups)), " ", p.floatingOf(name), " ", p.cutsOff(name)))
		}
	case blockList:
		for b, end := range p.blocks {
			if end.From == forever {
				lines = append(lines, fmt.Sprintf("%s's %s: %s %s/%s %s", b.By, b.Set, b.Direction, b.Protocol, b.Ports, b.CIDR))
			}
		}
	case groupList:
		for g, rules := range p.rules {
			addRules(g, rules)
		}
		for set, rules := range p.sets {
			if p.hasNamedSets(set.group) {
				addRules(set, rules)
			}
		}
		lines = append(lines, "stamp "+p.stamp)
	}
	return sortedLines(lines)
}
