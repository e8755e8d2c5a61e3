package api

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var diskStates = map[vm.DiskState]client.DiskState{
	vm.DiskNew: client.DiskNew, vm.DiskClaimed: client.DiskNew, vm.DiskReady: client.DiskReady,
	vm.DiskStaged: client.DiskStaged, vm.DiskKept: client.DiskKept, vm.DiskDeleting: client.DiskDeleting,
}

func (s *Server) diskRoutes() {
	route(s, op("list-disks", "GET "+tenantPath+"/disks", members, "List the disks of a tenant's VMs, and its kept disks"), s.listDisks)
	route(s, op("reset-disk", "POST "+tenantPath+"/vms/{vm}/reset-disk", members, "Delete the disk of a stopped or failed VM, and give it a blank one"),
		func(ctx context.Context, in *struct {
			Editing
			InVM
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{ResetDisk: in.VM})
		})
	route(s, op("delete-replaced-disk", "DELETE "+tenantPath+"/disks/{disk}", members, "Have a disk deleted that an import has replaced"),
		func(ctx context.Context, in *struct {
			InTenant
			OnDisk
		}) (*struct{}, error) {
			return s.deleteDisk(ctx, in.Disk, callerOf(ctx).tenant)
		})
	route(s, op("list-all-disks", "GET /v1/disks", operators, "List all disks, with those that no VM has"), s.listAllDisks)
	route(s, op("delete-disk", "DELETE /v1/disks/{disk}", operators, "Have a kept disk deleted"),
		func(ctx context.Context, in *OnDisk) (*struct{}, error) { return s.deleteDisk(ctx, in.Disk, 0) })
	route(s, op("cut-power-on-disk", "POST /v1/disks/{disk}/cut-power", operators, "Have the power cut of a guest that still runs on a kept disk"),
		s.onDisk(func(disk id.Disk) *state.Command { return &state.Command{CutPowerOnDisk: disk} }))
	route(s, op("accept-disk", "POST /v1/disks/{disk}/accept", operators, "Let a VM go on with an old copy of its disk, without its later writes"),
		s.onDisk(func(disk id.Disk) *state.Command { return &state.Command{AcceptDisk: disk} }))
	route(s, op("update-host", "PATCH /v1/hosts/{host}", operators, "Change what a host offers, or accept its store"), s.updateHost)
}

// listDisks pages by VM, so a page may hold fewer disks than its limit, or more. Those of deleted VMs end the last page.
func (s *Server) listDisks(ctx context.Context, in *struct {
	InTenant
	Paged
}) (*reply[client.Page[client.Disk]], error) {
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Disk], error) {
		vms := st.VMs(c.tenant, in.last, in.Limit, nil)
		found := state.Page[*state.Disk]{Next: vms.Next}
		for _, v := range vms.Items {
			for _, disk := range [...]id.Disk{v.Disk, v.NextDisk} {
				if d := st.Disk(disk); d != nil {
					found.Items = append(found.Items, d)
				}
			}
			found.Items = append(found.Items, st.KeptOf(v.Tenant, v.ID)...)
		}
		if vms.Next == "" {
			found.Items = append(found.Items, st.KeptWithoutVM(c.tenant)...)
		}
		return c.diskPage(st, found), c.continues(st, &in.Paged)
	})
}

func (s *Server) listAllDisks(ctx context.Context, in *struct {
	Paged
	Host  client.HostID    `query:"host" doc:"Only those on this host, by id or name."`
	State client.DiskState `query:"state" enum:"new,ready,staged,kept,deleting"`
}) (*reply[client.Page[client.Disk]], error) {
	return view(ctx, s, func(st *state.State, c *caller) (_ client.Page[client.Disk], err error) {
		var on state.Host
		if in.Host != "" {
			on, err = findHost(st, in.Host)
		}
		keep := func(d *state.Disk) bool { return in.State == "" || diskStates[d.State] == in.State }
		return c.diskPage(st, st.Disks(on.ID, in.last, in.Limit, keep)), err
	})
}

func (c *caller) diskPage(st *state.State, p state.Page[*state.Disk]) client.Page[client.Disk] {
	return page(c, st, p, func(d *state.Disk) client.Disk { return c.describeDisk(st, d) })
}

