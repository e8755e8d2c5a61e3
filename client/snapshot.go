package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// SnapshotID identifies a snapshot. In a request, its name does too.
type SnapshotID string

// SnapshotState is where a snapshot is in its life.
type SnapshotState string

// The states of a snapshot.
const (
	SnapshotCreating SnapshotState = "creating"
	SnapshotReady    SnapshotState = "ready" // all of it is stored, and has its checksums
	SnapshotFailed   SnapshotState = "failed"
	SnapshotDeleting SnapshotState = "deleting" // a host has yet to say that its data is gone
)

// CodeSnapshotFailed ends a wait for a snapshot that cannot be taken, or whose data cannot be deleted yet. Only this client gives it.
const CodeSnapshotFailed Code = "snapshot_failed"

// Snapshot is a VM's disk at one instant. It outlives the VM, its host and its image.
type Snapshot struct {
	ID          SnapshotID    `json:"id"`
	Tenant      TenantID      `json:"tenant"`
	Name        string        `json:"name"`
	State       SnapshotState `json:"state" enum:"creating,ready,failed,deleting"`
	Problem     string        `json:"problem,omitempty" doc:"Why it has failed, what is or may be wrong with its data, or what holds up its deletion."`
	VM          VMID          `json:"vm" doc:"That it was taken of, and that may be gone."`
	VMName      string        `json:"vm_name" doc:"As it was then."`
	VMDeleted   bool          `json:"vm_deleted,omitempty" doc:"That VM is gone. The snapshot can still be the disk of another."`
	Groups      []GroupID     `json:"groups,omitempty" doc:"The VM's, as they were then. A limited token can use the snapshot only if it has them all."`
	SizeMiB     int           `json:"size_mib" doc:"That of the disk."`
	StoredBytes int64         `json:"stored_bytes" doc:"Its data, compressed, whether or not other snapshots share it. The quota counts this."`
	SentBytes   int64         `json:"sent_bytes" doc:"The part of that which the VM's previous snapshot did not have."`
	Created     time.Time     `json:"created" doc:"When it was asked for."`
	Scheduled   bool          `json:"scheduled,omitempty" doc:"Its VM's schedule has taken it, and prunes it in time."`
}

// SnapshotSpec describes a new snapshot.
type SnapshotSpec struct {
	VM   VMID   `json:"vm"`
	Name string `json:"name,omitempty" doc:"Absent means the VM's name, with the date and the time."`
}

// SnapshotRestore names the snapshot that a VM is to get its disk from.
type SnapshotRestore struct {
	Snapshot SnapshotID `json:"snapshot"`
}

// Snapshots lists the tenant's by name: all, or those of one VM. A name also matches those of the VMs that had it then.
func (t *TenantClient) Snapshots(ctx context.Context, vm VMID) iter.Seq2[Snapshot, error] {
	return list[Snapshot](ctx, t.c, t.path+"/snapshots", url.Values{"vm": {string(vm)}})
}

// Snapshot reads one.
func (t *TenantClient) Snapshot(ctx context.Context, snapshot SnapshotID) (*Snapshot, error) {
	return get[Snapshot](ctx, t.c, t.path+"/snapshots"+segment(snapshot))
}

// CreateSnapshot takes one, and waits until it is ready. If it was begun but the wait failed, both results are set.
func (t *TenantClient) CreateSnapshot(ctx context.Context, spec SnapshotSpec, opts ...WriteOption) (*Snapshot, error) {
	return t.writeSnapshot(ctx, call{method: http.MethodPost, path: t.path + "/snapshots", in: spec}, opts, t.WaitForSnapshot)
}

// DeleteSnapshot deletes one, and waits until the data that no other needs is gone. It calls off one that is being taken.
func (t *TenantClient) DeleteSnapshot(ctx context.Context, snapshot SnapshotID, opts ...WriteOption) error {
	_, err := t.writeSnapshot(ctx, call{method: http.MethodDelete, path: t.path + "/snapshots" + segment(snapshot)}, opts, t.waitUntilGone)
	return err
}

func (t *TenantClient) writeSnapshot(ctx context.Context, r call, opts []WriteOption, wait func(context.Context, *Snapshot) (*Snapshot, error)) (*Snapshot, error) {
	o := optionsOf(opts)
	o.applyTo(&r)
	s, err := fetch[Snapshot](ctx, t.c, r)
	if err != nil || o.noWait {
		return s, err
	}
	return wait(ctx, s)
}

