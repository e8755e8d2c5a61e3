package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// VMState is where a VM is in its life.
type VMState string

// The states of a VM.
const (
	VMStarting VMState = "starting"
	// VMRunning means that the VM is up and that its first connection will work.
	VMRunning  VMState = "running"
	VMStopping VMState = "stopping"
	VMStopped  VMState = "stopped"
	VMFailed   VMState = "failed"
	VMCrashed  VMState = "crashed"
	// VMMoving means that the operator is moving it with its disk. It is off meanwhile, and starts again by itself.
	VMMoving VMState = "moving"
	// VMPaused means that its host's store is full. The guest goes on by itself once there is room.
	VMPaused VMState = "paused"
	// VMUnreachable means that the VM's host has no lease. The VM may still run, but passes no traffic.
	VMUnreachable VMState = "unreachable"
	// VMUnknown means that the VM's host has not lately said that it holds a lease. The VM may run and pass traffic, or not.
	VMUnknown VMState = "unknown"
)

// VM is a virtual machine.
type VM struct {
	ID              VMID              `json:"id"`
	Tenant          TenantID          `json:"tenant"`
	Name            string            `json:"name,omitempty"`
	State           VMState           `json:"state" doc:"What is seen."`
	Stopped         bool              `json:"stopped,omitempty" doc:"What is wanted: it was last told to stop, whether or not it has, or it has crashed or powered itself off."`
	DiskLost        bool              `json:"disk_lost,omitempty" doc:"An operator has discarded its data. It is failed, and cannot start until its disk is restored, imported or reset."`
	NotYetRun       bool              `json:"not_yet_run,omitempty" doc:"Its host has never reported it running, so its image may not have been fetched."`
	LastReport      VMState           `json:"last_report,omitempty" doc:"With the state unknown: what it was last known to be, if its host is only unheard."`
	HeardAgoMS      *int64            `json:"heard_ago_ms,omitempty" doc:"With the state unknown: how long ago its host last asked for a lease, if this controller knows."`
	Reason          string            `json:"reason,omitempty" doc:"Why it is not running, or what ails it."`
	AtFlowLimit     bool              `json:"at_flow_limit,omitempty" doc:"A new flow was refused within the last minute, because its connections fill its room."`
	Address         string            `json:"address"`
	FloatingAddress string            `json:"floating_address,omitempty"`
	FloatingPending bool              `json:"floating_pending,omitempty" doc:"The floating address's attachment is not yet enforced."`
	Quarantines     []Quarantine      `json:"quarantines,omitempty" doc:"While it has any, no packet passes."`
	Suspended       bool              `json:"suspended,omitempty" doc:"Only the tenant's suspension has stopped it, so it starts when that ends."`
	Groups          []GroupID         `json:"groups"`
	GroupNames      []string          `json:"group_names,omitempty" doc:"In the order of groups."`
	CPUs            int               `json:"cpus"`
	MemoryMiB       int               `json:"memory_mib"`
	ResizePending   bool              `json:"resize_pending,omitempty" doc:"Its guest may still run with its former CPUs and memory."`
	DiskMiB         int               `json:"disk_mib,omitempty" doc:"Absent if it has no disk, or until a host has fetched the image whose size it takes."`
	Limits          Limits            `json:"limits" doc:"Only an operator can change them."`
	LimitsMark      string            `json:"limits_mark,omitempty" doc:"What the program that keeps its limits has left with them."`
	Image           ImageID           `json:"image,omitempty"`
	Rescue          *Rescue           `json:"rescue,omitempty" doc:"Present while it is to boot a rescue system in place of its own disk."`
	FromSnapshot    SnapshotID        `json:"from_snapshot,omitempty" doc:"The one that it was created from, in place of an image. It may have been deleted since."`
	Labels          map[string]string `json:"labels,omitempty"`
	Zone            string            `json:"zone,omitempty" doc:"That of its host."`
	ZoneRequired    bool              `json:"zone_required,omitempty" doc:"It has asked for that zone, and so is never moved out of it."`
	SpreadGroup     string            `json:"spread_group,omitempty"`
	SpreadOver      SpreadOver        `json:"spread_over,omitempty" enum:"hosts,zones"`
	Host            HostID            `json:"host,omitempty" doc:"Shown to operators only."`
	HostName        string            `json:"host_name,omitempty" doc:"Shown to operators only."`
	Created         time.Time         `json:"created"`
	ETag            string            `json:"etag" doc:"For If-Match on this VM's routes."`

	Protected           bool              `json:"protected,omitempty" doc:"It cannot be deleted, nor its disk be reset, replaced or discarded."`
	Recovery            *Recovery         `json:"recovery,omitempty" doc:"Present for as long as it has the disk that a recovery gave it."`
	Expires             time.Time         `json:"expires,omitzero" doc:"When it is deleted, unless it is given a new ttl first."`
	ExpiryOnlyStops     bool              `json:"expiry_only_stops,omitempty" doc:"It will only be stopped, since a suspension, an outage or a restore of the cluster may have cost it an extension."`
	SnapshotSchedule    *SnapshotSchedule `json:"snapshot_schedule,omitempty"`
	RecoverAfterSeconds int               `json:"recover_after_seconds,omitempty" doc:"It recovers by itself once its host has been lost for this long."`
	RecoveryPaused      bool              `json:"recovery_paused,omitempty" doc:"That wait is from a backup that the cluster was restored to, so it counts only once it is set again."`
	RecoveryDue         time.Time         `json:"recovery_due,omitzero" doc:"While its host is lost: when that wait ends. The schedule's problem says what else is in the way."`
}

