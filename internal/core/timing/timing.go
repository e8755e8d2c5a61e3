// Package timing holds every constant of time in leases, in the link to hosts and in the admission of writes.
// Each derives from the lease, or bounds a round trip that is measured.
package timing

import "time"

const (
	// Lease is how long a grant or a vouch lasts, from the moment that the host asked for it.
	Lease = 5 * time.Second
	// Renew is how often a host asks. A host that then restarts its agent for two seconds is still short of Fence.
	Renew = Lease / 5
	// WitnessRenew is how often a witness asks, so that it and the leader soon notice each other's silence.
	WitnessRenew = Renew / 4
	// WitnessSilence is that silence, and how long a witness gives the replicas to answer a request before it vouches.
	WitnessSilence = 3 * WitnessRenew
	// Horizon is the age past which a vouch no longer matters to any wait.
	Horizon = 2 * Lease

	// Retry is how long a request, a proposal or a barrier goes unanswered before another way is tried.
	Retry = Renew / 10
	// MaxRetry ends every back-off between datagrams.
	MaxRetry = 4 * Retry
	// Connect is how long a host may take to connect to a controller. TCP would back off, and so miss the end of a cut by many seconds.
	Connect = 2 * Renew
	// DeadLink is how long a controller's kernel may leave a host's connection unanswered.
	DeadLink = Lease / 2
	// Transfer is how long each step of a host's request over TLS may take. Pings find a lost replica long before, so this only frees what it held.
	Transfer = 2 * MassFence

	// Fence is how long a session may go without a grant, or hold a barrier. It is under a lease, so it adds nothing to a wait.
	Fence = Lease - Renew
	// Shed is how long a host may hold a barrier before it is told to deny the tenants that it is behind with.
	// That leaves time for its next request, and a slow round trip, before the Fence.
	Shed = Fence - Renew*3/2
	// Late is when a host begins to count towards a mass fault: well before the first of them is due a fence.
	Late = Fence / 2
	// Off is how long a host must have been silent before the operator may declare it off: it would have asked three times.
	Off = 3 * Renew
	// MassFence takes the place of Fence while many hosts are late, since the fault is then likelier the controllers'.
	MassFence = 6 * Lease
	// Retain is the least time for which a replica keeps changes. A host that is further behind has been fenced.
	Retain = MassFence

	// Beat is how often the leader hears from each replica, and reviews the leases.
	Beat = Retry / 4
	// Share is how often every replica hears all acknowledgements, which readies the next leader.
	Share = 2 * Retry
	// Behind is how long a host may lack a change before any replica can be sure that it is slow with it.
	Behind = Share + Retry
	// StepIn is how often the leader names the hosts that hold barriers, for the next replica in turn to try.
	StepIn = Retry / 2
	// Batch is the least time between a replica's batches of requests, each of which costs the leader a read.
	Batch = Retry / 10
	// MinChase is the least wait for an acknowledgement, which is otherwise a few measured round trips.
	MinChase = Retry / 10
	// Step is the least time between a replica's reports to the leader, and the leader's commands: under one commit.
	Step = Retry / 100

	// Turn is the longest that a write is expected to wait for the log. One that would wait longer is refused.
	Turn = Lease / 5
	// SlowCommit is more than any disk or distance explains, since an election begins after little more.
	SlowCommit = 2 * Retry
	// Crowded is a wait for a processor that makes a slow commit of the several that a change meets.
	Crowded = SlowCommit / 8
	// Repropose is how long a write may go unanswered under one leader before it is taken for lost. It outlasts an election.
	Repropose = 7 * Retry
	// Recovery is how long after an outage its backlog of revocations may wait for the log without a refusal.
	Recovery = 2 * Lease
)

// Outlast is how long to wait, on a clock up to 1% fast, for a lease on a clock up to 1% slow.
func Outlast(lease time.Duration) time.Duration { return lease + lease*21/1000 }

// Carry is how long a write of so many bytes may spend on slow links: to the leader, and from there to each other controller.
func Carry(bytes int) time.Duration { return Repropose * time.Duration(bytes) >> 20 }

// Backoff is first, doubled for each failure, up to a limit.
func Backoff(first time.Duration, failures int, limit time.Duration) time.Duration {
	return min(first<<min(failures, 16), limit)
}

// PacketLife is how long hosts accept the tunnel's old secret after the last of them has stopped sending under it.
// No packet is taken to spend longer in the network between two hosts.
const PacketLife = 15 * time.Second