func (c *caller) describeDisk(st *state.State, d *state.Disk) client.Disk {
	out := client.Disk{
		ID: client.DiskID(d.ID.String()), State: diskStates[d.State], Problem: d.Problem(), VM: client.VMID(d.VM.String()), VMName: d.VMName,
		Stray: d.Stray, Replaced: d.Replaced, KeptBecause: st.WhyKept(d), SizeMiB: d.SizeMiB, Generation: uint64(d.Generation), Created: st.Calendar().Date(d.Created).Time(),
	}
	if d.Tenant != 0 {
		out.Tenant = client.TenantID(d.Tenant.String())
	}
	// The id in a stray's folder may since have been issued to another tenant, so no name is put to it.
	if t, exists := st.Tenant(d.Tenant); exists && !d.Stray {
		out.TenantName = t.Name
	}
	if c.isOperator() {
		out.Host, out.HostName = client.HostID(d.Host.String()), hostName(st, d.Host)
	}
	return out
}

// disksLeft are those that outlast their tenant's deletion.
func (s *Server) disksLeft(ctx context.Context, of id.Tenant) (left []client.Disk) {
	s.backend.Peek(func(st *state.State) {
		for _, d := range st.Outlasting(of) {
			left = append(left, callerOf(ctx).describeDisk(st, d))
		}
	})
	return left
}

// OnDisk is a write to a disk by its id.
type OnDisk struct {
	Disk client.DiskID `path:"disk"`
	Keyed
}

func (s *Server) deleteDisk(ctx context.Context, ref client.DiskID, of id.Tenant) (*struct{}, error) {
	disk, err := parseDisk(ref)
	if err != nil {
		return nil, err
	}
	_, err = s.submit(ctx, &state.Command{DeleteDisk: &state.DeleteDisk{Disk: disk, Tenant: of}})
	return nil, err
}

// onDisk handles a route whose command needs only the disk's id.
func (s *Server) onDisk(command func(id.Disk) *state.Command) func(context.Context, *OnDisk) (*struct{}, error) {
	return func(ctx context.Context, in *OnDisk) (*struct{}, error) {
		disk, err := parseDisk(in.Disk)
		if err == nil {
			_, err = s.submit(ctx, command(disk))
		}
		return nil, err
	}
}

func parseDisk(ref client.DiskID) (id.Disk, error) {
	disk, ok := id.ParseDisk(string(ref))
	if !ok {
		return 0, fail(client.CodeNotFound, "disk", "%.80q is not a disk's id: list the disks to see theirs", ref)
	}
	return disk, nil
}

func (s *Server) updateHost(ctx context.Context, in *struct {
	InHost
	Keyed
	Body client.HostPatch
}) (*reply[client.Host], error) {
	h, err := s.resolveHost(ctx, in.Host)
	if err != nil {
		return nil, err
	}
	patch := in.Body
	result, err := s.submit(ctx, &state.Command{UpdateHost: &state.UpdateHost{
		Host: h, Capacity: state.Size{CPUs: patch.CPUs, MemoryMiB: patch.MemoryMiB},
		DiskMiB: patch.DiskMiB, Overcommit: patch.Overcommit, AcceptStore: patch.AcceptStore, Zone: patch.Zone,
	}})
	if err != nil {
		return nil, err
	}
	return s.hostAfterWrite(ctx, h, result.Version)
}

func storeProblems(st *state.State, fleet rollout.Overview) []string {
	return problemsByCause(st, fleet, "no new guest can start", func(h *state.Host) string {
		cause := h.StoreProblem()
		if cause != "" && h.Store.Lost {
			cause += " (mount it; if it is gone for good, run `palisade host update HOST --accept-store`)"
		}
		return cause
	})
}

// problemsByCause names the live hosts on which something fails, together where they have one cause.
func problemsByCause(st *state.State, fleet rollout.Overview, what string, causeOn func(*state.Host) string) (problems []string) {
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
			problems = append(problems, fmt.Sprintf("%s on %s: %s", what, firstFew(hosts[cause]), cause))
		} else {
			others = append(others, hosts[cause]...)
		}
	}
	if others != nil {
		problems = append(problems, fmt.Sprintf("%s on %s either, for other causes", what, firstFew(others)))
	}
	return problems
}