// VMSpec describes a new VM. Every field has a default.
type VMSpec struct {
	Name         string            `json:"name,omitempty"`
	Groups       []GroupID         `json:"groups,omitzero" doc:"Absent means the group named default."`
	CPUs         int               `json:"cpus,omitempty"`
	MemoryMiB    int               `json:"memory_mib,omitempty"`
	DiskMiB      int               `json:"disk_mib,omitempty" doc:"Only with an image or a snapshot. Absent means the size of the disk in that."`
	Labels       map[string]string `json:"labels,omitempty"`
	Image        ImageID           `json:"image,omitempty"`
	FromSnapshot SnapshotID        `json:"from_snapshot,omitempty" doc:"In place of an image: a snapshot to make its disk of."`
	SSHKeys      []string          `json:"ssh_keys,omitempty" doc:"Public keys, or whole files of them: OpenSSH, RFC 4716 or PEM."`
	UserData     string            `json:"user_data,omitempty" doc:"For cloud-init: text, or base64 of text, bytes or gzip."`
	Address      string            `json:"address,omitempty" doc:"In one of the tenant's ranges. It may be that of a VM which the same change deletes. Absent means any."`
	Zone         string            `json:"zone,omitempty" doc:"The zone that it must be in. Absent means any."`
	SpreadGroup  string            `json:"spread_group,omitempty" doc:"A name of your choice. VMs that have the same one never share a host."`
	SpreadOver   SpreadOver        `json:"spread_over,omitempty" enum:"hosts,zones" doc:"With zones, they never share a zone either. Absent means hosts. All the VMs of a group must say the same."`
	Host         HostID            `json:"host,omitempty" doc:"Operators only: where to place it."`
	Safeguards
}

// VMPatch alters the fields that are set.
type VMPatch struct {
	Name         *string            `json:"name,omitempty"`
	Labels       *map[string]string `json:"labels,omitempty" doc:"Replaces all its labels."`
	SetLabels    map[string]string  `json:"set_labels,omitempty" doc:"Sets these, and keeps its other labels."`
	RemoveLabels []string           `json:"remove_labels,omitempty" doc:"Keys, in any letter case."`
	Groups       *[]GroupID         `json:"groups,omitempty" doc:"Replaces all its memberships."`
	CPUs         int                `json:"cpus,omitempty" doc:"A new size restarts a VM that is not stopped."`
	MemoryMiB    int                `json:"memory_mib,omitempty" doc:"A new size restarts a VM that is not stopped."`
	DiskMiB      int                `json:"disk_mib,omitempty" doc:"A disk only grows. That needs no restart."`
	RequiredZone *string            `json:"required_zone,omitempty" doc:"Keeps it in this zone, where it must be already. The empty name frees it."`
	Spread       *Spread            `json:"spread,omitempty" doc:"Replaces its spread group. That moves nothing, so its host must suit the new one. The empty object leaves the group."`
	Safeguards
}

// VMFilter narrows a list of VMs. The zero value keeps them all.
type VMFilter struct {
	Label             string   // "key" or "key=value"
	Labels            []string // more of the same; a VM must have them all
	State             VMState
	Zone, SpreadGroup string
}