// WaitForSnapshot returns once a snapshot is ready, or fails with CodeSnapshotFailed. The Snapshot is never nil.
func (t *TenantClient) WaitForSnapshot(ctx context.Context, s *Snapshot) (*Snapshot, error) {
	s, err := t.pollSnapshot(ctx, s, func(s *Snapshot) bool { return s.State != SnapshotCreating })
	switch {
	case CodeOf(err) == CodeNotFound || s.State == SnapshotDeleting:
		return s, snapshotFailed("snapshot %s has been deleted", s.Name)
	case s.State == SnapshotFailed:
		return s, snapshotFailed("snapshot %s has failed: %s", s.Name, s.Problem)
	}
	return s, err
}

func (t *TenantClient) waitUntilGone(ctx context.Context, s *Snapshot) (*Snapshot, error) {
	s, err := t.pollSnapshot(ctx, s, func(s *Snapshot) bool { return s.Problem != "" })
	switch {
	case CodeOf(err) == CodeNotFound:
		return s, nil
	case err == nil:
		return s, snapshotFailed("snapshot %s can no longer be used, but its data is still there, until a host can delete it: %s", s.Name, s.Problem)
	}
	return s, err
}

func snapshotFailed(format string, args ...any) error {
	return &Error{Code: CodeSnapshotFailed, Message: fmt.Sprintf(format, args...)}
}

// pollSnapshot returns the last that it has read of a snapshot, even beside an error.
func (t *TenantClient) pollSnapshot(ctx context.Context, s *Snapshot, done func(*Snapshot) bool) (*Snapshot, error) {
	for wait := 50 * time.Millisecond; !done(s); wait = min(wait*5/4, 2*time.Second) {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
		switch now, err := t.Snapshot(ctx, s.ID); {
		case err == nil:
			s = now
		case ctx.Err() != nil:
			return s, &Error{Code: CodeWaitTimeout, Message: fmt.Sprintf("stopped waiting for snapshot %s, which is still %s", s.Name, s.State), cause: ctx.Err()}
		default:
			return s, err
		}
	}
	return s, nil
}

// RestoreVM replaces the disk of a stopped or failed VM with one made of a snapshot. The VM keeps its old disk until the new one is whole.
func (t *TenantClient) RestoreVM(ctx context.Context, vm VMID, from SnapshotID, opts ...WriteOption) (*Change, error) {
	return t.c.write(ctx, call{method: http.MethodPost, path: t.path + "/vms" + segment(vm) + "/restore", in: SnapshotRestore{from}}, opts)
}

// RepositorySpec names the place for all tenants' snapshots.
type RepositorySpec struct {
	Address   string `json:"address" doc:"The absolute path of a folder that every host has mounted, or https://SERVER/BUCKET with any prefix."`
	Region    string `json:"region,omitempty" doc:"Absent means that the server is asked."`
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty" doc:"No answer shows it."`
	Accept    bool   `json:"accept,omitempty" doc:"Take the place as it is, even if it lacks the snapshots that the cluster has."`
}

// Repository is where the cluster keeps snapshots, and whether its hosts of real guests reach that. Those that are down do not count.
type Repository struct {
	Address        string   `json:"address"`
	Region         string   `json:"region,omitempty"`
	AccessKey      string   `json:"access_key,omitempty"`
	HostsReaching  int      `json:"hosts_reaching"`
	HostsFailing   int      `json:"hosts_failing"`
	HostsUnchecked int      `json:"hosts_unchecked" doc:"Those that have yet to look, since it was last set."`
	Problems       []string `json:"problems,omitempty"`

	UnencryptedSeries int    `json:"unencrypted_series,omitempty" doc:"How many series of snapshots from before release 0.6.0 the hosts have yet to encrypt."`
	EncryptionProblem string `json:"encryption_problem,omitempty" doc:"The folder of one of those, and why the last attempt at it failed."`
}

// SnapshotKey opens all of the cluster's snapshots. It never changes, and each of the cluster's backups can stand in for it.
type SnapshotKey struct {
	Key string `json:"key"`
}

// SnapshotKey reads the cluster's. Operators only, and not with a read-only token.
func (c *Client) SnapshotKey(ctx context.Context) (*SnapshotKey, error) {
	return get[SnapshotKey](ctx, c, "/v1/snapshot-repository/key")
}

// Repository reads the cluster's. Operators only.
func (c *Client) Repository(ctx context.Context) (*Repository, error) {
	return get[Repository](ctx, c, "/v1/snapshot-repository")
}

// SetRepository returns before hosts have looked at the place. Operators only.
func (c *Client) SetRepository(ctx context.Context, spec RepositorySpec) (*Repository, error) {
	return fetch[Repository](ctx, c, call{method: http.MethodPut, path: "/v1/snapshot-repository", in: spec})
}
