package main

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An apply may stop after any subset of its steps. A flow passes there by an egress rule, an ingress rule, and the memberships that those need.
// If all of these hold before their steps, or all after them, an end of the plan has them too. So a leak needs one of each, and a flow that neither end allows in another way.

// leak is a flow that passes once the early step is made, and until the late one is.
type leak struct {
	flow        string
	early, late int
}

// findLeakAt looks at the flows that one of the steps bears on.
func findLeakAt(start *tenantPicture, steps []step, at int) *leak {
	t := newTimeline(start, steps)
	ends := append(t.distinctVMs(at), nil) // the outside
	touched := map[*endpoint]bool{}
	for _, e := range ends {
		touched[e] = e != nil && (steps[at].Blocks != nil || steps[at].Renames != nil || steps[at].Range != nil || t.touches(at, e))
	}
	for _, from := range ends {
		for _, to := range ends {
			if from != to && (touched[from] || touched[to]) {
				if found := t.leakBetween(from, to); found != nil {
					return found
				}
			}
		}
	}
	return nil
}

func (c condition) isOf(step int) bool { return c.phase != always && c.step == step }

func (t *timeline) touches(step int, e *endpoint) bool {
	for member, r := range t.rulesOf(e) {
		if _, listChanges := t.steps[step].Lists[r.key.list]; member.isOf(step) || r.isOf(step) || listChanges {
			return true
		}
	}
	return slices.ContainsFunc(e.groups, func(member held[client.GroupID]) bool { return member.isOf(step) }) ||
		slices.ContainsFunc(e.called, func(c condition) bool { return c.isOf(step) })
}

// rulesOf yields each rule that a VM may have, after the membership that gives it.
func (t *timeline) rulesOf(e *endpoint) iter.Seq2[condition, held[peerRule]] {
	return func(yield func(condition, held[peerRule]) bool) {
		for _, member := range e.groups {
			groups := []client.GroupID{member.key, newGroup, anyGroup}
			if isUnknown(member.key) {
				groups = slices.Sorted(maps.Keys(t.rules))
			}
			for _, g := range groups {
				if !t.mayBe(member.key, g) {
					continue
				}
				for _, r := range t.rules[g] {
					if !yield(member.condition, r) {
						return
					}
				}
			}
		}
	}
}

// distinctVMs keeps two of the VMs that every rule, block and range treats alike, since they may call each other. It keeps the VM of the step that is judged.
func (t *timeline) distinctVMs(judged int) (kept []*endpoint) {
	networks := map[policy.Prefix]bool{}
	for _, rules := range t.rules {
		for _, r := range rules {
			networks[r.key.CIDR] = true
		}
	}
	for _, b := range slices.Concat(t.oldBlocks, t.newBlocks) {
		networks[b.CIDR] = true
	}
	for _, r := range t.ranges {
		networks[r.key] = true
	}
	alike := map[string]int{}
	for _, ref := range slices.Sorted(maps.Keys(t.vms)) {
		e := t.vms[ref]
		// Networks nest, so the narrowest that holds an address tells which others do.
		bits := uint8(32)
		for bits > 0 && !networks[e.address.Network(bits)] {
			bits--
		}
		kind := fmt.Appendln(nil, e.address == 0, e.address.Network(bits), e.isNew, e.made, e.called)
		for _, member := range e.groups {
			c := member.condition
			if c.phase != always && c.step != judged && t.steps[c.step].VM != nil {
				c.step = -1 // Each VM's own step is as good as another's.
			}
			kind = fmt.Appendln(kind, member.key, c)
		}
		if alike[string(kind)]++; alike[string(kind)] <= 2 && len(e.groups) > 0 {
			kept = append(kept, e)
		}
	}
	return kept
}

// span is a range with both its ends.
type span struct{ lo, hi uint32 }

// flows is a range of protocols, of ports, and of the addresses and the names of an end that is outside.
type flows [4]span

const lastPort = math.MaxUint16

var allFlows = flows{{0, uint32(policy.AnyProto) - 1}, {0, lastPort}, {0, math.MaxUint32}, {0, math.MaxUint32}}

func (f flows) meet(g flows) (_ flows, meets bool) {
	for i := range f {
		if f[i] = (span{max(f[i].lo, g[i].lo), min(f[i].hi, g[i].hi)}); f[i].lo > f[i].hi {
			return f, false
		}
	}
	return f, true
}

