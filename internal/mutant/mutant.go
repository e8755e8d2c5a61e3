// Package mutant names deliberate faults, which prove that the tests can find real ones.
// Unless a binary is built with the tag "mutants", On is the constant false and the faulty code is left out.
package mutant

// Mutant is one deliberate fault.
type Mutant string

// The deliberate faults.
const (
	NoBarrier            Mutant = "no-barrier"
	FloorAndHeadOnly     Mutant = "floor-and-head-only"
	FactsIntersected     Mutant = "facts-intersected"
	LeaseFromReceipt     Mutant = "lease-from-receipt"
	LeaseWithoutRead     Mutant = "lease-without-read"
	AckBeforeApply       Mutant = "ack-before-apply"
	EarlyReuse           Mutant = "early-reuse"
	EstablishedNotJudged Mutant = "established-not-judged"
	NoRestartedVoterRule Mutant = "no-restarted-voter-rule"
	FenceSkipsWitnesses  Mutant = "fence-skips-witnesses"
	FenceSkipsOldPanel   Mutant = "fence-skips-old-panel"
	VouchAfterRestart    Mutant = "vouch-after-restart"
	MixedVouches         Mutant = "mixed-vouches"
)

// All lists every fault.
var All = []Mutant{
	NoBarrier, FloorAndHeadOnly, FactsIntersected, LeaseFromReceipt, LeaseWithoutRead, AckBeforeApply, EarlyReuse,
	EstablishedNotJudged, NoRestartedVoterRule, FenceSkipsWitnesses, FenceSkipsOldPanel, VouchAfterRestart, MixedVouches,
}
