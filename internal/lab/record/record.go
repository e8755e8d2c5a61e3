// Package record holds what an outside observer saw of one run: requests and
// replies, packets, and the faults that it caused. It imports nothing of the
// product, so that a check of a record cannot inherit the product's mistakes.
package record

import (
	"slices"
	"time"
)

// Time is nanoseconds on the clock that the whole run shares. Its origin is
// free, but real readings are above zero.
type Time int64

// Forever ends a span that was still open when the run ended.
const Forever Time = 1 << 62

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// The writer chooses identities: the product's ids or its own numbers. Each is
// unique in the run across tenants, is never reused, and is never zero.
type (
	// Tenant identifies a tenant.
	Tenant uint32
	// VM identifies a VM. In a packet, zero is an end outside the pools.
	VM uint64
	// Group identifies a security group.
	Group uint64
	// Host identifies a host.
	Host uint32
)

// Version is the number that the API gave a change.
type Version uint64

// Record is one run, or the part of it that one process saw. No slice needs to
// be in any order, except that Initial changes apply in the order given.
type Record struct {
	// Start is when the first phase began. Messages give times from it.
	Start Time
	// End is when the client stopped waiting for replies.
	End    Time
	Timing Timing
	Pools  []Prefix
	// Machines lists the machines whose clock is not the client's own.
	Machines []Machine

	// InMemory names the controllers whose disk was really memory, so that syncing it cost nothing and kept nothing.
	InMemory []string

	Networks []NetworkChange
	Changes  []Change
	Reads    []Read
	Glances  []Glance
	Sends    []Send
	Fates    []Fate

	Faults    []Fault
	Outages   []Outage
	Vouches   []Vouch
	Stops     []Stop
	Sheddings []Shedding
	// Handovers are in order of time.
	Handovers []Handover
	// Strained holds the spans in which some machine of the run was too busy to run a timer, or to sync its disk, on time.
	Strained []Span
	// Unhealthy holds the spans in which the promises to healthy hosts did not
	// apply to a host.
	Unhealthy []Span
	// Lapses holds the spans in which a host that once had a lease had none.
	Lapses []Span

	// Final is what the API listed after the last change. A tenant that has no
	// entry is not compared.
	Final   []Final
	Digests []Digest
}

// InPool reports whether an address is one for VMs.
func (r *Record) InPool(a Addr) bool {
	return slices.ContainsFunc(r.Pools, func(p Prefix) bool { return p.Contains(a) })
}

// NetworkChange is the operator's opening or closing of a network beyond the pools. Those of one run are equal or do not overlap.
type NetworkChange struct {
	Network Prefix
	Open    bool
	Version Version
	// Confirmed is Forever if it never was.
	Sent, Confirmed Time
}

// Machine says how well the stamps taken on some hosts agree with the client's.
type Machine struct {
	Name  string
	Hosts []Host
	// Uncertainty bounds the error that is left in a stamp, either way, after the
	// writer has corrected it to the client's clock.
	Uncertainty time.Duration
}

// Span is a stretch of one host's life. Host zero stands for every host.
type Span struct {
	Host     Host
	From, To Time
}

// A Handover is when a running guest went from one host to another in a live move, with the records of its flows.
type Handover struct {
	VM VM
	To Host
	At Time
}

// A Stop is when a host stopped a VM that had been moved away or deleted, which ends the flows that it recorded for that VM.
// The VM may be back by then.
type Stop struct {
	VM   VM
	Host Host
	At   Time
}

// FaultKind is a fault's kind as workload files spell it.
type FaultKind string

// The kinds that the checks treat specially. Any other kind may be recorded too.
const (
	Partition FaultKind = "partition"
	Cut       FaultKind = "cut"
	Isolate   FaultKind = "isolate"
	Clock     FaultKind = "clock"
	// Deaf hosts hear no controller that has a quorum, nor most witnesses. Mute ones are not heard by those.
	Deaf FaultKind = "deaf"
	Mute FaultKind = "mute"
	// ZoneCut is both at once, for hosts that still reach each other and their own zone's controllers.
	ZoneCut FaultKind = "zone-cut"
	// ShutDown is a stop in good order, in which a host gives its lease back.
	ShutDown FaultKind = "shutdown"
	// Stall is no injected fault: the run's own machine held these hosts up for longer than a healthy host pauses,
	// or a controller for long enough to start an election.
	Stall FaultKind = "stall"
)

// Silences reports whether the kind stops a host from its start to its end. Under any other a host may answer now and then.
func (k FaultKind) Silences() bool {
	switch k {
	case Cut, Isolate, Mute, ZoneCut, ShutDown, Stall, "kill", "kill-in-call", "pause", "pause-in-call", "reboot", "wipe", "rollback", "flush", "declare-off":
		return true
	}
	return false
}

// Fault is one injected fault. From is stamped once it is in full effect, and To
// before it starts to be undone: nothing from the control plane reached a
// cut or isolated host in between.
type Fault struct {
	Kind     FaultKind
	From, To Time
	Hosts    []Host
	// Control is set if the fault hit a controller.
	Control bool
	// Delay is the most that it added to a message.
	Delay time.Duration
	// Rate is the speed of the clock, for Clock.
	Rate float64
	// Overwhelms are the tenants whose changes the fault makes too much for its hosts. They may shed those, and no other.
	Overwhelms []Tenant
}

// Final is one tenant's state, as the edits that would build it from nothing:
// CreateVM, AddMember and AddRule.
type Final struct {
	Tenant Tenant
	Facts  []Edit
}

// Digest is a hash of one replica's whole state at a version.
type Digest struct {
	Replica string
	Version Version
	Sum     string
}

// Merge adds what another process saw of the same run. Start, End and Timing
// are taken from the part that has them.
func (r *Record) Merge(part *Record) {
	if r.Start == 0 {
		r.Start = part.Start
	}
	r.End = max(r.End, part.End)
	if r.Timing == (Timing{}) {
		r.Timing = part.Timing
	}
	r.Pools = append(r.Pools, part.Pools...)
	r.Machines = append(r.Machines, part.Machines...)
	r.Networks = append(r.Networks, part.Networks...)
	r.Changes = append(r.Changes, part.Changes...)
	r.Reads = append(r.Reads, part.Reads...)
	r.Glances = append(r.Glances, part.Glances...)
	r.Sends = append(r.Sends, part.Sends...)
	r.Fates = append(r.Fates, part.Fates...)
	r.Faults = append(r.Faults, part.Faults...)
	r.Outages = append(r.Outages, part.Outages...)
	r.Vouches = append(r.Vouches, part.Vouches...)
	r.Sheddings = append(r.Sheddings, part.Sheddings...)
	r.Stops = append(r.Stops, part.Stops...)
	r.Handovers = append(r.Handovers, part.Handovers...)
	r.Strained = append(r.Strained, part.Strained...)
	r.InMemory = append(r.InMemory, part.InMemory...)
	r.Unhealthy = append(r.Unhealthy, part.Unhealthy...)
	r.Lapses = append(r.Lapses, part.Lapses...)
	r.Final = append(r.Final, part.Final...)
	r.Digests = append(r.Digests, part.Digests...)
}
