package check

import "github.com/palisade-cloud/palisade/internal/lab/record"

// servedForALease is when a host has had a lease's time to pull from the controllers, counted from the end of its fault.
// They answer a pull only while they have a leader, so the count stands still from the start of an outage until its election.
func (x *hostIndex) servedForALease(from record.Time) record.Time {
	left := x.timing.Lease
	for _, o := range x.outages {
		if served := max(0, o.From.Sub(from)); !o.Witnesses && served < left {
			from, left = max(from, o.To.Add(x.timing.Election)), left-served
		}
	}
	return from.Add(left)
}
