package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (s *Server) limitRoutes() {
	route(s, op("limit-vm", "PATCH "+tenantPath+"/vms/{vm}/limits", operators, "Change a VM's limits of bandwidth and disk, with no restart"),
		func(ctx context.Context, in *struct {
			Editing
			InVM
			Body client.LimitsPatch
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{LimitVM: &client.LimitVM{VM: in.VM, LimitsPatch: in.Body}})
		})
	route(s, op("get-default-limits", "GET /v1/default-limits", operators, "Read the limits of VMs that have none of their own"),
		func(ctx context.Context, _ *struct{}) (*reply[client.Limits], error) {
			return view(ctx, s, func(st *state.State, _ *caller) (client.Limits, error) { return presentLimits(st.DefaultLimits()), nil })
		})
	route(s, op("set-default-limits", "PATCH /v1/default-limits", operators, "Change those limits, also for the VMs that run"), s.setDefaultLimits)
}

func (s *Server) setDefaultLimits(ctx context.Context, in *struct {
	Keyed
	Body client.LimitsPatch
}) (*reply[client.Limits], error) {
	if _, err := s.submit(ctx, &state.Command{DefaultLimits: new(compileLimits(in.Body))}); err != nil {
		return nil, err
	}
	out := new(reply[client.Limits])
	s.backend.Peek(func(st *state.State) { out.Body = presentLimits(st.DefaultLimits()) })
	return out, nil
}

func compileLimits(p client.LimitsPatch) state.LimitsPatch {
	return state.LimitsPatch{Bandwidth: p.BandwidthMbit, DiskIOPS: p.DiskIOPS, DiskMiB: p.DiskMiBPerSecond}
}

func presentLimits(l vm.Limits) client.Limits {
	return client.Limits{BandwidthMbit: int(l.Bandwidth), PacketsPerSecond: l.Bandwidth.Packets(), DiskIOPS: int(l.DiskIOPS), DiskMiBPerSecond: int(l.DiskMiB)}
}

// noteLimits gives each side that names one of the tenant's VMs its bandwidth.
func (q *question) noteLimits(out *client.Explanation) {
	for _, side := range []*client.Side{&out.Egress, &out.Ingress} {
		if v := q.st.VM(q.tenant, vmRef(side.VM)); side.VM != "" && v != nil {
			side.BandwidthMbit = int(q.st.LimitsOf(v).Bandwidth)
		}
	}
}