// VMs lists the tenant's VMs.
func (t *TenantClient) VMs(ctx context.Context, f VMFilter) iter.Seq2[VM, error] {
	if slices.Contains(f.Labels, "") { // left out, it would match every VM
		return func(yield func(VM, error) bool) {
			yield(VM{}, &Error{Code: CodeInvalid, Field: "label", Message: "a label to filter by is empty"})
		}
	}
	labels := f.Labels
	if f.Label != "" {
		labels = append([]string{f.Label}, labels...)
	}
	return list[VM](ctx, t.c, t.path+"/vms", url.Values{"label": labels, "state": {string(f.State)}, "zone": {f.Zone}, "spread_group": {f.SpreadGroup}})
}

// FailedVM is a VM that has crashed or failed.
type FailedVM struct {
	VM
	TenantName string `json:"tenant_name"`
}

// FailedVMs lists those of all tenants. Operators only.
func (c *Client) FailedVMs(ctx context.Context) iter.Seq2[FailedVM, error] {
	return list[FailedVM](ctx, c, "/v1/failed-vms", nil)
}

// VM reads one VM.
func (t *TenantClient) VM(ctx context.Context, vm VMID) (*VM, error) {
	return get[VM](ctx, t.c, t.path+"/vms"+segment(vm))
}

// CreateVM makes a VM and waits until it runs. Its id and address are in Results[0].
func (t *TenantClient) CreateVM(ctx context.Context, spec VMSpec, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{CreateVM: &spec}}, opts...)
}

// DeleteVM deletes a VM. Its address can be reused once that is enforced.
func (t *TenantClient) DeleteVM(ctx context.Context, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{DeleteVM: vm}}, opts...)
}

// ConsoleLog is the end of what a guest wrote to its serial console. The guest chose the bytes.
type ConsoleLog struct {
	Text string `json:"text"`
}

// hostCallTime is how long a controller waits for a host to answer a call.
const hostCallTime = 10 * time.Second

// ConsoleLog fetches a VM's console output from its host.
func (t *TenantClient) ConsoleLog(ctx context.Context, vm VMID) (*ConsoleLog, error) {
	return fetch[ConsoleLog](ctx, t.c, call{method: http.MethodGet, path: t.path + "/vms" + segment(vm) + "/console-log", slow: hostCallTime})
}

// Explanation says whether policy allows a flow, and why.
type Explanation struct {
	Allowed   bool     `json:"allowed" doc:"By the newest committed version, or that of the moment asked about."`
	InForce   bool     `json:"in_force" doc:"The hosts give this verdict now: no rollout, fenced host or stopped VM is in the way. For a past time, no rollout or stopped VM was; for a past version, false."`
	Version   Version  `json:"version"`
	Egress    Side     `json:"egress" doc:"The initiator's side."`
	Ingress   Side     `json:"ingress" doc:"The responder's side."`
	Obstacles []string `json:"obstacles,omitempty" doc:"Rollouts, fenced hosts and stopped VMs that are in the way, and any route that the call needs."`
	Covers    string   `json:"covers,omitempty" doc:"In an answer about the past: what it goes by, and what it cannot tell."`
}

// Side is one end's part in a verdict.
type Side struct {
	VM      VMID    `json:"vm,omitempty"`
	Address string  `json:"address"`
	Allowed bool    `json:"allowed"`
	Reason  string  `json:"reason" doc:"What allows it, or what is missing."`
	Matches []Match `json:"matches,omitempty"`
	Blocks  []Block `json:"blocks,omitempty" doc:"The first few that deny it."`

	BandwidthMbit int `json:"bandwidth_mbit,omitempty" doc:"The VM's limit, over which even allowed packets are dropped. Absent in an answer about the past."`
}

// Match is a rule that allows a flow, and the group through which the VM has it.
type Match struct {
	Group     GroupID `json:"group"`
	GroupName string  `json:"group_name"`
	Rule      Rule    `json:"rule"`
}

// Explain judges a flow without sending anything. Each end is a VM or an IPv4
// address, and traffic is written as "tcp/443", "udp/53" or "icmp/8".
func (t *TenantClient) Explain(ctx context.Context, from, to, traffic string) (*Explanation, error) {
	return get[Explanation](ctx, t.c, withQuery(t.path+"/explain", url.Values{"from": {from}, "to": {to}, "traffic": {traffic}}))
}
