package bench

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fault"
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
			Kind: record.FaultKind(f.Kind), From: f.begun, To: f.undoing, Rate: f.Rate, Delay: workload.Seconds(f.DelayMs / 1000), Control: f.Target.HasControllers(),
		}
		quorum := quorumAfter(f.undone, r.faults, r.spec.Fleet.Controllers)
		for _, h := range f.hosts {
			entry.Hosts = append(entry.Hosts, hostNumber(h))
			if f.sickens(r.live) {
				rec.Unhealthy = append(rec.Unhealthy, record.Span{Host: hostNumber(h), From: f.beginning, To: healthyAgain(f.undone, quorum.Add(convalescence), leases[h])})
			}
		}
		rec.Faults = append(rec.Faults, entry)
		rec.Outages = append(rec.Outages, r.outagesOf(f)...)
	}
	for _, ofHost := range leases {
		rec.Lapses = appendLapses(rec.Lapses, ofHost, rec.End)
		for _, l := range ofHost {
			if l.Asked != 0 && !l.FromReplica {
				rec.Vouches = append(rec.Vouches, record.Vouch{Host: l.Host, At: l.At})
			}
		}
	}
}

// outagesOf tells for how long a fault took the leader, the quorum, every host's way to them, or the witnesses' majority.
func (r *run) outagesOf(f *injected) (outages []record.Outage) {
	if f.Kind == workload.Outside || f.Kind == workload.Partition && len(f.hosts) == r.live {
		return []record.Outage{{From: f.beginning, To: f.undone}}
	}
	if f.Target.HasHosts() && f.witnesses > 0 && 2*f.witnesses >= f.seats {
		outages = append(outages, record.Outage{From: f.beginning, To: f.undone, Witnesses: true})
	}
	quorum := quorumAfter(f.begun, r.faults, r.spec.Fleet.Controllers)
	switch {
	case !f.Target.HasControllers():
	case f.Kind == workload.Clock:
		if f.leader && (f.Rate < 0.99 || f.Rate > 1.01) {
			outages = append(outages, record.Outage{From: f.beginning, To: f.undone})
		}
	case f.leader || quorum > f.begun:
		outages = append(outages, record.Outage{From: f.beginning, To: quorum})
	}
	return outages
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

// healthyAgain is when a host whose fault ended first held a new lease, or else the latest time for that.
func healthyAgain(ended, latest record.Time, leases []fleet.Lease) record.Time {
	if i := slices.IndexFunc(leases, func(l fleet.Lease) bool { return l.Asked >= ended }); i >= 0 {
		return min(latest, leases[i].At)
	}
	return latest
}

// quorumAfter is the first moment from t on at which the faults leave a quorum: a majority of voters
// that have not restarted since there last was one, or else all voters.
func quorumAfter(t record.Time, faults []injected, voters int) record.Time {
	moments := []record.Time{t}
	for _, f := range faults {
		moments = append(moments, f.beginning, f.undone)
	}
	slices.Sort(moments)
	unsure := map[int]bool{}
	for _, at := range moments {
		out := map[int]bool{}
		for _, f := range faults {
			if c := f.worsen(fault.Condition{}, 0); f.lasts(at) && (c.Down || c.Frozen || c.Partitioned || c.Island != 0) {
				for _, i := range f.controllers {
					if i >= voters {
						continue
					}
					out[i] = true
					if c.Down {
						unsure[i] = true
					}
				}
			}
		}
		missing := maps.Clone(out)
		maps.Copy(missing, unsure)
		if len(out) > 0 && 2*len(missing) >= voters {
			continue
		}
		if at >= t {
			return at
		}
		maps.DeleteFunc(unsure, func(i int, _ bool) bool { return !out[i] })
	}
	return record.Forever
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
	touched := f.hosts
	if f.Target.HasControllers() {
		touched = r.liveHosts()
	}
	for _, h := range touched {
		ofHost := leases[h]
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