// matched returns the flows with a peer that the traffic and the network of a rule cover. The peer is nil for the outside.
func (t *timeline) matched(r policy.Rule, peer *endpoint) (_ flows, sure, possible bool) {
	f := allFlows
	if r.Proto != policy.AnyProto {
		f[0], f[1] = span{uint32(r.Proto), uint32(r.Proto)}, span{uint32(r.Lo), uint32(r.Hi)}
	}
	switch {
	case peer == nil:
		f[2] = span{uint32(r.CIDR.Addr), uint32(r.CIDR.Last())}
		return f, true, true
	case peer.address != 0 || r.CIDR.Bits == 0:
		return f, true, r.CIDR.Contains(peer.address)
	}
	// A tenant is not told the pools, so a new VM may get any private address, or one near those of the others.
	mayHold := slices.ContainsFunc(policy.PrivateBlocks[:], func(p policy.Prefix) bool { return p.Covers(r.CIDR) || r.CIDR.Covers(p) }) ||
		len(t.start.vms) > 0 && r.CIDR.Contains(t.vms[t.start.vms[0].ID].address)
	// Nobody can tell which of a pool's it will get, but a rule may name an address of a range beforehand.
	inRange := slices.ContainsFunc(t.ranges, func(own held[policy.Prefix]) bool { return own.key.Overlaps(r.CIDR) })
	return f, false, inRange || r.CIDR.Bits < 32 && mayHold
}

// way is some flows, and all that must hold for them to pass by it.
type way struct {
	flows flows
	needs []condition
}

// settles reports whether all that is unsure of another way is so if this one is.
func (w way) settles(other way) bool {
	return !slices.ContainsFunc(other.needs, func(c condition) bool {
		return c.unsure && (c.guess.of == nil || !slices.ContainsFunc(w.needs, func(own condition) bool { return own.guess == c.guess }))
	})
}

// ways returns those of one end's rules. The outside needs none, but no range may hide it, and it may need a floating address to call.
func (t *timeline) ways(self *endpoint, d policy.Direction, peer *endpoint) (all []way) {
	if self == nil && d == policy.Ingress {
		return t.outsideOf(peer)
	}
	if self == nil {
		for _, w := range t.outsideOf(peer) {
			for _, c := range peer.called {
				all = append(all, way{w.flows, append(slices.Clip(w.needs), c)})
			}
		}
		return all
	}
	for member, r := range t.rulesOf(self) {
		f, sure, possible := t.matched(r.key.Rule, peer)
		f[3].hi, member = apiName-1, member.about(self)
		switch {
		case r.key.Direction != d:
		case (r.key.list != "" || r.key.names != "") && peer != nil: // Neither holds a VM.
		case r.key.names == domain.API:
			f[2], f[3] = span{uint32(policy.ServiceAddr), uint32(policy.ServiceAddr)}, span{apiName, apiName}
			all = append(all, way{f, []condition{member, r.condition}})
		case r.key.names != "":
			f[3] = t.namesOf(r.key.names)
			all = append(all, way{f, []condition{member, r.condition}})
		case r.key.list != "":
			for _, entry := range t.entriesOf(r.key.list) {
				f[2] = span{uint32(entry.key.Addr), uint32(entry.key.Last())}
				all = append(all, way{f, []condition{member, r.condition, entry.condition}})
			}
		case r.key.peer == "" || r.key.peer == anyPeer:
			if possible {
				all = append(all, way{f, []condition{member, r.condition, {unsure: !sure, guess: guess{of: peer, network: r.key.CIDR}}}})
			}
		case peer != nil:
			for _, isPeer := range peer.groups {
				if t.mayBe(isPeer.key, r.key.peer) {
					all = append(all, way{f, []condition{member, r.condition, isPeer.about(peer)}})
				}
			}
		}
	}
	return all
}

// blocked returns what some blocks surely deny. They may deny more if a VM's address is not known yet.
func (t *timeline) blocked(blocks []policy.Block, from, to *endpoint) (all []flows, perhaps []policy.Block) {
	for _, b := range blocks {
		for d, ends := range [][2]*endpoint{{from, to}, {to, from}} {
			switch f, sure, possible := t.matched(b.Rule(), ends[1]); {
			case ends[0] == nil || !possible || b.Direction&[]policy.Direction{policy.Egress, policy.Ingress}[d] == 0:
			case sure:
				all = append(all, f)
			default:
				perhaps = append(perhaps, b)
			}
		}
	}
	return all, perhaps
}

// order returns a step that the conditions need made, and one that they need not yet made. Both exist only for a way that can open between the plan's ends alone.
// A VM that is made may meet one that is deleted, since no rule of either end forbids that.
func order(needs []condition) (early, late int, between bool) {
	early, late = -1, -1
	onlyLives := true
	for _, c := range needs {
		switch c.phase {
		case always:
			continue
		case afterStep:
			early = c.step
			if slices.ContainsFunc(needs, func(other condition) bool { return other.phase == beforeStep && other.step == c.step }) {
				return 0, 0, false
			}
		case beforeStep:
			late = c.step
		}
		onlyLives = onlyLives && c.ofLife
	}
	return early, late, early >= 0 && late >= 0 && !onlyLives
}

