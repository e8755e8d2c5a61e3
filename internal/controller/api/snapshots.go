package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// InSnapshot is the input of the routes about one snapshot.
type InSnapshot struct {
	InTenant
	Snapshot client.SnapshotID `path:"snapshot" doc:"An id or a name."`
}

func (s *Server) snapshotRoutes() {
	const all, one = tenantPath + "/snapshots", tenantPath + "/snapshots/{snapshot}"
	route(s, op("list-snapshots", "GET "+all, members, "List snapshots"), s.listSnapshots)
	route(s, op("get-snapshot", "GET "+one, members, "Read a snapshot"), s.getSnapshot)
	route(s, op("create-snapshot", "POST "+all, members, "Begin a snapshot of a VM's disk; it is done once it reads as ready"), s.createSnapshot)
	route(s, op("delete-snapshot", "DELETE "+one, members, "Delete a snapshot; it reads as deleting until its data is gone"), s.deleteSnapshot)
	route(s, op("restore-vm", "POST "+tenantPath+"/vms/{vm}/restore", members, "Replace the disk of a stopped or failed VM with one made of a snapshot"), s.restoreVM)
	route(s, op("get-snapshot-repository", "GET /v1/snapshot-repository", operators, "Say where snapshots are kept, and whether hosts reach that"), s.getRepository)
	route(s, op("get-snapshot-key", "GET /v1/snapshot-repository/key", operators, "Read the key that opens all snapshots without the cluster"), s.getSnapshotKey)
	route(s, op("set-snapshot-repository", "PUT /v1/snapshot-repository", operators, "Name the bucket or the folder for snapshots, or give it new keys"), s.setRepository)
}

func snapshotRef(ref client.SnapshotID) state.SnapshotRef {
	if s, ok := id.ParseSnapshot(string(ref)); ok {
		return state.SnapshotRef{ID: s}
	}
	return state.SnapshotRef{Name: cmp.Or(fold.Text(ref), string(ref))} // Blanks must not pass for no snapshot.
}

func describeSnapshot(st *state.State, s *state.DiskSnapshot) client.Snapshot {
	var groups []client.GroupID
	for _, g := range s.Groups {
		groups = append(groups, client.GroupID(g.String()))
	}
	return client.Snapshot{
		ID: client.SnapshotID(s.ID.String()), Tenant: client.TenantID(s.Tenant.String()), Name: s.Name,
		State: client.SnapshotState(s.State.String()), Problem: s.Trouble(), VM: client.VMID(s.VM.String()), VMName: s.VMName,
		SizeMiB: s.SizeMiB, StoredBytes: s.Stored.Bytes, SentBytes: s.Stored.SentBytes, Created: st.Calendar().Date(s.Created).Time(), Groups: groups,
	}
}

func (s *Server) listSnapshots(ctx context.Context, in *struct {
	InTenant
	Paged
	Ordered
	VM client.VMID `query:"vm" maxLength:"100" doc:"Only those of this VM. A name also matches those of the VMs that had it then."`
}) (*reply[client.Page[client.Snapshot]], error) {
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Snapshot], error) {
		of := vmRef(in.VM)
		if v := st.VM(c.tenant, of); v != nil {
			of.ID = v.ID
		}
		keep := func(s *state.DiskSnapshot) bool {
			return in.VM == "" || s.VM == of.ID || fold.Text(s.VMName) == of.Name
		}
		return page(c, st, in.lists(st).DiskSnapshots(c.tenant, in.last, in.Limit, keep), func(s *state.DiskSnapshot) client.Snapshot { return describeSnapshot(st, s) }), nil
	})
}

func (s *Server) getSnapshot(ctx context.Context, in *InSnapshot) (*reply[client.Snapshot], error) {
	return view(ctx, s, func(st *state.State, c *caller) (client.Snapshot, error) {
		if found := st.DiskSnapshot(c.tenant, snapshotRef(in.Snapshot)); found != nil {
			return describeSnapshot(st, found), nil
		}
		return client.Snapshot{}, missing("snapshot", string(in.Snapshot))
	})
}

func (s *Server) createSnapshot(ctx context.Context, in *struct {
	InTenant
	Keyed
	Body client.SnapshotSpec
}) (*reply[client.Snapshot], error) {
	return s.writeSnapshot(ctx, &state.Command{CreateSnapshot: &state.CreateSnapshot{Tenant: callerOf(ctx).tenant, VM: vmRef(in.Body.VM), Name: in.Body.Name}})
}

func (s *Server) deleteSnapshot(ctx context.Context, in *struct {
	InSnapshot
	Keyed
}) (*reply[client.Snapshot], error) {
	return s.writeSnapshot(ctx, &state.Command{DeleteSnapshot: &state.DeleteSnapshot{Tenant: callerOf(ctx).tenant, Snapshot: snapshotRef(in.Snapshot)}})
}

