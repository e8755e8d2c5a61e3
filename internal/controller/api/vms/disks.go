package vms

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func (s routes) diskRoutes() {
	frame.Route(s.Server, frame.Op("list-disks", "GET "+frame.TenantPath+"/disks", frame.Members, "List the disks of a tenant's VMs, and its kept disks"), s.listDisks)
	frame.Route(s.Server, frame.Op("reset-disk", "POST "+frame.TenantPath+"/vms/{vm}/reset-disk", frame.Members, "Delete the disk of a stopped or failed VM, and give it a blank one"),
		func(ctx context.Context, in *struct {
			edits.Editing
			view.InVM
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{ResetDisk: in.VM})
		})
	frame.Route(s.Server, frame.Op("delete-replaced-disk", "DELETE "+frame.TenantPath+"/disks/{disk}", frame.Members, "Have a disk deleted that an import has replaced"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			OnDisk
		}) (*struct{}, error) {
			return s.deleteDisk(ctx, in.Disk, frame.CallerOf(ctx).Tenant)
		})
	frame.Route(s.Server, frame.Op("list-all-disks", "GET /v1/disks", frame.Operators, "List all disks, with those that no VM has"), s.listAllDisks)
	frame.Route(s.Server, frame.Op("delete-disk", "DELETE /v1/disks/{disk}", frame.Operators, "Have a kept disk deleted"),
		func(ctx context.Context, in *OnDisk) (*struct{}, error) { return s.deleteDisk(ctx, in.Disk, 0) })
	frame.Route(s.Server, frame.Op("cut-power-on-disk", "POST /v1/disks/{disk}/cut-power", frame.Operators, "Have the power cut of a guest that still runs on a kept disk"),
		s.onDisk(func(disk id.Disk) *apply.Command { return &apply.Command{CutPowerOnDisk: disk} }))
	frame.Route(s.Server, frame.Op("accept-disk", "POST /v1/disks/{disk}/accept", frame.Operators, "Let a VM go on with an old copy of its disk, without its later writes"),
		s.onDisk(func(disk id.Disk) *apply.Command { return &apply.Command{AcceptDisk: disk} }))
}

// listDisks pages by VM, so a page may hold fewer disks than its limit, or more. Those of deleted VMs end the last page.
func (s routes) listDisks(ctx context.Context, in *struct {
	frame.InTenant
	frame.Paged
}) (*frame.Reply[client.Page[client.Disk]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Disk], error) {
		vms := st.VMs(c.Tenant, in.Last, in.Limit, nil)
		found := model.Page[*model.Disk]{Next: vms.Next}
		for _, v := range vms.Items {
			for _, disk := range [...]id.Disk{v.Disk, v.NextDisk} {
				if d := st.Disk(disk); d != nil {
					found.Items = append(found.Items, d)
				}
			}
			found.Items = append(found.Items, st.KeptOf(v.Tenant, v.ID)...)
		}
		if vms.Next == "" {
			found.Items = append(found.Items, st.KeptWithoutVM(c.Tenant)...)
		}
		return diskPage(c, st, found), c.Continues(st, &in.Paged)
	})
}

func (s routes) listAllDisks(ctx context.Context, in *struct {
	frame.Paged
	Host  client.HostID    `query:"host" doc:"Only those on this host, by id or name."`
	State client.DiskState `query:"state" enum:"new,ready,staged,kept,deleting"`
}) (*frame.Reply[client.Page[client.Disk]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (_ client.Page[client.Disk], err error) {
		var on model.Host
		if in.Host != "" {
			on, err = view.FindHost(st, in.Host)
		}
		keep := func(d *model.Disk) bool { return in.State == "" || view.DiskStates[d.State] == in.State }
		return diskPage(c, st, st.Disks(on.ID, in.Last, in.Limit, keep)), err
	})
}

func diskPage(c *frame.Caller, st *store.View, p model.Page[*model.Disk]) client.Page[client.Disk] {
	return frame.Page(c, st, p, func(d *model.Disk) client.Disk { return view.Disk(c, st, d) })
}

// OnDisk is a write to a disk by its id.
type OnDisk struct {
	Disk client.DiskID `path:"disk"`
	frame.Keyed
}

func (s routes) deleteDisk(ctx context.Context, ref client.DiskID, of id.Tenant) (*struct{}, error) {
	disk, err := parseDisk(ref)
	if err != nil {
		return nil, err
	}
	_, err = s.Submit(ctx, &apply.Command{DeleteDisk: &apply.DeleteDisk{Disk: disk, Tenant: of}})
	return nil, err
}

// onDisk handles a route whose command needs only the disk's id.
func (s routes) onDisk(command func(id.Disk) *apply.Command) func(context.Context, *OnDisk) (*struct{}, error) {
	return func(ctx context.Context, in *OnDisk) (*struct{}, error) {
		disk, err := parseDisk(in.Disk)
		if err == nil {
			_, err = s.Submit(ctx, command(disk))
		}
		return nil, err
	}
}

func parseDisk(ref client.DiskID) (id.Disk, error) {
	disk, ok := id.ParseDisk(string(ref))
	if !ok {
		return 0, frame.Fail(client.CodeNotFound, "disk", "%.80q is not a disk's id: list the disks to see theirs", ref)
	}
	return disk, nil
}

func StoreProblems(st *store.View, fleet rollout.Overview) []string {
	return ProblemsByCause(st, fleet, "no new guest can start", func(h *model.Host) string {
		cause := h.StoreProblem()
		if cause != "" && h.Store.Lost {
			cause += " (mount it; if it is gone for good, run `palisade host update HOST --accept-store`)"
		}
		return cause
	})
}

// ProblemsByCause names the live hosts on which something fails, together where they have one cause.
func ProblemsByCause(st *store.View, fleet rollout.Overview, what string, causeOn func(*model.Host) string) (problems []string) {
	const causesShown = 5
	var causes []string
	hosts := map[string][]string{}
	for _, h := range fleet.Hosts {
		record, _ := st.Host(h.Host)
		if !record.Live {
			continue
		}
		cause := causeOn(&record)
		if cause == "" {
			continue
		}
		if hosts[cause] == nil {
			causes = append(causes, cause)
		}
		hosts[cause] = append(hosts[cause], record.Name)
	}
	var others []string
	for i, cause := range causes {
		if i < causesShown {
			problems = append(problems, fmt.Sprintf("%s on %s: %s", what, view.FirstFew(hosts[cause]), cause))
		} else {
			others = append(others, hosts[cause]...)
		}
	}
	if others != nil {
		problems = append(problems, fmt.Sprintf("%s on %s either, for other causes", what, view.FirstFew(others)))
	}
	return problems
}
