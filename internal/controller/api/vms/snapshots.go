package vms

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// InSnapshot is the input of the routes about one snapshot.
type InSnapshot struct {
	frame.InTenant
	Snapshot client.SnapshotID `path:"snapshot" doc:"An id or a name."`
}

func (s routes) snapshotRoutes() {
	const all, one = frame.TenantPath + "/snapshots", frame.TenantPath + "/snapshots/{snapshot}"
	frame.Route(s.Server, frame.Op("list-snapshots", "GET "+all, frame.Members, "List snapshots"), s.listSnapshots)
	frame.Route(s.Server, frame.Op("get-snapshot", "GET "+one, frame.Members, "Read a snapshot"), s.getSnapshot)
	frame.Route(s.Server, frame.Op("create-snapshot", "POST "+all, frame.Members, "Begin a snapshot of a VM's disk; it is done once it reads as ready"), s.createSnapshot)
	frame.Route(s.Server, frame.Op("delete-snapshot", "DELETE "+one, frame.Members, "Delete a snapshot; it reads as deleting until its data is gone"), s.deleteSnapshot)
	frame.Route(s.Server, frame.Op("restore-vm", "POST "+frame.TenantPath+"/vms/{vm}/restore", frame.Members, "Replace the disk of a stopped or failed VM with one made of a snapshot"), s.restoreVM)
	frame.Route(s.Server, frame.Op("recover-vm", "POST "+frame.TenantPath+"/vms/{vm}/recover", frame.Members, "Bring a VM whose host is dead back on another, from its newest sound snapshot"), s.recoverVM)
	frame.Route(s.Server, frame.Op("get-snapshot-repository", "GET /v1/snapshot-repository", frame.Operators, "Say where snapshots are kept, and whether hosts reach that"), s.getRepository)
	frame.Route(s.Server, frame.Op("get-snapshot-key", "GET /v1/snapshot-repository/key", frame.Operators, "Read the key that opens all snapshots without the cluster"), s.getSnapshotKey)
	frame.Route(s.Server, frame.Op("set-snapshot-repository", "PUT /v1/snapshot-repository", frame.Operators, "Name the bucket or the folder for snapshots, or give it new keys"), s.setRepository)
}

func describeSnapshot(st *store.View, s *model.DiskSnapshot) client.Snapshot {
	var groups []client.GroupID
	for _, g := range s.Groups {
		groups = append(groups, client.GroupID(g.String()))
	}
	return client.Snapshot{
		ID: client.SnapshotID(s.ID.String()), Tenant: client.TenantID(s.Tenant.String()), Name: s.Name,
		State: client.SnapshotState(s.State.String()), Problem: s.Trouble(), VM: client.VMID(s.VM.String()), VMName: s.VMName, VMDeleted: st.OwnerOfVM(s.VM) == 0,
		SizeMiB: s.SizeMiB, StoredBytes: s.Stored.Bytes, SentBytes: s.Stored.SentBytes, Created: st.Calendar().Date(s.Created).Time(), Groups: groups,
		Scheduled: s.Scheduled,
	}
}

func (s routes) listSnapshots(ctx context.Context, in *struct {
	frame.InTenant
	frame.Paged
	frame.Ordered
	VM client.VMID `query:"vm" maxLength:"100" doc:"Only those of this VM. A name also matches those of the VMs that had it then."`
}) (*frame.Reply[client.Page[client.Snapshot]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Snapshot], error) {
		of := view.VMRef(in.VM)
		if v := st.VM(c.Tenant, of); v != nil {
			of.ID = v.ID
		}
		keep := func(s *model.DiskSnapshot) bool {
			return in.VM == "" || s.VM == of.ID || fold.Text(s.VMName) == of.Name
		}
		return frame.Page(c, st, in.Lists(st).DiskSnapshots(c.Tenant, in.Last, in.Limit, keep), func(s *model.DiskSnapshot) client.Snapshot { return describeSnapshot(st, s) }), nil
	})
}

func (s routes) getSnapshot(ctx context.Context, in *InSnapshot) (*frame.Reply[client.Snapshot], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Snapshot, error) {
		if found := st.DiskSnapshot(c.Tenant, compile.SnapshotRef(in.Snapshot)); found != nil {
			return describeSnapshot(st, found), nil
		}
		return client.Snapshot{}, frame.Missing("snapshot", string(in.Snapshot))
	})
}

func (s routes) createSnapshot(ctx context.Context, in *struct {
	frame.InTenant
	frame.Keyed
	Body client.SnapshotSpec
}) (*frame.Reply[client.Snapshot], error) {
	return s.writeSnapshot(ctx, &apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: frame.CallerOf(ctx).Tenant, VM: view.VMRef(in.Body.VM), Name: in.Body.Name}})
}

func (s routes) deleteSnapshot(ctx context.Context, in *struct {
	InSnapshot
	frame.Keyed
}) (*frame.Reply[client.Snapshot], error) {
	return s.writeSnapshot(ctx, &apply.Command{DeleteSnapshot: &apply.DeleteSnapshot{Tenant: frame.CallerOf(ctx).Tenant, Snapshot: compile.SnapshotRef(in.Snapshot)}})
}

// writeSnapshot answers with the command's snapshot as it is now. Of one that is gone already, only the id is known.
func (s routes) writeSnapshot(ctx context.Context, cmd *apply.Command) (*frame.Reply[client.Snapshot], error) {
	result, err := s.Submit(ctx, cmd)
	if err != nil {
		return nil, err
	}
	tenant, name := frame.CallerOf(ctx).Tenant, result.Snapshot.String()
	out := &frame.Reply[client.Snapshot]{Body: client.Snapshot{ID: client.SnapshotID(name), Tenant: client.TenantID(tenant.String()), Name: name, State: client.SnapshotDeleting}}
	s.Backend.Peek(func(st *store.View) {
		if found := st.DiskSnapshot(tenant, model.SnapshotRef{ID: result.Snapshot}); found != nil {
			out.Body = describeSnapshot(st, found)
		}
	})
	return out, nil
}

