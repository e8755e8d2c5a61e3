package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// firewall looks for one choice of step instants that explains all of a tenant's
// deliveries.
//
// If two choices explain them, so does the one that is at the older of their two
// steps at every instant. So it is enough to try the laziest firewall, which
// steps only when a confirmation or a delivery forces it to. Taken in the order
// of their ends, the packets build that firewall in one pass, with no search.
type firewall struct {
	*tenant
	forced  []forcedStep // rising in both step and time
	probes  Probes
	refuted map[*record.Edit]step
	answers map[told][]*flight
}

// forcedStep says that the firewall had reached a step by the end of a flight.
type forcedStep struct {
	step step
	by   *flight
}

func (t *tenant) checkPackets() {
	slices.SortFunc(t.flights, func(a, b flight) int { return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.Tag, b.Tag)) })
	connect(t.flights)
	w := firewall{tenant: t, refuted: t.refuted(), answers: answersIn(t.flights)}
	for i := range t.flights {
		w.judge(&t.flights[i])
	}
	t.flights = nil
	t.update(func(r *Result) {
		r.Probes.Sent += w.probes.Sent
		r.Probes.Delivered += w.probes.Delivered
		r.Probes.MustDeny += w.probes.MustDeny
		r.Probes.MustAllow += w.probes.MustAllow
		r.Probes.WronglyAllowed += w.probes.WronglyAllowed
		r.Probes.WronglyDenied += w.probes.WronglyDenied
		r.Probes.DeniedAtFaultyHosts += w.probes.DeniedAtFaultyHosts
		r.Probes.LostInTransit += w.probes.LostInTransit
	})
}

func (w *firewall) judge(f *flight) {
	if !f.duplicate {
		w.probes.Sent++
		if f.delivered() {
			w.probes.Delivered++
		}
	}
	if to := f.receiver().vm; f.delivered() && to != 0 && w.owners[to] != w.tenant {
		w.wronglyAllowed(TheWall, f, "the receiver is not a VM of the sender's tenant")
		return
	}
	if w.hosts.wild.touch(f.Host, f.start, f.end) || f.fate != nil && w.hosts.wild.touch(f.fate.Host, f.start, f.end) {
		return // that host may enforce any version
	}
	w.checkReuse(f)
	if f.Proto != record.TCP && f.next != nil {
		defer func() { f.opened = w.opened(f) }()
	}

	mayBeOpen, mayBeClosed := w.networkDuring(f)
	if !mayBeOpen && f.delivered() {
		w.wronglyAllowed(OneFirewall, f, "the network of its outside end was closed")
		return
	}
	oldest, forcer := w.position(f.start)
	at := w.firstAllowing(f, oldest)
	switch {
	case at == never && f.delivered():
		w.explain(f, oldest, forcer)
	case at == never, !mayBeOpen:
		w.probes.MustDeny++
	case !f.duplicate && !mayBeClosed:
		w.checkDrop(f)
	}
	if at == never || !f.delivered() {
		return
	}
	if n := len(w.forced); at > oldest && (n == 0 || at > w.forced[n-1].step) {
		w.forced = append(w.forced, forcedStep{at, f})
	}
	w.checkPromptness(f, at)
}

// position is the step of the laziest firewall at a time, and the packet that forced it there, if one did.
func (w *firewall) position(at record.Time) (step, *flight) {
	oldest := w.oldest(at)
	if i := sort.Search(len(w.forced), func(i int) bool { return w.forced[i].by.end >= at }); i > 0 && w.forced[i-1].step > oldest {
		return w.forced[i-1].step, w.forced[i-1].by
	}
	return oldest, nil
}

// firstAllowing returns the first step from the given one that could be in force
// during the flight and lets the packet be delivered, or never.
func (w *firewall) firstAllowing(f *flight, from step) step {
	v := w.view(f, true)
	to, best := w.newest(f.end), never
	try := func(receiver end) {
		for _, flow := range [...]flow{f.opening(receiver), f.answering(receiver)} {
			if best > from && w.mayBelong(f, &flow) {
				best = min(best, v.first(&flow, true, from, to))
			}
		}
	}
	try(f.receiver())
	if !f.delivered() {
		for _, vm := range w.holders[f.Dst] {
			if vm != f.To {
				try(end{vm: vm, addr: f.Dst})
			}
		}
	}
	return best
}

// closedAt is the first of some steps from which on none allows the packet, as is so of the last.
// Allowing is not monotonic, but "some step from k on allows it" is.
func (w *firewall) closedAt(f *flight, first, last step) step {
	return first + step(sort.Search(int(last-first), func(i int) bool { return w.firstAllowing(f, first+step(i)) == never }))
}

func (w *firewall) wronglyAllowed(p Promise, f *flight, why string) {
	w.probes.MustDeny++
	w.probes.WronglyAllowed++
	w.report(p, w.id, f.At, "%s: %s", w.describeFlight(f), why)
}

// explain reports a delivery that no step from oldest on allows.
func (w *firewall) explain(f *flight, oldest step, forcer *flight) {
	closed := w.closedAt(f, 0, oldest)
	if closed == 0 {
		w.wronglyAllowed(OneFirewall, f, "no version requested by then allows a flow that it can belong to")
		return
	}
	s := &w.steps[closed]
	promise, why := OneFirewall, "it has been denied since "+describe(s.change)
	switch {
	case s.latest >= f.start:
		why += fmt.Sprintf(", and %s had already used %s", w.describeFlight(forcer), describe(w.steps[oldest].change))
	case s.reuse != nil:
		promise, why = CleanReuse, why+", and "+w.describeReuse(s.reuse)
	default:
		why += ", which was confirmed by " + w.when(s.latest)
	}
	w.wronglyAllowed(promise, f, why)
}
