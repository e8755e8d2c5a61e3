package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// laggingFrom is a lag that healthy hosts stay under, even during an edit of a large group.
const laggingFrom = 250 * time.Millisecond

func (s routes) rackRoutes() {
	frame.Route(s.Server, frame.Op("get-racks", "GET /v1/racks", frame.Operators, "Name every host, by its rack and its condition"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Racks], error) {
			found, err := frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (*store.View, error) { return st, nil })
			if err != nil {
				return nil, err
			}
			fleet, err := s.currentFleet(ctx, timing.Renew)
			if err != nil {
				return nil, err
			}
			out := &frame.Reply[client.Racks]{}
			return out, frame.CallerOf(ctx).InTurn(ctx, s.Reads, func() error {
				out.Body.Racks = describeRacks(found.Body, fleet)
				return nil
			})
		})
}

func describeRacks(st *store.View, fleet rollout.Overview) []client.Rack {
	racks, places := []client.Rack{}, map[[2]string]int{}
	for cursor, more := "", true; more; more = cursor != "" {
		hosts := st.Hosts(cursor, client.MaxPage)
		for _, h := range hosts.Items {
			place := [2]string{h.Zone, h.Rack}
			if _, known := places[place]; !known {
				places[place], racks = len(racks), append(racks, client.Rack{Zone: h.Zone, Name: h.Rack})
			}
			addToRack(&racks[places[place]], h.Name, conditionOf(st, h, statusOfHost(fleet, h.ID)))
		}
		cursor = hosts.Next
	}
	return racks
}

func addToRack(rack *client.Rack, host string, condition client.HostCondition) {
	i := slices.IndexFunc(rack.Sets, func(set client.HostSet) bool { return set.HostCondition == condition })
	if i < 0 {
		i, rack.Sets = len(rack.Sets), append(rack.Sets, client.HostSet{HostCondition: condition})
	}
	rack.Sets[i].Hosts = append(rack.Sets[i].Hosts, host)
}

func conditionOf(st *store.View, h model.Host, status rollout.HostStatus) client.HostCondition {
	return client.HostCondition{
		Lease: Leases[status.State], Lagging: status.Lag >= laggingFrom, Slow: view.Slowness(st, h) != nil,
		Witness: status.Witness, Cordoned: h.Cordoned, Revoked: h.Revoked, Cloned: status.Cloned, Awaited: status.Awaited,
	}
}
