package check

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// examples is how many violations of each promise a Result keeps.
const examples = 10

// Run judges a record, which it does not modify. It reports a violation only if
// no timing within the clocks' uncertainty, and no fate of the unanswered
// changes, explains what was seen.
func Run(rec *record.Record) *Result {
	c := &checker{rec: rec, hosts: indexHosts(rec), overloads: overloads(rec), tenants: map[record.Tenant]*tenant{}, owners: map[record.VM]*tenant{}}
	c.result.Broken = map[Promise]int{}
	c.result.BlindSpot, c.result.InMemory = 4*c.hosts.worstError, rec.InMemory

	for _, f := range rec.Faults {
		if f.Kind == record.Stall {
			c.result.SlowUnderStrain += max(1, len(f.Hosts))
		}
	}
	c.splitChanges()
	c.splitSheddings()
	c.eachTenant((*tenant).replay)
	c.checkVersions()
	c.checkBindings()
	c.checkFloating()
	c.splitPackets()
	c.eachTenant(func(t *tenant) {
		t.indexSheds()
		t.checkPackets()
		t.checkWaits()
		t.checkExpiries()
		t.checkFinal()
		t.checkReads()
		t.checkGlances()
	})
	c.result.ReadsSkipped = len(rec.Reads) + len(rec.Glances) - c.result.ReadsChecked
	c.checkRefusals()
	c.checkLeases()
	c.checkDigests()

	c.trim()
	return &c.result
}

type checker struct {
	rec     *record.Record
	hosts   *hostIndex
	tenants map[record.Tenant]*tenant
	owners  map[record.VM]*tenant
	// overloads is when each 429 came, in order.
	overloads []record.Time

	mu     sync.Mutex // guards result while tenants are checked in parallel
	result Result
}

// tenant is one tenant's share of the record. Tenants are independent firewalls,
// so each is judged alone.
type tenant struct {
	*checker
	history
	id      record.Tenant
	changes []*record.Change
	refused []*record.Change
	reads   []*record.Read
	glances []*record.Glance
	final   *record.Final
	flights []flight
	reuses  []*reuse // of addresses that this tenant gave up

	sheddings []record.Shedding
	sheds     sheds
}

func (c *checker) tenant(id record.Tenant) *tenant {
	t := c.tenants[id]
	if t == nil {
		t = &tenant{checker: c, id: id}
		c.tenants[id] = t
	}
	return t
}

func (c *checker) splitChanges() {
	for i := range c.rec.Changes {
		change := &c.rec.Changes[i]
		t := c.tenant(change.Tenant)
		if change.Outcome == record.Refused {
			t.refused = append(t.refused, change)
			continue
		}
		if change.Outcome == record.Unknown {
			c.result.UnknownChanges++
		}
		t.changes = append(t.changes, change)
		for _, e := range change.Edits {
			if e.Op == record.CreateVM {
				c.owners[e.VM] = t
			}
		}
	}
	for i := range c.rec.Reads {
		t := c.tenant(c.rec.Reads[i].Tenant)
		t.reads = append(t.reads, &c.rec.Reads[i])
	}
	for i := range c.rec.Glances {
		t := c.tenant(c.rec.Glances[i].Tenant)
		t.glances = append(t.glances, &c.rec.Glances[i])
	}
	for i := range c.rec.Final {
		c.tenant(c.rec.Final[i].Tenant).final = &c.rec.Final[i]
	}
}

// eachTenant starts with the busiest tenants, which set the time that the whole takes.
func (c *checker) eachTenant(work func(*tenant)) {
	inParallel(slices.SortedFunc(maps.Values(c.tenants), func(a, b *tenant) int {
		return len(b.flights) + len(b.changes) - len(a.flights) - len(a.changes)
	}), work)
}

// inParallel begins the items in order.
func inParallel[T any](items []T, work func(T)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error { work(item); return nil })
	}
	_ = group.Wait() // no work returns an error
}

func (c *checker) report(p Promise, t record.Tenant, at record.Time, format string, args ...any) {
	v := Violation{Promise: p, Tenant: t, At: at.Sub(c.rec.Start), Text: fmt.Sprintf(format, args...)}
	c.update(func(r *Result) {
		r.Broken[p]++
		r.Violations = append(r.Violations, v)
		if len(r.Violations) > 100*examples {
			c.trim()
		}
	})
}

func (c *checker) update(edit func(*Result)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit(&c.result)
}

// trim keeps the earliest violations of each promise, whatever order they were found in.
func (c *checker) trim() {
	slices.SortFunc(c.result.Violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Text, b.Text))
	})
	seen := map[Promise]int{}
	c.result.Violations = slices.DeleteFunc(c.result.Violations, func(v Violation) bool {
		seen[v.Promise]++
		return seen[v.Promise] > examples
	})
}

func (c *checker) when(t record.Time) string {
	return fmt.Sprintf("%.6fs", t.Sub(c.rec.Start).Seconds())
}

func describe(c *record.Change) string {
	if len(c.Edits) > 2 {
		return fmt.Sprintf("version %d (%v, and %d more edits)", c.Version, c.Edits[0], len(c.Edits)-1)
	}
	return fmt.Sprintf("version %d %v", c.Version, c.Edits)
}
