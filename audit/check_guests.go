package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// The promises that a run with real guests checks.
const (
	writesKept      = "no flushed write is lost"
	oneCopy         = "one copy runs"
	keepsRunning    = "no needless restart"
	movesArrive     = "a move changes hosts"
	connectionsKept = "connections outlast a move"
	snapshotsTrue   = "a snapshot is one instant"
	disksGrow       = "a disk grows at once"
	operationsWork  = "no fault, no failure"
	operationsEnd   = "every operation ends"
	drainsEmpty     = "a drain empties its host"
	nothingLeft     = "nothing is left behind"
)

var (
	// untimedPromises hold however slow the machine is.
	untimedPromises = []string{writesKept, oneCopy, keepsRunning, movesArrive, drainsEmpty, snapshotsTrue, disksGrow, operationsEnd, nothingLeft, recovers}
	guestPromises   = slices.Concat(untimedPromises, []string{connectionsKept, operationsWork, oneFirewall, idempotent})
)

const (
	sectorsPerMiB  = 2048
	longestBackoff = 2*time.Minute + ages // of TCP, behind the longest fault
)

// A life is all that is known of one real guest, in order.
type life struct {
	reports    []report // but for those from the gate
	operations []*operation
	run        *record
}

// lifeOf leaves out a report that a later one overtook, as happens when TCP sends it again after its host was dark.
// It keeps one that comes twice, repeats an entry or tells of a flaw, since no delay explains those.
func (c *checker) lifeOf(vm string) life {
	l := life{run: c.record, operations: slices.DeleteFunc(slices.Clone(c.Operations), func(o *operation) bool { return o.VM != vm })}
	newest, heard := map[string]int{}, map[report]bool{}
	for _, r := range c.Reports {
		if r.VM != vm || r.Kind == passedGate {
			continue
		}
		id := report{Boot: r.Boot, Serial: r.Serial}
		entry := report{Boot: r.Boot, Kind: r.Kind, Number: r.Number}
		if r.Kind == heardPeer || r.Serial >= newest[r.Boot] || heard[id] || r.Kind == flushed && heard[entry] || r.Flaws > 0 {
			l.reports = append(l.reports, r)
		}
		newest[r.Boot], heard[id], heard[entry] = max(newest[r.Boot], r.Serial), true, true
	}
	return l
}

// around gives the last report of some kinds before one time, and the first after another. Either may be zero.
func (l life) around(from, to instant, kinds ...reportKind) (before, after report) {
	for _, r := range l.reports {
		switch {
		case !slices.Contains(kinds, r.Kind):
		case r.At < from:
			before = r
		case r.At > to:
			return before, r
		}
	}
	return before, report{}
}

func (l life) underWay(from, to instant) []*operation {
	return slices.DeleteFunc(slices.Clone(l.operations), func(o *operation) bool { return o.Settled < from || to < o.Asked })
}

// hosts lists those on which the guest may have been between two times.
func (l life) hosts(from, to instant) []string {
	before, _ := l.around(from, to, flushed, readLedger)
	if slices.ContainsFunc(l.run.Faults, func(f *fault) bool { return l.drainedBy(f, before, to) }) {
		return l.run.Hosts
	}
	return l.hostsSince(before, to)
}

// drainedBy reports whether a fault may have moved the guest between a report and some time.
func (l life) drainedBy(f *fault, before report, to instant) bool {
	return f.Drains && f.overlaps(before.At, to, 0) && f.touches(l.hostsSince(before, to)...)
}

// hostsSince lists that of a report, and the targets of the guest's own moves from then on.
func (l life) hostsSince(before report, to instant) []string {
	hosts := []string{before.Host}
	for _, o := range l.underWay(before.At, to) {
		hosts = append(hosts, o.Target)
	}
	return hosts
}

func (c *checker) realGuests() {
	c.promises = guestPromises
	if c.Untimed { // A slow machine may not get to every kind of operation.
		c.promises, c.optional = untimedPromises, []string{snapshotsTrue, disksGrow}
	}
	for _, vm := range slices.Sorted(maps.Keys(c.Peers)) {
		own, peer := c.lifeOf(vm), c.lifeOf(c.Peers[vm])
		c.ledger(own)
		for _, o := range own.operations {
			c.operation(own, o)
		}
		for _, o := range slices.Concat(own.operations, peer.operations) {
			if o.Kind == liveMove {
				c.connection(own, peer, o)
			}
		}
	}
	h := c.tenants[0]
	for _, r := range c.Reports {
		if r.Kind == passedGate {
			open := h.find(h.laterConfirmed.step(instant(r.Number)), h.allAsked.step(r.At), func(s policy) bool { return len(s.rules[gateGroup]) > 0 })
			c.expect(oneFirewall, open >= 0, func() string { return fmt.Sprintf("the gate was shut: %+v%s", r, c.during(r.At)) })
		}
	}
}

