package fleet

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Hosts trace the first few versions of every period. Runs of versions spare most updates the decoding of their ops.
const tracedVersions, tracePeriod = 16, 2048

// Traced reports whether hosts note when they get a version's change.
func Traced(v record.Version) bool { return v%tracePeriod < tracedVersions }

// An Arrival is when a host's filter took in a traced change, or the floor that passed it.
type Arrival struct {
	Version record.Version
	At      record.Time
	Host    record.Host
	Floor   bool
	// Loaded says that the same update brought the host a whole tenant.
	Loaded bool
}

// A tracer follows traced changes through one host's updates.
type tracer struct {
	// unfloored are the changes that have arrived, and that their tenant's floor has yet to pass.
	unfloored []tracedChange
	ops       policy.Decoder
}

type tracedChange struct {
	tenant  id.Tenant
	version id.Version
}

// mostUnfloored bounds a tracer, since a floor that nobody waits for may never be sent.
const mostUnfloored = 16

// observe takes an update that the filter has just applied.
func (t *tracer) observe(host record.Host, u *policy.Update, arrivals *Shelf[Arrival]) {
	note := func(v id.Version, floor bool) {
		arrivals.Put(Arrival{record.Version(v), Now(), host, floor, len(u.Loads) > 0})
	}
	spansTraced := Traced(record.Version(u.From+1)) || (u.From+1)/tracePeriod != u.To/tracePeriod
	for _, e := range u.Edits {
		var noted id.Version
		for t.ops.Reset(e.Ops); spansTraced && t.ops.Next(); {
			if v := t.ops.Version; v != noted && Traced(record.Version(v)) {
				note(v, false)
				noted, t.unfloored = v, append(t.unfloored, tracedChange{e.Tenant, v})
			}
		}
		t.unfloored = slices.DeleteFunc(t.unfloored, func(c tracedChange) bool {
			passed := c.tenant == e.Tenant && c.version <= e.Floor
			if passed {
				note(c.version, true)
			}
			return passed
		})
	}
	t.unfloored = slices.Delete(t.unfloored, 0, max(0, len(t.unfloored)-mostUnfloored))
}

// Arrivals hands over the oldest arrivals, and none once all are gone.
func (w *Worker) Arrivals(_ None, arrivals *[]Arrival) error {
	*arrivals = w.journal.arrivals.Take()
	return nil
}
