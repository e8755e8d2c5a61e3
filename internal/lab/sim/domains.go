package sim

import (
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// The paths of a run with rules by DNS name.
const (
	NameSwapped  Path = "one change swapped a rule's DNS name for another"
	NameLookedUp Path = "a VM was given an address for a name"
	NameRefused  Path = "a VM's query was refused"
)

// nameServer is the operator's resolver.
const nameServer = outside + 46

// unmade is the id by which a draft has a pattern for which the tenant may have no domain yet.
func unmade(n record.Name) id.Group { return 0xffffff00 + id.Group(n) }

func newListingOfNames() *listing {
	l := &listing{names: map[id.Group]string{}, domains: map[id.Group]record.Name{}}
	for n := record.APIName; n <= record.LastPattern; n++ {
		l.domains[unmade(n)] = n
	}
	return l
}

// RunDomains simulates one seed in which rules have DNS names, beside a few address lists, and guests look names up.
func RunDomains(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet, w.lists = pick(w.schedule, 1, 3), 1+w.rng.IntN(6), newListingOfNames()
	return w.play(func() {
		w.every(func() time.Duration { return w.spread(5*time.Millisecond, time.Second) }, func() bool {
			if t := pick(w.schedule, w.tenants...); w.chance(0.1) {
				w.changeList(t)
			} else {
				w.changeNames(t)
			}
			return !w.healing
		})
		w.every(func() time.Duration { return w.spread(5*time.Millisecond, 200*time.Millisecond) }, func() bool {
			w.lookUp()
			return !w.healing
		})
		w.storm()
	})
}

// changeNames gives a group a rule for a name. That mostly takes the place of an egress rule, since one for anywhere would hide it.
func (w *world) changeNames(t *tenant) {
	if len(w.truth.waiting) >= maxWaiting {
		return
	}
	var d draft
	g, r := pick(w.schedule, t.groups...), w.drawRule(t)
	r.Direction, r.CIDR, r.Peer = policy.Egress, policy.Prefix{}, unmade(1+record.Name(w.rng.IntN(int(record.LastPattern))))
	held := slices.DeleteFunc(slices.Clone(w.truth.Group(t.id, model.GroupRef{ID: g}).Rules), func(r policy.Rule) bool { return r.Direction != policy.Egress })
	if len(held) > 0 && (len(held) > 2 || w.chance(0.6)) {
		old := pick(w.schedule, held...)
		d.removeRule(g, old)
		if w.lists.domains[old.Peer] != 0 {
			r.Proto, r.Lo, r.Hi, d.then = old.Proto, old.Lo, old.Hi, func() { w.saw(NameSwapped) }
		}
	}
	d.addRule(g, r)
	w.send(t, d)
}

// noteDomains learns the ids of those that a change has made.
func (w *world) noteDomains(t id.Tenant) {
	for n := record.APIName; w.lists != nil && w.lists.domains != nil && n <= record.LastPattern; n++ {
		if d := w.truth.Domain(t, domain.Pattern(n.String())); d != nil {
			w.lists.domains[d.ID] = n
		}
	}
}

// lookUp has a guest ask for a name, and call the address soon after, and again when the answer may be over.
func (w *world) lookUp() {
	s := w.schedule
	m := pick(s, w.machines...)
	if len(m.guests) == 0 {
		return
	}
	g := pick(s, m.guests...)
	call := probe{at: m, tenant: g.Tenant, Send: record.Send{From: record.VM(g.ID), Src: record.Addr(g.Addr), Dst: record.Addr(outside) + record.Addr(w.rng.IntN(callers))}}
	query := call
	query.Dst, query.Proto, query.SrcPort, query.DstPort = record.Addr(nameServer), record.UDP, uint16(len(w.sent)), policy.DNSPort
	query.Query = record.Query{Asks: 1 + record.Name(w.rng.IntN(int(record.LastName))), Gives: call.Dst, Seconds: pick[uint16](s, 1, 3, 10)}
	if w.ranges != nil {
		query.Dst, call.Dst = record.Addr(shadowedNameServer), record.Addr(w.drawOutside())
		query.Gives = call.Dst
	}
	w.emit(query)
	for _, wait := range []time.Duration{time.Microsecond, w.spread(time.Millisecond, 15*time.Second)} {
		w.after(wait, func() {
			call.Proto, call.SrcPort, call.DstPort = pick(s, record.TCP, record.UDP), uint16(tunnelPort+1+len(w.sent)), pick[uint16](s, lowPort, highPort)
			if call.Dst != call.Src { // As in probe: the record cannot tell a flow's two ends apart if they are one VM.
				w.emit(call)
			}
		})
	}
}

// resolve plays the machine's resolver.
func (m *machine) resolve(p probe) {
	w, fate := m.w, fleet.Resolve(m.filter, id.VM(p.From), &p.Send)
	fate.At, fate.Host = m.now, record.Host(m.host.id)
	w.rec.Fates = append(w.rec.Fates, fate)
	if fate.Verdict != record.Delivered {
		w.saw(NameRefused)
		return
	}
	w.saw(NameLookedUp)
	if w.chance(0.1) && len(w.worked) >= remembered { // It is then asked again just after changes.
		w.worked[w.rng.IntN(remembered)] = p
	}
}
