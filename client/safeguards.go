package client

import (
	"context"
	"time"
)

// Safeguards are what a VM's owner asks for against the loss of its data, and when it is to be deleted. A field that is nil stays as it is.
type Safeguards struct {
	SnapshotEverySeconds *int  `json:"snapshot_every_seconds,omitempty" doc:"Take a snapshot now, and then this often: from a minute to a year. Zero ends the schedule, and leaves its snapshots."`
	SnapshotKeep         *int  `json:"snapshot_keep,omitempty" doc:"How many sound snapshots the schedule keeps, from 1 to 180. A new schedule keeps 24. Those taken by hand are never pruned."`
	Protect              *bool `json:"protect,omitempty" doc:"Refuse to delete the VM or its tenant, and to reset, replace or discard its disk, until this is lifted."`
	RecoverAfterSeconds  *int  `json:"recover_after_seconds,omitempty" doc:"Recover it from its newest sound snapshot once its host has been lost for this long, which gives up its latest writes. That needs a schedule. Zero, the default, means never."`
	TTLSeconds           *int  `json:"ttl_seconds,omitempty" doc:"Delete the VM with its disk this long from now, in place of any earlier end. Zero, the default, means never. A protected VM cannot have one."`
}

// AutoRecoverAfter is the wait that the command line and Terraform call auto.
const AutoRecoverAfter = 10 * time.Minute

// SnapshotSchedule takes and prunes a VM's snapshots.
type SnapshotSchedule struct {
	EverySeconds int       `json:"every_seconds"`
	Keep         int       `json:"keep"`
	Due          time.Time `json:"due" doc:"When the next snapshot is owed. That is in the past while something is in the way."`
	Saved        time.Time `json:"saved,omitzero" doc:"When the VM's newest sound snapshot was asked for. It has all that the guest had synced by then."`
	Late         bool      `json:"late,omitempty" doc:"The VM has no sound snapshot from the last one and a half intervals."`
	Failing      bool      `json:"failing,omitempty" doc:"Its last two attempts have failed. It keeps trying."`
	Problem      string    `json:"problem,omitempty" doc:"Why its last attempt failed, or what it waits for."`
	KeepsAll     bool      `json:"keeps_all,omitempty" doc:"It is from a backup that the cluster was restored to, so it prunes nothing until snapshot_keep is set again."`
}

// Recovery says that a VM has been given a disk made of a snapshot, since its host was dead.
type Recovery struct {
	Snapshot SnapshotID `json:"snapshot"`
	To       time.Time  `json:"to" doc:"When that was asked for. The VM has all that it had synced by then, and may lack anything later."`
	Began    time.Time  `json:"began"`
	Pending  bool       `json:"pending,omitempty" doc:"The disk is still being made."`
}

// RecoverVM brings a VM whose host is dead back on another, from its newest sound snapshot. Its addresses and groups stay, and its old disk is kept.
func (t *TenantClient) RecoverVM(ctx context.Context, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{RecoverVM: vm}}, opts...)
}
