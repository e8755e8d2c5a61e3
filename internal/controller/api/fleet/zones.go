package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// zonesToOutlastOne is the fewest zones over which a majority can be spread so that it outlasts the loss of any.
const zonesToOutlastOne = 3

func (s routes) zoneRoutes() {
	frame.Route(s.Server, frame.Op("list-zones", "GET /v1/zones", frame.Members, "List the zones that a VM can ask for"),
		func(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Zone]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Zone], error) {
				return frame.Page(c, st, st.Zones(in.Last, in.Limit), func(z model.Zone) client.Zone { return client.Zone(z) }), nil
			})
		})
	frame.Route(s.Server, frame.Op("list-spread-groups", "GET "+frame.TenantPath+"/spread-groups", frame.Members, "List spread groups"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			frame.Paged
		}) (*frame.Reply[client.Page[client.SpreadGroup]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.SpreadGroup], error) {
				return frame.Page(c, st, st.SpreadGroups(c.Tenant, in.Last, in.Limit), func(g *model.SpreadGroup) client.SpreadGroup {
					return client.SpreadGroup{Name: g.Group, Over: client.SpreadOver(g.Over()), VMs: g.VMs}
				}), nil
			})
		})
}

func (s routes) updateController(ctx context.Context, in *struct {
	frame.Keyed
	Controller string `path:"controller" doc:"An id or a name."`
	Body       client.ControllerPatch
}) (*frame.Reply[client.Controller], error) {
	var target consensus.NodeID
	err := s.Read(ctx, func(st *store.View) error {
		target = findController(st, in.Controller)
		if target == 0 {
			return frame.Missing("controller", in.Controller)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	result, err := s.Submit(ctx, &apply.Command{UpdateController: &apply.UpdateController{Node: uint64(target), Zone: in.Body.Zone}})
	if err != nil {
		return nil, err
	}
	var all []client.Controller
	s.Backend.Peek(func(st *store.View) { all = view.Controllers(st, s.Backend.Consensus().Status()) })
	i := slices.IndexFunc(all, func(c client.Controller) bool { return c.ID == home.FormatID(target) })
	if i < 0 {
		return nil, frame.CallerOf(ctx).AlreadyApplied(result.Version)
	}
	return &frame.Reply[client.Controller]{Body: all[i]}, nil
}

// DescribeZones returns the zones by name, or nil if no machine has one.
func DescribeZones(st *store.View, fleet rollout.Overview, controllers []client.Controller) (list []client.ZoneStatus) {
	zones := map[string]*client.ZoneStatus{}
	zone := func(name string) *client.ZoneStatus {
		if zones[name] == nil {
			zones[name] = &client.ZoneStatus{Name: name}
		}
		return zones[name]
	}
	for _, status := range fleet.Hosts {
		h, exists := st.Host(status.Host)
		if !exists {
			continue
		}
		z := zone(h.Zone)
		z.Hosts, z.VMs = z.Hosts+1, z.VMs+h.VMs
		if status.State == rollout.HostLeased {
			z.Leased++
		}
		if status.Witness {
			z.Witnesses++
		}
	}
	for _, c := range controllers {
		if c.Voter {
			zone(c.Zone).Voters++
		}
	}
	if len(zones) == 1 && zones[""] != nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		list = append(list, *zones[name])
	}
	return list
}

// seatKind says how many seats of one kind a zone holds, and how many of them all must answer if changes are to go on.
type seatKind struct {
	in     func(client.ZoneStatus) int
	quorum func(all int) int
}

var (
	voters    = seatKind{func(z client.ZoneStatus) int { return z.Voters }, rollout.Majority}
	witnesses = seatKind{func(z client.ZoneStatus) int { return z.Witnesses }, rollout.Blocking}
)

// vitalZone returns a zone whose loss would leave some seats no quorum, although there are zones enough to avoid that.
func vitalZone(zones []client.ZoneStatus, seats seatKind) (vital client.ZoneStatus, of int, found bool) {
	named := 0
	for _, z := range zones {
		of += seats.in(z)
		if seats.in(z) > seats.in(vital) {
			vital = z
		}
		if z.Name != "" {
			named++
		}
	}
	return vital, of, named >= zonesToOutlastOne && of > 0 && of-seats.in(vital) < seats.quorum(of)
}

func ZoneProblems(zones []client.ZoneStatus) (problems []string) {
	switch z, of, found := vitalZone(zones, voters); {
	case found && z.Name == "":
		problems = append(problems, fmt.Sprintf("%d of the %d voters have no zone, so the loss of one zone may stop every change: give each its own with `palisade controller update`", z.Voters, of))
	case found:
		problems = append(problems, fmt.Sprintf("zone %s holds %d of the %d voters, so its loss would stop every change: spread the voters over the zones", z.Name, z.Voters, of))
	}
	switch z, of, found := vitalZone(zones, witnesses); {
	case found && z.Name == "":
		problems = append(problems, fmt.Sprintf("%d of the %d witnesses have no zone, so the loss of one zone may hold up every revocation: give each host its own with `palisade host update`", z.Witnesses, of))
	case found:
		problems = append(problems, fmt.Sprintf("zone %s holds %d of the %d witnesses, so its loss would hold up every revocation: seats move by themselves once the other zones have hosts with leases", z.Name, z.Witnesses, of))
	}
	return problems
}

func ZoneGauges(zones []client.ZoneStatus, gauge view.GaugeFunc) {
	for _, z := range zones {
		labels := prometheus.Labels{"zone": z.Name}
		gauge("zone_hosts", "Hosts in each zone.", float64(z.Hosts), labels)
		gauge("zone_hosts_leased", "Hosts that hold a lease, in each zone.", float64(z.Leased), labels)
		gauge("zone_vms", "VMs in each zone.", float64(z.VMs), labels)
		gauge("zone_voters", "Voting controllers in each zone.", float64(z.Voters), labels)
		gauge("zone_witnesses", "Witnesses in each zone.", float64(z.Witnesses), labels)
	}
	for name, seats := range map[string]seatKind{"voters": voters, "witnesses": witnesses} {
		labels, value := prometheus.Labels{"zone": "", "seats": name}, 0.0
		if z, _, found := vitalZone(zones, seats); found {
			labels["zone"], value = z.Name, 1
		}
		gauge("zone_vital", "Whether there are three zones or more, and the loss of one would leave too few of these seats.", value, labels)
	}
}
