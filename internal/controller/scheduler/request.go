package scheduler

import (
	"container/list"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// These costs are round numbers from profiles. journal/decisions/fair-queue.md explains them.
const (
	requestCost  = 512
	editCost     = requestCost / 8
	bytesPerUnit = 8
	// A change costs as much again for each hostsPerUnit that it concerns. Past widest, a fleet has more controllers and relays too.
	hostsPerUnit, widest = 600, 4000

	// hugeChange is about as many edits as the log's window holds. A command cannot be divided, so one of more needs the slot.
	hugeChange = 4096
)

// Class says how urgent a write is.
type Class uint8

// Revocations and swaps share a lane, which gets two turns in three.
const (
	// Ordinary is a write that takes no access away.
	Ordinary Class = iota
	// Swap takes some access away, and grants other access.
	Swap
	// Revocation only takes access away, or narrows it. No single host ever holds it back.
	Revocation
)

// ClassOf returns the class of a write with the given impact.
func ClassOf(i change.Impact) Class {
	switch {
	case !i.Revokes:
		return Ordinary
	case i.Grants:
		return Swap
	}
	return Revocation
}

// Request is a write that wants to go to the log.
type Request struct {
	Tenant id.Tenant
	Token  uint64
	Impact change.Impact
	Class  Class
	// Deadline is when the request is refused if it still waits, and its tenant is over its fair share.
	Deadline time.Time
	// Bytes is its size in the log.
	Bytes int
	// InDoubt says that an earlier attempt got no answer. Its client cannot take a refusal
	// for an answer, so it is not refused on arrival, and goes first among its like.
	InDoubt bool
}

func logCost(edits, bytes int) int { return requestCost + edits*editCost + bytes/bytesPerUnit }

// price is what fair shares are counted in. It is capped, so that one change cannot cost its tenant many seconds of turns.
func price(edits, bytes, hosts int) int {
	return min(logCost(edits, bytes), restWindow) + min(logCost(edits, 0)*min(hosts, widest)/hostsPerUnit, restWindow/4)
}

func (r *Request) logCost() int { return logCost(r.Impact.Edits, r.Bytes) }

func (r *Request) price() int { return price(r.Impact.Edits, r.Bytes, r.Impact.Hosts) }

func (r *Request) urgent() bool { return r.Class != Ordinary }

// large requests have a window of their own. One of them can fill a window, and all others would wait for its commit.
func (r *Request) large() bool { return r.logCost() > ownWindow }

func (r *Request) needsSlot() bool { return r.Impact.Work >= hugeChange }

// flow tells apart the requests of one token that may wait for different things, so that none stands behind another kind.
func (r *Request) flow() uint64 {
	const bulk, huge = 1 << 8, 1 << 9
	flow := uint64(r.Class)
	if r.Impact.Ops > allowanceBurst {
		flow |= bulk
	}
	if r.needsSlot() {
		flow |= huge
	}
	return flow
}

// Outcome is what has become of a request.
type Outcome uint8

// Only a request that has Started goes to the log.
const (
	Waiting Outcome = iota
	Started
	// Overloaded refuses a tenant that asks for more than its share of something that is short.
	Overloaded
	// Stalled says that the log is not moving.
	Stalled
	// Outpaced says that another controller would be much quicker.
	Outpaced
	Withdrawn
)

// Ticket is a request that waits or is in flight.
type Ticket struct {
	Request
	Outcome Outcome
	// Hold goes with Overloaded.
	Hold Hold
	// Waiter is the caller's, to find whom to tell of the outcome.
	Waiter any

	number           uint64
	flow             *node
	element          *list.Element // in its flow's line
	arrived, started time.Time
	applied          time.Time     // here
	ahead, ownAhead  int           // the load in flight when it started, and its tenant's part of that
	idleBefore       time.Duration // the applier's, when it started
	slotsBefore      time.Duration // its flow's slotsLasted when it came
	claim            *claim        // of the slot in which it started, if any
	version          id.Version    // at which it was applied
}