func (s routes) restoreVM(ctx context.Context, in *struct {
	edits.Editing
	view.InVM
	Body client.SnapshotRestore
}) (*frame.Reply[client.Change], error) {
	if in.Body.Snapshot == "" {
		return nil, frame.Fail(client.CodeInvalid, "snapshot", "name the snapshot to restore")
	}
	return commitImport(ctx, s.Server, &in.Editing, &change.ImportDisk{VM: view.VMRef(in.VM), Snapshot: compile.SnapshotRef(in.Body.Snapshot)})
}

func (s routes) recoverVM(ctx context.Context, in *struct {
	edits.Editing
	view.InVM
}) (*frame.Reply[client.Change], error) {
	return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{RecoverVM: in.VM})
}

func (s routes) getRepository(ctx context.Context, _ *struct{}) (*frame.Reply[client.Repository], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.Repository, error) {
		if st.Repository().Version == 0 {
			return client.Repository{}, frame.Fail(client.CodeNotFound, "", "the cluster has no place for snapshots: name one with `palisade snapshot-repository set`")
		}
		return withPlainSeries(describeRepository(st, s.Backend.Fleet()), st), nil
	})
}

func withPlainSeries(r client.Repository, st *store.View) client.Repository {
	var failed *model.Chore
	if r.UnencryptedSeries, failed = st.PlainSeries(); failed != nil {
		r.EncryptionProblem = failed.Series.Folder() + ": " + failed.Problem
	}
	return r
}

func (s routes) getSnapshotKey(ctx context.Context, _ *struct{}) (*frame.Reply[client.SnapshotKey], error) {
	return frame.Show(ctx, s.Server, func(_ *store.View, c *frame.Caller) (client.SnapshotKey, error) {
		root, err := signing.RootKeyOf(s.Opts.Authority)
		s.Opts.Log.Info("the key to the snapshots was read", "token", c.Token.ID)
		return client.SnapshotKey{Key: root.Text()}, err
	})
}

func (s routes) setRepository(ctx context.Context, in *struct {
	frame.Keyed
	Body client.RepositorySpec
}) (*frame.Reply[client.Repository], error) {
	at := vm.Location{Address: in.Body.Address, Region: in.Body.Region, AccessKey: in.Body.AccessKey, SecretKey: vm.Secret(in.Body.SecretKey)}
	if _, err := s.Submit(ctx, &apply.Command{SetRepository: &apply.SetRepository{Location: at, Accept: in.Body.Accept}}); err != nil {
		return nil, err
	}
	fleet, out := s.Backend.Fleet(), new(frame.Reply[client.Repository])
	s.Backend.Peek(func(st *store.View) { out.Body = withPlainSeries(describeRepository(st, fleet), st) })
	return out, nil
}

func describeRepository(st *store.View, fleet rollout.Overview) client.Repository {
	at := st.Repository().Location
	out := client.Repository{Address: at.Address, Region: at.Region, AccessKey: at.AccessKey}
	if at.Address == "" {
		return out
	}
	unreached := ProblemsByCause(st, fleet, "no snapshot can be taken or restored", func(h *model.Host) string {
		found := st.RepositoryStatus(h)
		switch {
		case h.Kind != vm.Guests || h.Store.Lost || found.ReadOnly:
		case found.Version == 0:
			out.HostsUnchecked++
		case found.Problem == "":
			out.HostsReaching++
		default:
			out.HostsFailing++
			return found.Problem
		}
		return ""
	})
	readOnly := ProblemsByCause(st, fleet, "snapshots can be restored, but may fail to be taken or deleted,", func(h *model.Host) string {
		if found := st.RepositoryStatus(h); h.Kind == vm.Guests && !h.Store.Lost && found.ReadOnly {
			out.HostsFailing++
			return found.Problem
		}
		return ""
	})
	out.Problems = slices.Concat(unreached, readOnly)
	return out
}

// SnapshotProblems also tells the operator of damage, which only they can keep from spreading.
func SnapshotProblems(st *store.View, fleet rollout.Overview) []string {
	const shown = 3
	problems := describeRepository(st, fleet).Problems
	if lacking := st.Lacking(shown); lacking != nil {
		problems = append(problems, "the snapshot repository has been moved to a place that lacks snapshots, such as "+nameSnapshots(lacking)+
			": copy them from the former place, and then run `palisade snapshot-repository set` again")
	}
	if damaged := st.NewlyDamaged(shown); damaged != nil {
		problems = append(problems, "the snapshot repository has lost data, or cannot read it, such as that of "+nameSnapshots(damaged)+
			": check the repository, and then run `palisade snapshot-repository set` again")
	}
	return problems
}

func nameSnapshots(snapshots []*model.DiskSnapshot) string {
	var names []string
	for _, s := range snapshots {
		names = append(names, fmt.Sprintf("%s of tenant %s", s, s.Tenant))
	}
	return strings.Join(names, ", ")
}

func SnapshotGauges(st *store.View, fleet rollout.Overview, gauge view.GaugeFunc) {
	for in := model.SnapshotCreating; in <= model.SnapshotDeleting; in++ {
		gauge("snapshots", "Snapshots of all tenants, by state.", float64(st.SnapshotCount(in)), prometheus.Labels{"state": in.String()})
	}
	gauge("hosts_without_snapshot_repository", "Hosts that do not reach the snapshot repository.", float64(describeRepository(st, fleet).HostsFailing), nil)
}
