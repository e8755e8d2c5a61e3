package fleet

import (
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Lease is one extension of a host's lease, as its filter took it.
type Lease struct {
	Host record.Host
	// Asked is when the agent began to ask for it. Until is when the filter will
	// stop passing packets unless there is another. A filter that is lost leaves
	// an entry with no Asked, and Until equal to At.
	Asked, At, Until record.Time
	FromReplica      bool
}

// Entries is some of what a worker's hosts saw, stamped on the worker's clock.
type Entries struct {
	Sends  []record.Send
	Fates  []record.Fate
	Leases []Lease
	// Sheddings have the cluster's ids of tenants, which only the driver can turn into the record's.
	Sheddings []record.Shedding
}

// Empty tells whether there are none.
func (e *Entries) Empty() bool { return len(e.Sends)+len(e.Fates)+len(e.Leases)+len(e.Sheddings) == 0 }

type journal struct {
	sends     Shelf[record.Send]
	fates     Shelf[record.Fate]
	leases    Shelf[Lease]
	sheddings Shelf[record.Shedding]
	arrivals  Shelf[Arrival]
}
