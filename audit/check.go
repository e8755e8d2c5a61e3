package main

import (
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// The promises. docs/contributing/audit.md says what each check does.
const (
	oneFirewall     = "one firewall"
	theWall         = "the wall"
	cleanReuse      = "clean reuse"
	floats          = "floating addresses"
	quarantines     = "quarantine"
	remembers       = "history is whole"
	strays          = "no packet without a flow"
	explains        = "explain tells the truth"
	confined        = "VMs are confined"
	noNeedlessDrop  = "no needless drop"
	outageProof     = "outage-proof traffic"
	runningWorks    = "running works"
	neverQueue      = "revocations never queue"
	backlogTaken    = "no 429 after an outage"
	boundedWait     = "bounded wait"
	bystanders      = "bystanders do not wait"
	prompt          = "no fault, no wait"
	keepsLease      = "healthy hosts keep leases"
	fairShare       = "good neighbours"
	overloadRefused = "a 429 changes nothing"
	oneOrder        = "one order of versions"
	nothingLost     = "linearizable, nothing lost"
	refusalsHold    = "a refusal changes nothing"
	idempotent      = "idempotent retries"
	apiIsolation    = "API isolation"
	badInput        = "bad input is refused"
	recovers        = "recovers by itself"
	blocksHold      = "blocks"
	timelyExpiry    = "timely expiry"
	expiryInOutage  = "expiry with no controller"
	suspensions     = "suspension"
	callsFromInside = "floating calls arrive"
	namesHold       = "names"
	namesConfine    = "rules by name confine"
	namesInOutage   = "names outlast controllers"
	flowsTold       = "flows tell the truth"
	ownersTold      = "owners tell the truth"
	usageTold       = "usage tells the truth"
	outcomesKept    = "outcomes are kept"
	spreadKept      = "zones and spread groups"
	zoneSurvived    = "changes outlast a zone"
	zoneDark        = "a cut zone goes dark"
	cleanShutdown   = "no wait for a shutdown"
	handsOver       = "controllers hand over"
)

var promises = []string{oneFirewall, theWall, cleanReuse, floats, quarantines, strays, confined, noNeedlessDrop, outageProof, runningWorks,
	neverQueue, backlogTaken, boundedWait, bystanders, prompt, keepsLease, fairShare, overloadRefused,
	oneOrder, nothingLost, refusalsHold, idempotent, apiIsolation, badInput, explains, remembers, recovers,
	blocksHold, timelyExpiry, expiryInOutage, suspensions, callsFromInside, namesHold, namesConfine, namesInOutage, flowsTold, ownersTold, usageTold,
	outcomesKept, spreadKept, zoneSurvived, zoneDark, cleanShutdown, handsOver}

// needFaults are the promises that a run may leave untested if someone else chooses its faults.
var needFaults = []string{outageProof, neverQueue, backlogTaken, boundedWait, bystanders, keepsLease, fairShare, overloadRefused, refusalsHold,
	expiryInOutage, namesConfine, namesInOutage, spreadKept, zoneSurvived, zoneDark, cleanShutdown, handsOver}

const (
	oneWait, massWait = 5250 * time.Millisecond, 35250 * time.Millisecond // guarantees.md
	deafWait          = 5500 * time.Millisecond                           // guarantees.md
	shutdownWait      = 200 * time.Millisecond                            // guarantees.md
	handoverWait      = 300 * time.Millisecond                            // log.md
	healing           = 5 * time.Second                                   // lab.md: a host is healthy this long after its fault, given a quorum
	afterOutage       = 10 * time.Second                                  // reference.md: no revocation gets a 429
	// The manual gives no figure for the next three.
	electing = 3 * time.Second        // for a majority that is up to become a quorum
	slack    = 250 * time.Millisecond // for commits and messages, on top of any promised time
	flight   = time.Second            // after which nothing more arrives
)

type verdict struct {
	checked  map[string]int
	broken   map[string][]string
	figures  map[string]int
	optional []string
	promises []string
}

// expect counts one check of a promise. It calls why only if that fails.
func (v *verdict) expect(promise string, held bool, why func() string) {
	v.checked[promise]++
	if !held {
		v.broken[promise] = append(v.broken[promise], why())
	}
}

// print reports whether every promise was put to the test, and held.
func (v *verdict) print(w io.Writer) bool {
	const examples = 8
	passed := true
	for _, p := range v.promises {
		broken := v.broken[p]
		fmt.Fprintf(w, "%-28s %8d checked %6d broken\n", p, v.checked[p], len(broken))
		for i := 0; i < len(broken); i += len(broken)/examples + 1 {
			fmt.Fprintln(w, "    "+broken[i])
		}
		if v.checked[p] == 0 {
			fmt.Fprintln(w, "    the run did not test this")
		}
		passed = passed && (v.checked[p] > 0 || slices.Contains(v.optional, p)) && len(broken) == 0
	}
	for _, name := range slices.Sorted(maps.Keys(v.figures)) {
		fmt.Fprintf(w, "%8d %s\n", v.figures[name], name)
	}
	return passed
}

type checker struct {
	*record
	verdict
	accepted   []*change
	tenants    []*history
	leaderless []span                   // in order
	greeted    map[greeting]instant     // when the first that arrived was sent
	succeeded  map[string]instant       // by VM: when its address was known to have gone to another
	takes      map[netip.Addr][]*change // of each floating address
	dialled    map[dialling]instant     // when the first such call was sent
	tenantOf   map[string]int           // by VM
	running    []instant                // by guest: it can have sockets while its VM is still starting
}

func check(r *record) *verdict {
	c := &checker{record: r, accepted: acceptedInOrder(r.Changes), succeeded: map[string]instant{}, greeted: map[greeting]instant{}, takes: map[netip.Addr][]*change{},
		dialled: map[dialling]instant{}, tenantOf: map[string]int{},
		verdict: verdict{map[string]int{}, map[string][]string{}, map[string]int{}, []string{overloadRefused}, promises}} // The cluster may keep up with a runaway.
	if r.Outside {
		c.optional = needFaults
	}
	for t := range r.Tenants {
		c.tenants = append(c.tenants, newHistory(c.accepted, t))
	}
	for _, s := range r.Strained {
		c.figures["ms in which the audit's machine could not keep time"] += int((s.To - s.From).Milliseconds())
	}
	c.figures["the highest load on the audit's machine"] = int(r.Load)
	c.figures["429s to the quiet tenants"] = len(r.Throttled)
	c.dateQuorums()
	for _, a := range r.Answers {
		c.expect(a.Promise, a.Got == a.Want, func() string { return fmt.Sprintf("%s: got %q, want %q", a.What, a.Got, a.Want) })
	}
	if r.Peers != nil {
		c.realGuests()
	} else {
		c.access()
		c.recoveries()
	}
	c.figures["faults"] = len(r.Faults)
	return &c.verdict
}

// access checks a run whose VMs are namespaces.
func (c *checker) access() {
	c.order()
	c.verdicts()
	c.reads()
	c.addresses()
	c.waits()
	c.backlogs()
	c.firstMembers()
	c.deliveries()
	c.dateGuests()
	c.drops()
	c.outcomes()
	c.names()
	c.renamings()
	c.twins()
	c.flows()
	c.owners()
	c.usage()
	c.spread()
	c.zoneLosses()
	c.handovers()
}

// recoveries checks that the cluster served through each fault, and was healthy after it.
func (c *checker) recoveries() {
	for _, f := range c.Faults {
		if f.Overload {
			throttled := slices.ContainsFunc(c.Throttled, func(t throttle) bool { return f.overlaps(t.At, t.At, healing) })
			c.expect(fairShare, !throttled, func() string { return fmt.Sprintf("a quiet tenant got a 429 beside the runaway at %v", f.Start) })
		}
		if c.Outside {
			c.slowestDuring(f)
		}
		c.expect(recovers, f.Recovered != 0, func() string { return fmt.Sprintf("not healthy after %s at %v", f.Kind, f.Start) })
		if f.Controllers && !c.anyFault(func(g *fault) bool { return g.Outage && g.overlaps(f.Start, f.Begun+healing, 0) }) && f.Begun+healing < c.Ended {
			served := slices.ContainsFunc(c.accepted, func(ch *change) bool { return ch.Asked > f.Start+brief && ch.Answered < f.Begun+healing })
			c.expect(recovers, served, func() string { return fmt.Sprintf("a majority took no write in %s at %v", f.Kind, f.Start) })
		}
	}
}

func (c *change) String() string {
	return fmt.Sprintf("tenant %d version %d (asked %v, answered %v, confirmed %v)", c.Tenant, c.Version, c.Asked, c.Answered, c.Confirmed)
}

// during names the faults that were on at t, or had only just ended.
func (c *checker) during(t instant) (text string) {
	for _, f := range c.Faults {
		if f.Start-brief <= t && t <= f.Healthy {
			text += fmt.Sprintf(" [%v into %s %v]", (t - f.Start).Round(time.Millisecond), f.Kind, f.Hosts)
		}
	}
	if touch(c.Strained, t-slack, t+slack) {
		text += " [the audit's machine could not keep time]"
	}
	return text
}

func (c *checker) anyFault(f func(*fault) bool) bool { return slices.ContainsFunc(c.Faults, f) }

// order checks that no version is given twice, and that versions follow real time across tenants.
func (c *checker) order() {
	later := anyLater(c.accepted, answered)
	for i, ch := range c.accepted {
		c.expect(oneOrder, i == 0 || c.accepted[i-1].Version != ch.Version, func() string { return "given twice: " + ch.String() })
		c.expect(oneOrder, ch.Asked <= later[i], func() string { return "a higher version was answered before " + ch.String() })
	}
	c.figures["changes accepted"] = len(c.accepted)
}

// placement is the VM that a change creates or moves, if any, and its host.
func (c *change) placement() (vm, host string) {
	for _, e := range c.Edits {
		if e.CreateVM != nil {
			return e.CreateVM.Name, string(e.CreateVM.Host)
		}
		if e.MoveVM != nil {
			return string(e.MoveVM.VM), string(e.MoveVM.Host)
		}
	}
	return "", ""
}

// verdicts checks that each write was accepted or refused with reason.
func (c *checker) verdicts() {
	for _, ch := range c.Changes {
		h := c.tenants[ch.Tenant]
		c.expect(recovers, ch.Confirmed != 0 || ch.Refused != "", func() string { return "never finished: " + ch.String() })
		_, host := ch.placement()
		if ch.FailedVM {
			c.figures["VMs that failed to start"]++
			sick := func(f *fault) bool {
				// A change that places no VM starts or stops all of its tenant's.
				concerned := f.touches(host) || host == "" && slices.ContainsFunc(f.Hosts, h.steps[h.stepAt(ch.Version)].isOn)
				return !f.Harmless && concerned && f.Start <= ch.Finished && ch.Asked <= f.Healthy
			}
			c.expect(runningWorks, c.anyFault(sick), func() string { return "its VM failed on a healthy host: " + ch.String() })
		}
		switch {
		case ch.Version != 0:
			_, missing := h.steps[h.stepAt(ch.Version-1)].apply(ch)
			c.expect(oneOrder, !missing.vm, func() string { return "names a VM that did not exist: " + ch.String() })
			if h.steps[h.stepAt(ch.Version-1)].suspended {
				c.expect(suspensions, ch.ByOperator, func() string { return "a suspended tenant made " + ch.String() })
			}
		case ch.Refused == "":
		case ch.Refused == client.CodeSuspended:
			reason := h.find(h.laterAnswered.step(ch.Asked), h.allAsked.step(ch.Answered), func(p policy) bool { return p.suspended })
			c.expect(suspensions, reason >= 0 && !ch.ByOperator, func() string { return "refused as suspended for no reason: " + ch.String() + c.during(ch.Asked) })
		case (host != "" || ch.Edits[0].TakeAddress != nil) && (ch.Refused == client.CodeNoAddress || ch.Refused == client.CodeNoCapacity):
			c.figures["refusals for "+string(ch.Refused)]++
		default:
			reason := h.find(h.laterAnswered.step(ch.Asked), h.allAsked.step(ch.Answered), func(p policy) bool {
				_, missing := p.apply(ch)
				return missing != gaps{}
			})
			c.expect(oneOrder, ch.Refused == client.CodeNotFound && reason >= 0, func() string {
				return fmt.Sprintf("refused as %s for no reason: %v%s", ch.Refused, ch, c.during(ch.Asked))
			})
		}
	}
}

// backlogs checks that no revocation got a 429 in an outage, or soon after it.
func (c *checker) backlogs() {
	covered := func(from, to instant) bool {
		return c.anyFault(func(f *fault) bool { return f.Outage && f.overlaps(from, to, afterOutage) })
	}
	for _, ch := range c.accepted {
		if covered(ch.Asked, ch.Answered) && c.onlyRevokes(ch) {
			refused := slices.ContainsFunc(c.Throttled, func(t throttle) bool { return t.Key == ch.Key && t.At <= ch.Answered && covered(t.At, t.At) })
			c.expect(backlogTaken, !refused, func() string { return "a revocation got one: " + ch.String() + c.during(ch.Answered) })
		}
	}
}

// firstMembers counts how often a host that had a tenant needed the rules of one more group, which are then sent apart.
func (c *checker) firstMembers() {
	for _, h := range c.tenants {
		for k, after := range h.steps[1:] {
			before := h.steps[k]
			had := before.groupsOnHosts()
			for on := range after.groupsOnHosts() {
				if !had[on] && before.isOn(on.host) {
					c.figures["times that a host got its first member of a group"]++
				}
			}
		}
	}
}

// reads checks that each read shows exactly the version that it names, and that this
// is no older than any write or read that had returned before it began.
func (c *checker) reads() {
	seen := slices.Clone(c.accepted)
	for _, r := range c.Reads {
		seen = append(seen, &change{Version: r.Version, Answered: r.Answered})
	}
	seen = acceptedInOrder(seen)
	known := anyLater(seen, answered)
	for _, r := range c.Reads {
		h := c.tenants[r.Tenant]
		step := h.stepAt(r.Version)
		what := func(format string, args ...any) func() string {
			return func() string {
				return fmt.Sprintf("%s read tenant %d at version %d at %v%s: ", r.Controller, r.Tenant, r.Version, r.Asked, c.during(r.Asked)) + fmt.Sprintf(format, args...)
			}
		}
		if k := known.step(r.Asked); k > 0 {
			c.expect(nothingLost, r.Version >= seen[k-1].Version, what("version %d was known", seen[k-1].Version))
		}
		c.expect(nothingLost, step <= h.allAsked.step(r.Answered), what("it covers a change that was not yet asked for"))
		want := h.steps[step].text(r.List)
		c.expect(nothingLost, r.Text == want, what("got %q, want %q", r.Text, want))
	}
	c.figures["reads"] = len(c.Reads)
}

// take checks that a floating address was free.
func (c *checker) take(ch *change, address netip.Addr) {
	if earlier := c.takes[address]; len(earlier) > 0 && earlier[len(earlier)-1].Tenant != ch.Tenant {
		h := c.tenants[earlier[len(earlier)-1].Tenant]
		c.expect(floats, h.steps[h.stepAt(ch.Version)].floating != address, func() string { return "another tenant still had the address taken by " + ch.String() })
		c.figures["floating addresses reused across tenants"]++
	}
	c.takes[address] = append(c.takes[address], ch)
}

// addresses checks that an address has one owner at a time.
func (c *checker) addresses() {
	type owner struct {
		vm     string
		tenant int
	}
	owners, deleted := map[netip.Addr]owner{}, map[string]bool{}
	for _, ch := range c.accepted {
		for i, e := range ch.Edits {
			deleted[string(e.DeleteVM)] = true
			if e.TakeAddress != nil {
				c.take(ch, ch.address(i))
			}
			if e.CreateVM == nil {
				continue
			}
			if old, ok := owners[ch.address(i)]; ok {
				c.expect(cleanReuse, deleted[old.vm], func() string { return fmt.Sprintf("%s still had the address given by %v", old.vm, ch) })
				c.succeeded[old.vm] = ch.Answered
				if old.tenant != ch.Tenant {
					c.figures["addresses reused across tenants"]++
				}
			}
			c.tenantOf[e.CreateVM.Name] = ch.Tenant
			owners[ch.address(i)] = owner{e.CreateVM.Name, ch.Tenant}
		}
	}
}
