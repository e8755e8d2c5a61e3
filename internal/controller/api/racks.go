package api

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// laggingFrom is a lag that healthy hosts stay under, even during an edit of a large group.
const laggingFrom = 250 * time.Millisecond

func (s *Server) rackRoutes() {
	route(s, op("get-racks", "GET /v1/racks", operators, "Name every host, by its rack and its condition"),
		func(ctx context.Context, _ *struct{}) (*reply[client.Racks], error) {
			found, err := view(ctx, s, func(st *state.State, _ *caller) (*state.State, error) { return st, nil })
			if err != nil {
				return nil, err
			}
			fleet, err := s.currentFleet(ctx, timing.Renew)
			if err != nil {
				return nil, err
			}
			out := &reply[client.Racks]{}
			return out, callerOf(ctx).inTurn(ctx, s.reads, func() error {
				out.Body.Racks = describeRacks(found.Body, fleet)
				return nil
			})
		})
}

func describeRacks(st *state.State, fleet rollout.Overview) []client.Rack {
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

func conditionOf(st *state.State, h state.Host, status rollout.HostStatus) client.HostCondition {
	return client.HostCondition{
		Lease: leases[status.State], Lagging: status.Lag >= laggingFrom, Slow: describeSlowness(st, h) != nil,
		Witness: status.Witness, Cordoned: h.Cordoned, Revoked: h.Revoked, Cloned: status.Cloned, Awaited: status.Awaited,
	}
}