func (t *timeline) leakBetween(from, to *endpoint) *leak {
	var ways []way
	var v verdicts
	var unsureAfter []int // the ways that the end has, if a value turns out so
	ingress := t.ways(to, policy.Ingress, from)
	for _, out := range t.ways(from, policy.Egress, to) {
		for _, in := range ingress {
			f, meets := out.flows.meet(in.flows)
			if !meets {
				continue
			}
			w := way{f, slices.Concat(out.needs, in.needs)}
			ways = append(ways, w)
			if !slices.ContainsFunc(w.needs, func(c condition) bool { return c.phase == afterStep }) {
				v[allowedBefore] = append(v[allowedBefore], f)
			}
			switch {
			case t.partialBlocks || slices.ContainsFunc(w.needs, func(c condition) bool { return c.phase == beforeStep }):
			case slices.ContainsFunc(w.needs, func(c condition) bool { return c.unsure }):
				unsureAfter = append(unsureAfter, len(ways)-1)
			default:
				v[allowedAfter] = append(v[allowedAfter], f)
			}
		}
	}
	blocksRead := false
	for i, w := range ways {
		for blocks := blockedBefore; blocks <= blockedAfter; blocks++ {
			phase := beforeStep + phase(blocks-blockedBefore)
			if t.blockStep < 0 {
				phase = always
			}
			early, late, between := order(append(slices.Clip(w.needs), condition{phase: phase, step: t.blockStep}))
			if !between {
				continue
			}
			if !blocksRead {
				var perhapsBefore, perhapsAfter []policy.Block
				v[blockedBefore], perhapsBefore = t.blocked(t.oldBlocks, from, to)
				v[blockedAfter], perhapsAfter = t.blocked(t.newBlocks, from, to)
				if blocksRead = true; slices.ContainsFunc(perhapsAfter, func(b policy.Block) bool { return !slices.Contains(perhapsBefore, b) }) {
					v[allowedAfter], unsureAfter = nil, nil
				}
			}
			given := v
			for _, other := range unsureAfter { // It only appends past the end of what v has.
				if other == i || w.settles(ways[other]) {
					given[allowedAfter] = append(given[allowedAfter], ways[other].flows)
				}
			}
			if f, found := given.search(w.flows, blocks); found {
				return &leak{t.describeFlow(f, from, to), early, late}
			}
		}
	}
	return nil
}

// verdicts has the flows that the rules allow and that the blocks deny, at each end of a plan.
type verdicts [4][]flows

type layer int

const (
	allowedBefore layer = iota
	allowedAfter
	blockedBefore
	blockedAfter
)

// search returns some flows of a region that both ends deny, and that one layer of blocks lets pass. It halves the region until each layer has all of it or none.
func (v verdicts) search(region flows, blocks layer) (_ flows, found bool) {
	var whole [len(v)]bool
	var partial []flows
	for i, all := range v {
		v[i] = nil
		for _, f := range all {
			if shared, meets := f.meet(region); meets && shared == region {
				v[i], whole[i] = []flows{region}, true
				break
			} else if meets {
				v[i] = append(v[i], shared)
			}
		}
		if !whole[i] && len(v[i]) > len(partial) {
			partial = v[i]
		}
	}
	if whole[blocks] || whole[allowedBefore] && v[blockedBefore] == nil || whole[allowedAfter] && v[blockedAfter] == nil {
		return region, false
	}
	if partial == nil {
		return region, true
	}
	cut, low, high := partial[len(partial)/2], region, region
	for i := range region {
		if cut[i] != region[i] {
			at := cut[i].lo
			if at == region[i].lo {
				at = cut[i].hi + 1
			}
			low[i].hi, high[i].lo = at-1, at
			break
		}
	}
	if f, found := v.search(low, blocks); found {
		return f, true
	}
	return v.search(high, blocks)
}

// describeFlow words one of some flows, and prefers a protocol that people know.
func (t *timeline) describeFlow(f flows, from, to *endpoint) string {
	r := policy.Rule{Direction: policy.Ingress, Proto: policy.Proto(f[0].lo), Hi: lastPort}
	if f[0].lo <= uint32(policy.TCP) && uint32(policy.TCP) <= f[0].hi {
		r.Proto = policy.TCP
	}
	traffic := string(ruletext.Describe(r).Protocol)
	if ruletext.HasPorts(r.Proto) {
		traffic += fmt.Sprint("/", min(max(f[1].lo, 1), f[1].hi))
	} else if r.Proto != policy.ICMP {
		traffic = "protocol " + traffic
	}
	outside := &endpoint{name: "an outside address"}
	if f[2] != allFlows[2] {
		outside.name = policy.Addr(f[2].hi).String()
	}
	if name := int(f[3].lo); name > 0 && name <= len(t.patterns) {
		outside.name = domain.Mark + string(t.patterns[name-1])
	} else if f[3].lo == apiName {
		outside.name = domain.API.PeerName()
	}
	return fmt.Sprintf("%s from %s to %s", traffic, cmp.Or(from, outside).name, cmp.Or(to, outside).name)
}
