package record

import "time"

// Timing holds the constants that the promises about time refer to.
type Timing struct {
	Lease time.Duration
	// Wait is the longest that a host may hold a barrier. MassWait replaces it for a host that shows life,
	// while over 5% of Hosts, and more than two, are late and do.
	Wait, MassWait time.Duration
	Hosts          int
	// Election is the longest that the controllers may take to get a leader, given a quorum.
	Election time.Duration
	// Slack is what the run allows for commits and messages on top of a promised bound. With zero, times are not judged.
	Slack time.Duration
	// RoundTrip is what the run adds to every round trip on purpose.
	RoundTrip time.Duration
	// Queue is the longest that a change other than a revocation may wait for its turn in an overload.
	Queue time.Duration
}

// Promised is the timing of docs/guarantees.md, for a fleet of so many hosts.
func Promised(hosts int) Timing {
	return Timing{
		Lease: 5 * time.Second, Wait: 5250 * time.Millisecond, MassWait: 35250 * time.Millisecond, Hosts: hosts,
		Election: 3 * time.Second, Slack: 250 * time.Millisecond, Queue: 3 * time.Second,
	}
}

// An Outage is a time without one leader that has a quorum and reaches the hosts, or without a majority of witnesses.
// The loss of a leader that leaves a quorum is an outage of no length. A follower's fault is none.
type Outage struct {
	From, To Time
	// Witnesses says that only they were missing.
	Witnesses bool
}

// A Vouch is a moment at which witnesses vouched for a host.
type Vouch struct {
	Host Host
	At   Time
}
