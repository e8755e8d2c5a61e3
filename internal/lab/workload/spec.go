// Package workload turns a workload file into a seeded fleet, a stream of
// changes and a stream of probes. It does no I/O beyond reading the file and
// knows objects by index, not by the ids that a cluster gives them.
//
// Its model of policy only aims changes and probes. It never judges a packet.
package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
)

// Spec is a workload file. A key is required unless its tag says otherwise, and is then zero if no default is given.
// One that is unknown, out of range or at odds with another is refused by name.
type Spec struct {
	Name  string `json:"name"`
	About string `json:"about"`
	// Seed fixes the fleet, the first policy, the times of requests and the targets of faults.
	Seed    int64   `json:"seed"`
	Fleet   Fleet   `json:"fleet"`
	Tenants Tenants `json:"tenants"`
	Groups  Groups  `json:"groups"`
	// SpareAddresses is how many the pools hold beyond Tenants.VMs.
	SpareAddresses int `json:"spare_addresses" minimum:"0" maximum:"4000000"`
	// ProbesPerS is tagged packets, over the whole fleet.
	ProbesPerS float64 `json:"probes_per_s" minimum:"0" maximum:"10000000"`
	// ProbeTargetedShare of them, by default 0.7, aim at recent changes, reused addresses and faulty hosts.
	ProbeTargetedShare float64 `json:"probe_targeted_share" required:"false" minimum:"0" maximum:"1"`
	// LongFlowShare of them, by default 0.2, are in lasting flows that send both ways.
	LongFlowShare float64 `json:"long_flow_share" required:"false" minimum:"0" maximum:"1"`
	// Phases start once the first policy is enforced.
	Phases []Phase `json:"phases" minItems:"1" nullable:"false"`
	Faults []Fault `json:"faults" required:"false"`
	Flood  *Flood  `json:"flood" required:"false"`
}

// Fleet sizes the machines.
type Fleet struct {
	Hosts int `json:"hosts" minimum:"1" maximum:"1000000"`
	// Hosts are dealt to Racks in turn.
	Racks int `json:"racks" minimum:"1"`
	// Racks and controllers are dealt to Zones in turn. ZoneRTTMs is added to every round trip between two of those. Clients are in none.
	Zones     int     `json:"zones" required:"false" minimum:"0" maximum:"100"`
	ZoneRTTMs float64 `json:"zone_rtt_ms" required:"false" minimum:"0" maximum:"60000"`
	// RTTMs is added to every round trip.
	RTTMs float64 `json:"rtt_ms" required:"false" minimum:"0" maximum:"60000"`
	// LossPercent of control packets to or from a host are lost, each way. Streams lose them
	// below TCP, by a filter on each socket, which needs root. A datagram is lost with any 1,472 bytes of it.
	LossPercent float64 `json:"loss_percent" required:"false" minimum:"0" exclusiveMaximum:"100"`
	Controllers int     `json:"controllers" enum:"3,5"`
	// These, unless zero, confine all controllers, or all packed hosts, to so many of this machine's cores.
	ControllerCores int `json:"controller_cores" required:"false" minimum:"0"`
	HostCores       int `json:"host_cores" required:"false" minimum:"0"`
}

// Tenants sizes the tenants.
type Tenants struct {
	// Count and VMs are totals. VMs are spread evenly over the hosts.
	Count int `json:"count" minimum:"1" maximum:"4000000"`
	VMs   int `json:"vms" minimum:"1" maximum:"4000000"`
	// Largest has the sizes of the biggest. The rest fall with rank by the exponent SizeZipf, from at most SizeMax.
	Largest  []int   `json:"largest"`
	SizeZipf float64 `json:"size_zipf" minimum:"0" maximum:"16"`
	SizeMax  int     `json:"size_max" minimum:"1" maximum:"4000000"`
	// Blocked gives each of the first tenants so many blocks of outside addresses, which no change touches.
	Blocked []int `json:"blocked" required:"false"`
	// Listed gives each of the first tenants an address list of so many entries, which a rule of each of its groups names.
	// Each such tenant replaces all its entries but one ListSwapsPerS times a second, and waits for one swap before it sends the next.
	Listed        []int   `json:"listed" required:"false"`
	ListSwapsPerS float64 `json:"list_swaps_per_s" required:"false" minimum:"0" maximum:"1000"`
	// Ranged gives up to so many of the first tenants one and the same range, which holds all the pools.
	Ranged int `json:"ranged" required:"false" minimum:"0" maximum:"1000000"`
	// Named gives each group of up to so many of the first tenants a rule for a DNS name. Among them, they swap some of those for others NameSwapsPerS times a second.
	Named         int     `json:"named" required:"false" minimum:"0" maximum:"1000000"`
	NameSwapsPerS float64 `json:"name_swaps_per_s" required:"false" minimum:"0" maximum:"10000"`
}

