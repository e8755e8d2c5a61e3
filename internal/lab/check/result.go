// Package check judges the record of a run against Palisade's promises. It has
// its own naive model of policy and imports nothing of the product.
package check

import (
	"fmt"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Promise names what a violation broke.
type Promise string

// The promises of docs/guarantees.md, and two properties of the store.
const (
	OneFirewall       Promise = "One firewall"
	TheWall           Promise = "The wall"
	CleanReuse        Promise = "Clean reuse"
	NoNeedlessDrop    Promise = "No needless drop"
	NeverQueue        Promise = "Revocations never queue"
	BoundedWait       Promise = "Bounded wait"
	GoodNeighbours    Promise = "Good neighbours"
	TimelyExpiry      Promise = "Timely expiry"
	NothingLost       Promise = "Nothing lost"
	Linearizable      Promise = "Linearizable API"
	IdenticalReplicas Promise = "Identical replicas"
	// SoundRecord is broken by a record that contradicts itself.
	SoundRecord Promise = "Sound record"
)

// Violation is one broken promise, with its evidence in words.
type Violation struct {
	Promise Promise       `json:"promise"`
	Tenant  record.Tenant `json:"tenant,omitempty"`
	// At counts from the record's Start.
	At   time.Duration `json:"at_ns"`
	Text string        `json:"text"`
}

// String gives the violation on one line.
func (v Violation) String() string {
	return fmt.Sprintf("%s, at %.6fs: %s", v.Promise, v.At.Seconds(), v.Text)
}

// Probes counts packets. The JSON names are those of the bench's report.
type Probes struct {
	Sent      int `json:"sent"`
	Delivered int `json:"delivered"`
	// MustDeny and MustAllow count the packets for which the promises leave one
	// right outcome. MustAllow counts only between healthy hosts.
	MustDeny       int `json:"must_deny"`
	MustAllow      int `json:"must_allow"`
	WronglyAllowed int `json:"wrongly_allowed"`
	// WronglyDenied and LostInTransit are parts of MustAllow.
	WronglyDenied int `json:"wrongly_denied"`
	// DeniedAtFaultyHosts counts drops of packets that would be in MustAllow if
	// both hosts were healthy.
	DeniedAtFaultyHosts int `json:"denied_at_faulty_hosts"`
	LostInTransit       int `json:"lost_in_transit"`
}

// Result is the judgement of one record.
type Result struct {
	Probes Probes `json:"probes"`
	// LostChanges counts acknowledged changes that the final state lacks.
	LostChanges                  int `json:"lost_changes"`
	FloatingReusedAcrossTenants  int `json:"floating_reused_across_tenants,omitempty"`
	AddressesReusedInRanges      int `json:"addresses_reused_in_ranges,omitempty"`
	AddressesReusedAcrossTenants int `json:"addresses_reused_across_tenants"`
	HealthyLeasesLost            int `json:"healthy_leases_lost"`

	// Broken counts all violations. Violations holds the earliest few of each promise.
	Broken     map[Promise]int `json:"broken,omitempty"`
	Violations []Violation     `json:"violations,omitempty"`

	// BlindSpot is the longest violation that the clocks' uncertainty could hide.
	BlindSpot time.Duration `json:"blind_spot_ns"`
	// UnknownChanges counts changes whose facts could be judged only one way.
	UnknownChanges int `json:"unknown_changes"`
	// SlowUnderStrain counts the changes and packets that were refused, or late by no more than a machine of the run
	// had stalled meanwhile, and the hosts and leaders that a record.Stall hit. They prove nothing either way, so the run is inconclusive.
	SlowUnderStrain int `json:"slow_under_strain"`
	// InMemory names the controllers that had no real disk.
	InMemory []string `json:"in_memory,omitempty"`
	// ReadsChecked, TenantsCompared and DigestsCompared say how much evidence
	// stands behind Linearizable, NothingLost and IdenticalReplicas.
	ReadsChecked    int `json:"reads_checked"`
	TenantsCompared int `json:"tenants_compared"`
	DigestsCompared int `json:"digests_compared"`
	// ReadsSkipped counts the reads whose check was given up.
	ReadsSkipped int `json:"reads_skipped"`
	// Expired counts the rules and blocks that the controllers removed by themselves.
	Expired int `json:"expired,omitempty"`
}

// Held reports whether every promise held.
func (r *Result) Held() bool { return len(r.Broken) == 0 }

// Inconclusive says why the run proves too little, or returns "".
func (r *Result) Inconclusive() string {
	switch p := r.Probes; {
	case p.Sent == 0:
		return "no probe was sent"
	case p.MustAllow*10 < p.Sent:
		return fmt.Sprintf("only %d of %d probes had to be allowed, under 10%%", p.MustAllow, p.Sent)
	case p.MustDeny*10 < p.Sent:
		return fmt.Sprintf("only %d of %d probes had to be denied, under 10%%", p.MustDeny, p.Sent)
	case p.LostInTransit*1000 > p.MustAllow:
		return fmt.Sprintf("%d of %d allowed probes between healthy hosts were lost in transit, over 0.1%%", p.LostInTransit, p.MustAllow)
	case r.SlowUnderStrain > 0:
		return fmt.Sprintf("%d changes, packets or hosts were late or refused while a machine could not keep time; run it on idler machines", r.SlowUnderStrain)
	case r.ReadsChecked <= r.ReadsSkipped:
		return fmt.Sprintf("%d reads were checked, and %d skipped", r.ReadsChecked, r.ReadsSkipped)
	case r.TenantsCompared == 0:
		return "no tenant's final state was compared with its changes"
	case r.DigestsCompared == 0:
		return "no two replicas were compared"
	case len(r.InMemory) > 0:
		return fmt.Sprintf("the data of %s was in memory (tmpfs), where a sync costs nothing; give --dir a folder on a disk", strings.Join(r.InMemory, ", "))
	}
	return ""
}