// ledger follows what a guest wrote and read. One process of the guest's sends these reports, each after the last.
func (c *checker) ledger(l life) {
	var last report
	booted := map[string]bool{}
	for _, r := range l.reports {
		if r.Kind == heardPeer {
			continue
		}
		meanwhile := l.underWay(last.At, r.At)
		why := func() string {
			return fmt.Sprintf("%+v came after %+v%s, with %v", r, last, c.during(last.At), meanwhile)
		}
		restored := -1
		if r.Boot == last.Boot {
			c.expect(oneCopy, r.Kind == readLedger || r.Number > last.Number, why)
		} else if last.Boot != "" {
			c.expect(oneCopy, !booted[r.Boot], why)
			unplugged := c.anyFault(func(f *fault) bool {
				return f.PowerOff && f.overlaps(last.At, r.At, 0) && f.touches(l.hosts(last.At+1, r.At)...)
			})
			c.expect(keepsRunning, unplugged || slices.ContainsFunc(meanwhile, (*operation).restarts), why)
			restored = slices.IndexFunc(meanwhile, func(o *operation) bool {
				return o.Kind == restore && o.Snapshot != "" && last.At < o.Done && o.Done < r.At
			})
		}
		switch kept := r.Flaws == 0 && r.Number >= last.Number; {
		case restored >= 0: // One that failed may have left the old disk.
			o := meanwhile[restored]
			c.expect(snapshotsTrue, l.isOfSnapshot(o.Snapshot, r) || o.Error != "" && kept, why)
		case r.Kind == readLedger:
			c.expect(writesKept, kept, why)
		}
		last, booted[r.Boot] = r, true
	}
}

// isOfSnapshot reports whether a ledger is whole, and as long as it was at some instant while a snapshot was taken.
func (l life) isOfSnapshot(id client.SnapshotID, r report) bool {
	return slices.ContainsFunc(l.operations, func(o *operation) bool {
		if o.Kind != takeSnapshot || o.Snapshot != id {
			return false
		}
		before, after := l.around(o.Asked, o.Done, flushed, readLedger)
		madeLater := func(got report) bool { return got.Kind != heardPeer && got.Cue > o.Done }
		if i := slices.IndexFunc(l.reports, madeLater); l.run.Untimed && i >= 0 { // An earlier one may have been long on its way.
			after = l.reports[i]
		}
		return r.Flaws == 0 && before.Number <= r.Number && r.Number <= after.Number
	})
}

// operation checks that an operation did what it said, or that a fault explains its failure.
func (c *checker) operation(l life, o *operation) {
	// The operation has settled on a report that came well after it was done.
	after, _ := l.around(o.Settled, o.Settled, readLedger)
	why := func() string { return fmt.Sprintf("%v%s, and then %+v", o, c.during(o.Done), after) }
	hindered := c.anyFault(func(f *fault) bool {
		// Any host may sweep a snapshot, and a controller relays a disk's bytes.
		concerned := f.touches(l.hosts(o.Asked, o.Done)...) || o.Kind == deleteSnapshot || o.Kind == reimport && f.Controllers
		return concerned && f.Start <= o.Done && o.Asked <= f.Healthy
	})
	c.expect(operationsEnd, !o.Unanswered, why)
	if hindered {
		c.figures["operations that met a fault of their hosts"]++
	} else {
		c.expect(operationsWork, o.Error == "" || o.Kind == panicInMove && strings.Contains(o.Error, "panic"), why)
	}
	if o.Error != "" {
		c.figures[fmt.Sprint("failed: ", o.Kind)]++
		return
	}
	c.figures[fmt.Sprint("done: ", o.Kind)]++
	if o.Target != "" {
		movedOn := c.anyFault(func(f *fault) bool { return f.Drains && f.overlaps(o.Asked, o.Settled, 0) && f.touches(o.Target) })
		c.expect(movesArrive, after.Host == o.Target || movedOn, why)
	}
	if o.Kind == grow {
		c.expect(disksGrow, after.Sectors == o.DiskMiB*sectorsPerMiB, why)
	}
}

// connection checks that a guest had the same connection to its peer after a live move of either, even one that failed.
// A dark host only delays a connection. It may end if a guest restarts, which ledger judges, or if a host loses its records.
func (c *checker) connection(own, peer life, move *operation) {
	before, after := own.around(move.Asked, move.Done+long/2, heardPeer)
	from, to := before.At, cmp.Or(after.At, move.Done+longestBackoff)
	for _, l := range []life{own, peer} {
		first, last := l.around(from, to, flushed, readLedger)
		forgot := c.anyFault(func(f *fault) bool {
			return f.Forgets && f.overlaps(from-brief, to, 0) && f.touches(l.hosts(from, to)...)
		})
		if from == 0 || first.Boot != last.Boot || forgot {
			return
		}
	}
	c.expect(connectionsKept, before.Number == after.Number, func() string {
		return fmt.Sprintf("%+v, then %v%s, then %+v", before, move, c.during(move.Done), after)
	})
}