// Groups shapes the first policy.
type Groups struct {
	// Large has the size of one extra group in each of the first of Tenants.Largest. It always keeps a rule that names itself.
	Large []int `json:"large"`
	// There is one ordinary group for every VMsPerGroup, and at least two a tenant.
	VMsPerGroup int `json:"vms_per_group" minimum:"1"`
	// PerVM is the least and most groups of a VM, up to 10, and Rules the same for a group's ingress rules, up to 100.
	PerVM [2]int `json:"per_vm" nullable:"false"`
	Rules [2]int `json:"rules" nullable:"false"`
	// PeerGroupShare of rules name a group rather than a CIDR.
	PeerGroupShare float64 `json:"peer_group_share" minimum:"0" maximum:"1"`
	// RestrictedEgressShare of groups have as many egress rules as ingress rules. The rest allow all egress.
	RestrictedEgressShare float64 `json:"restricted_egress_share" minimum:"0" maximum:"1"`
}

// Phase is a stretch of steady load.
type Phase struct {
	Seconds float64 `json:"seconds" exclusiveMinimum:"0" maximum:"1000000"`
	// ChangesPerS have Poisson arrivals. Each alters the policy, since one in flight reserves the rules and VMs that
	// it touches. If nothing at all is left unreserved, the change counts as refused.
	ChangesPerS float64 `json:"changes_per_s" minimum:"0" maximum:"10000000"`
	// VMChurnPerMin are created, and as many deleted, each in a tenant drawn by size. A create waits if no address is free.
	VMChurnPerMin float64 `json:"vm_churn_per_min" minimum:"0" maximum:"10000000"`
	// VMBatch, by default 1, is the VMs in each create or delete. Deletes go to tenants that have so many, if any has.
	VMBatch int `json:"vm_batch" required:"false" minimum:"1"`
	// A change picks its tenant by the exponent TenantZipf. Busiest ranks them by size, or at random for each phase.
	TenantZipf float64 `json:"tenant_zipf" minimum:"0" maximum:"16"`
	Busiest    string  `json:"busiest" enum:"largest,random"`
	// LargeGroupShare of changes edit a large group rather than an ordinary one.
	LargeGroupShare float64 `json:"large_group_share" minimum:"0" maximum:"1"`
	Mix             Mix     `json:"mix"`
	// Bulk, by default 1, is the rules or members in each change, as far as there are that many and they fit in 1,000 edits.
	Bulk int `json:"bulk" required:"false" minimum:"1"`
	// BlockShare of changes add or lift a block, in place of what Mix says. Each block cuts some of the flows of one rule.
	BlockShare float64 `json:"block_share" required:"false" minimum:"0" maximum:"1"`
	// TTLShare of the changes that only add rules or blocks have them expire, after 2 to TTLMaxS seconds, by default 10.
	TTLShare float64 `json:"ttl_share" required:"false" minimum:"0" maximum:"1"`
	TTLMaxS  int     `json:"ttl_max_s" required:"false" minimum:"2" maximum:"60"`
	// ReadsPerS have Poisson arrivals, and pick their tenants as changes do. Half are of VMs, and half of groups.
	// ListShare of them ask for the first page of a list, and the rest for one object.
	ReadsPerS float64 `json:"reads_per_s" required:"false" minimum:"0" maximum:"10000000"`
	ListShare float64 `json:"list_share" required:"false" minimum:"0" maximum:"1"`
	// JobVMsPerS are created by the tenant with the index JobTenant, VMBatch at a time, and stay. The pools grow to hold them.
	JobVMsPerS float64 `json:"job_vms_per_s" required:"false" minimum:"0" maximum:"1000000"`
	JobTenant  int     `json:"job_tenant" required:"false" minimum:"0"`
}

// jobRequests is how many creates the phase's job makes.
func (p *Phase) jobRequests() int { return int(p.JobVMsPerS*p.Seconds) / p.VMBatch }

// JobVMs is how many VMs the jobs of all phases add.
func (s *Spec) JobVMs() (vms int) {
	for _, p := range s.Phases {
		vms += p.jobRequests() * p.VMBatch
	}
	return vms
}

// Mix weighs the kinds of policy change. A rule is replaced by one that overlaps it.
// An add or remove with nothing to work on becomes its opposite, and a replace or move is drawn again.
type Mix struct {
	RuleAdd      float64 `json:"rule_add" required:"false" minimum:"0"`
	RuleRemove   float64 `json:"rule_remove" required:"false" minimum:"0"`
	RuleReplace  float64 `json:"rule_replace" required:"false" minimum:"0"`
	MemberAdd    float64 `json:"member_add" required:"false" minimum:"0"`
	MemberRemove float64 `json:"member_remove" required:"false" minimum:"0"`
	MemberMove   float64 `json:"member_move" required:"false" minimum:"0"`
}

