package rollout

import "time"

// Timing is the protocol's clock settings.
type Timing struct {
	// Lease is how long a renewal lasts, from the moment that the agent asked for it.
	Lease time.Duration
	// Suspect is how long a host may hold up a barrier before it is fenced.
	// With the drift margin and two commits it keeps a barrier within a lease and 1.5 s.
	Suspect time.Duration
	// MassSuspect takes its place while many hosts are quiet at once,
	// since the fault is then more likely the controllers' than theirs.
	MassSuspect time.Duration
}

// DefaultTiming is what a cluster runs with.
var DefaultTiming = Timing{Lease: 5 * time.Second, Suspect: 1150 * time.Millisecond, MassSuspect: 30 * time.Second}

// RenewalsPerLease is how often an agent renews within one lease.
const RenewalsPerLease = 5

// outlast is how long to wait, on a clock up to 1% fast, for a lease on a clock up to 1% slow.
func outlast(lease time.Duration) time.Duration { return lease + lease*21/1000 }

// quietAfter is how long a healthy host can go unheard: the gap between its renewals and a half.
func (t Timing) quietAfter() time.Duration { return t.Lease / RenewalsPerLease * 3 / 2 }