// writeSnapshot answers with the command's snapshot as it is now. Of one that is gone already, only the id is known.
func (s *Server) writeSnapshot(ctx context.Context, cmd *state.Command) (*reply[client.Snapshot], error) {
	result, err := s.submit(ctx, cmd)
	if err != nil {
		return nil, err
	}
	tenant, name := callerOf(ctx).tenant, result.Snapshot.String()
	out := &reply[client.Snapshot]{Body: client.Snapshot{ID: client.SnapshotID(name), Tenant: client.TenantID(tenant.String()), Name: name, State: client.SnapshotDeleting}}
	s.backend.Peek(func(st *state.State) {
		if found := st.DiskSnapshot(tenant, state.SnapshotRef{ID: result.Snapshot}); found != nil {
			out.Body = describeSnapshot(st, found)
		}
	})
	return out, nil
}

func (s *Server) restoreVM(ctx context.Context, in *struct {
	Editing
	InVM
	Body client.SnapshotRestore
}) (*reply[client.Change], error) {
	if in.Body.Snapshot == "" {
		return nil, fail(client.CodeInvalid, "snapshot", "name the snapshot to restore")
	}
	return s.commitImport(ctx, &in.Editing, &state.ImportDisk{VM: vmRef(in.VM), Snapshot: snapshotRef(in.Body.Snapshot)})
}

func (s *Server) getRepository(ctx context.Context, _ *struct{}) (*reply[client.Repository], error) {
	return view(ctx, s, func(st *state.State, _ *caller) (client.Repository, error) {
		if st.Repository().Version == 0 {
			return client.Repository{}, fail(client.CodeNotFound, "", "the cluster has no place for snapshots: name one with `palisade snapshot-repository set`")
		}
		return withPlainSeries(describeRepository(st, s.backend.Fleet()), st), nil
	})
}

func withPlainSeries(r client.Repository, st *state.State) client.Repository {
	var failed *state.Chore
	if r.UnencryptedSeries, failed = st.PlainSeries(); failed != nil {
		r.EncryptionProblem = failed.Series.Folder() + ": " + failed.Problem
	}
	return r
}

func (s *Server) getSnapshotKey(ctx context.Context, _ *struct{}) (*reply[client.SnapshotKey], error) {
	return view(ctx, s, func(_ *state.State, c *caller) (client.SnapshotKey, error) {
		root, err := signing.RootKeyOf(s.opts.Authority)
		s.opts.Log.Info("the key to the snapshots was read", "token", c.token.ID)
		return client.SnapshotKey{Key: root.Text()}, err
	})
}

func (s *Server) setRepository(ctx context.Context, in *struct {
	Keyed
	Body client.RepositorySpec
}) (*reply[client.Repository], error) {
	at := vm.Location{Address: in.Body.Address, Region: in.Body.Region, AccessKey: in.Body.AccessKey, SecretKey: vm.Secret(in.Body.SecretKey)}
	if _, err := s.submit(ctx, &state.Command{SetRepository: &state.SetRepository{Location: at, Accept: in.Body.Accept}}); err != nil {
		return nil, err
	}
	fleet, out := s.backend.Fleet(), new(reply[client.Repository])
	s.backend.Peek(func(st *state.State) { out.Body = withPlainSeries(describeRepository(st, fleet), st) })
	return out, nil
}

func describeRepository(st *state.State, fleet rollout.Overview) client.Repository {
	at := st.Repository().Location
	out := client.Repository{Address: at.Address, Region: at.Region, AccessKey: at.AccessKey}
	if at.Address == "" {
		return out
	}
	unreached := problemsByCause(st, fleet, "no snapshot can be taken or restored", func(h *state.Host) string {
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
	readOnly := problemsByCause(st, fleet, "snapshots can be restored, but may fail to be taken or deleted,", func(h *state.Host) string {
		if found := st.RepositoryStatus(h); h.Kind == vm.Guests && !h.Store.Lost && found.ReadOnly {
			out.HostsFailing++
			return found.Problem
		}
		return ""
	})
	out.Problems = slices.Concat(unreached, readOnly)
	return out
}

// snapshotProblems also tells the operator of damage, which only they can keep from spreading.
func snapshotProblems(st *state.State, fleet rollout.Overview) []string {
	const shown = 3
	var damaged []string
	for _, s := range st.NewlyDamaged(shown) {
		damaged = append(damaged, fmt.Sprintf("%s of tenant %s", s, s.Tenant))
	}
	problems := describeRepository(st, fleet).Problems
	if damaged == nil {
		return problems
	}
	return append(problems, "the snapshot repository has lost data, or cannot read it, such as that of "+strings.Join(damaged, ", ")+
		": check the repository, and then run `palisade snapshot-repository set` again")
}

func snapshotGauges(st *state.State, fleet rollout.Overview, gauge gaugeFunc) {
	for in := state.SnapshotCreating; in <= state.SnapshotDeleting; in++ {
		gauge("snapshots", "Snapshots of all tenants, by state.", float64(st.SnapshotCount(in)), prometheus.Labels{"state": in.String()})
	}
	gauge("hosts_without_snapshot_repository", "Hosts that do not reach the snapshot repository.", float64(describeRepository(st, fleet).HostsFailing), nil)
}