// weights is indexed by Kind.
func (m Mix) weights() []float64 {
	return []float64{m.RuleAdd, m.RuleRemove, m.RuleReplace, m.MemberAdd, m.MemberRemove, m.MemberMove}
}

// FaultKind says what a fault does. docs/contributing/lab.md describes each.
type FaultKind string

// The kinds of fault.
const (
	Kill      FaultKind = "kill"
	Reboot    FaultKind = "reboot"
	Shutdown  FaultKind = "shutdown"
	Wipe      FaultKind = "wipe"
	Rollback  FaultKind = "rollback"
	Pause     FaultKind = "pause"
	Partition FaultKind = "partition"
	Cut       FaultKind = "cut"
	Isolate   FaultKind = "isolate"
	Mute      FaultKind = "mute"
	Deaf      FaultKind = "deaf"
	Slow      FaultKind = "slow"
	Scramble  FaultKind = "scramble"
	Clock     FaultKind = "clock"
	// Outside is a time in which someone else does things to the controllers' machines, or to a zone's. The bench does nothing.
	Outside FaultKind = "outside"
)

// Target says what a fault hits.
type Target string

// The targets of a fault.
const (
	Hosts       Target = "hosts"
	Racks       Target = "racks"
	Witnesses   Target = "witnesses"
	Leader      Target = "leader"
	Followers   Target = "followers"
	Controllers Target = "controllers"
	// Zones and OtherZones are hosts and controllers together. Of Zones, the leader's is first. OtherZones leaves that out.
	Zones      Target = "zones"
	OtherZones Target = "other_zones"
)

// HasHosts tells whether the target includes hosts.
func (t Target) HasHosts() bool { return t != Leader && t != Followers && t != Controllers }

// HasControllers tells whether the target includes controllers.
func (t Target) HasControllers() bool { return !t.HasHosts() || t == Zones || t == OtherZones }

// Fault is one entry of a workload's faults. After Parse, a fault with SameAs
// also carries the Target and Count of the fault that it names.
type Fault struct {
	// AtS counts from the start of the first phase.
	AtS  float64   `json:"at_s" minimum:"0" maximum:"1000000"`
	ForS float64   `json:"for_s" minimum:"0" maximum:"1000000"`
	Kind FaultKind `json:"kind" enum:"kill,reboot,shutdown,wipe,rollback,pause,partition,cut,isolate,mute,deaf,slow,scramble,clock,outside"`
	// Nodes of the Target that are already under a fault are drawn last. Of Controllers, the leader is first.
	Target Target `json:"target" required:"false" enum:"hosts,racks,witnesses,leader,followers,controllers,zones,other_zones"`
	// Count is 1 by default.
	Count int `json:"count" required:"false" minimum:"1"`
	// SameAs, in place of both, hits the nodes of the fault with that index again.
	SameAs  *int    `json:"same_as" required:"false" minimum:"0"`
	DelayMs float64 `json:"delay_ms" required:"false" exclusiveMinimum:"0" maximum:"1000000"`
	Rate    float64 `json:"rate" required:"false" exclusiveMinimum:"0" maximum:"1000"`
}

// Seconds converts one of the file's times.
func Seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Length is the time that all phases take.
func (s *Spec) Length() time.Duration {
	var sum time.Duration
	for _, p := range s.Phases {
		sum += Seconds(p.Seconds)
	}
	return sum
}

// Load reads and parses a workload file.
func Load(path string) (*Spec, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	spec, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return spec, nil
}

// Parse decodes a workload, fills in its defaults and validates it.
func Parse(data []byte) (*Spec, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	var tree any
	if err := json.Unmarshal(data, &tree); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	if errs := huma.NewModelValidator().Validate(reflect.TypeFor[Spec](), tree); len(errs) > 0 {
		return nil, schemaError(errs)
	}
	spec := &Spec{ProbeTargetedShare: 0.7, LongFlowShare: 0.2}
	if err := json.Unmarshal(data, spec); err != nil {
		return nil, err
	}
	for i := range spec.Phases {
		p := &spec.Phases[i]
		p.VMBatch, p.Bulk = cmp.Or(p.VMBatch, 1), cmp.Or(p.Bulk, 1)
		p.TTLMaxS = cmp.Or(p.TTLMaxS, 10)
	}
	if err := spec.resolveTargets(); err != nil {
		return nil, err
	}
	return spec, spec.validate()
}

// schemaError leaves out the offending values, which may be whole objects.
func schemaError(errs []error) error {
	for i, err := range errs {
		if detail, ok := errors.AsType[*huma.ErrorDetail](err); ok {
			errs[i] = fmt.Errorf("%s: %s", cmp.Or(detail.Location, "top level"), detail.Message)
		}
	}
	slices.SortFunc(errs, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) })
	return errors.Join(errs...)
}
