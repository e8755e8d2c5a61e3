package bench

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

const (
	// briefAbsence is the longest kill or pause of its agent through which a host stays healthy.
	briefAbsence = 2 * time.Second
	// convalescence is the longest that a host stays faulty after its fault, given a quorum.
	convalescence = 5 * time.Second
)

// recordFaults writes the faults, and what follows from them and the leases, into the record.
func (r *run) recordFaults(rec *record.Record, leases [][]fleet.Lease) {
	for i := range r.faults {
		f := &r.faults[i]
		entry := record.Fault{
			Kind: record.FaultKind(f.Kind), From: f.begun, To: f.undoing, Rate: f.Rate,
			Control: f.Target.IsController() || 2*f.witnesses >= f.seats && f.witnesses > 0,
		}
		for _, h := range f.hosts {
			entry.Hosts = append(entry.Hosts, hostNumber(h))
			if f.sickens(len(r.hosts)) {
				well := healthyAgain(f.undone, quorumAfter(f.undone, r.faults, r.spec.Fleet.Controllers), leases[h])
				rec.Unhealthy = append(rec.Unhealthy, record.Span{Host: hostNumber(h), From: f.beginning, To: well})
			}
		}
		rec.Faults = append(rec.Faults, entry)
	}
	for _, ofHost := range leases {
		rec.Lapses = appendLapses(rec.Lapses, ofHost, rec.End)
	}
}

// sickens tells whether the fault's hosts cease to be healthy.
func (f *injected) sickens(fleetSize int) bool {
	switch f.Kind {
	case workload.Kill, workload.Pause:
		return workload.Seconds(f.ForS) > briefAbsence
	case workload.Partition:
		return len(f.hosts) < fleetSize
	default:
		return true
	}
}

// healthyAgain is when a host whose fault ended first held a new lease, or had had time to.
func healthyAgain(ended, quorum record.Time, leases []fleet.Lease) record.Time {
	latest := quorum.Add(convalescence)
	if i := slices.IndexFunc(leases, func(l fleet.Lease) bool { return l.Asked >= ended }); i >= 0 {
		return min(latest, leases[i].At)
	}
	return latest
}

// quorumAfter is the first moment from t on at which faults leave a majority of the voters alone.
func quorumAfter(t record.Time, faults []injected, voters int) record.Time {
	for {
		out, next := map[int]bool{}, record.Forever
		for _, f := range faults {
			hinders := f.Kind != workload.Slow && f.Kind != workload.Scramble && f.Kind != workload.Clock
			if hinders && len(f.controllers) > 0 && f.beginning <= t && t < f.undone {
				next = min(next, f.undone)
				for _, i := range f.controllers {
					out[i] = true
				}
			}
		}
		if 2*len(out) < voters {
			return t
		}
		t = next
	}
}

// appendLapses appends the gaps between one host's leases, up to the end of the run.
func appendLapses(to []record.Span, leases []fleet.Lease, end record.Time) []record.Span {
	var held fleet.Lease // the last that it got
	for _, l := range leases {
		if l.Asked == 0 {
			held.Until = min(held.Until, l.Until)
			continue
		}
		if held.Asked != 0 && held.Until < min(l.At, end) {
			to = append(to, record.Span{Host: l.Host, From: held.Until, To: l.At})
		}
		held = l
	}
	if held.Asked != 0 && held.Until < end {
		to = append(to, record.Span{Host: held.Host, From: held.Until, To: record.Forever})
	}
	return to
}

// recovery is how long after a fault every live host that it could have touched
// held a lease that a replica gave since. Such a lease comes only once the host
// is up to date. It is never if some host did not get one.
func (r *run) recovery(f *injected, leases [][]fleet.Lease) (longest time.Duration) {
	for i, ofHost := range leases {
		h := workload.HostIx(i)
		if !f.Target.IsController() && !slices.Contains(f.hosts, h) {
			continue
		}
		at := record.Forever
		if n := slices.IndexFunc(ofHost, func(l fleet.Lease) bool { return l.FromReplica && l.Asked >= f.undoing }); n >= 0 {
			at = ofHost[n].At
		}
		switch {
		case slices.ContainsFunc(r.faults, func(other injected) bool {
			return other.beginning < at && other.undoing > f.undone && slices.Contains(other.hosts, h)
		}): // another fault has it
		case at == record.Forever:
			return never
		default:
			longest = max(longest, at.Sub(f.undoing))
		}
	}
	return longest
}
