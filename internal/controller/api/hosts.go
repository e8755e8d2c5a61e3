package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// InHost is the input of the routes about one host.
type InHost struct {
	Host client.HostID `path:"host" doc:"An id or a name."`
}

type hostWrite struct {
	InHost
	Keyed
}

var leases = map[rollout.HostState]client.Lease{
	rollout.HostLeased:  client.LeaseHeld,
	rollout.HostQuiet:   client.LeaseQuiet,
	rollout.HostFenced:  client.LeaseFenced,
	rollout.HostDown:    client.LeaseNone,
	rollout.HostUnknown: client.LeaseUnknown,
	rollout.HostOff:     client.LeaseOff,
}

func (s *Server) hostRoutes() {
	const one = "/v1/hosts/{host}"
	route(s, op("list-hosts", "GET /v1/hosts", operators, "List hosts, with their leases and lag"), s.listHosts)
	route(s, op("get-host", "GET "+one, operators, "Read a host"),
		func(ctx context.Context, in *InHost) (*reply[client.Host], error) { return s.getHost(ctx, in.Host) })
	route(s, op("list-host-vms", "GET "+one+"/vms", operators, "List a host's VMs"),
		func(ctx context.Context, in *struct {
			InHost
			Paged
			Ordered
		}) (*reply[client.Page[client.VM]], error) {
			return viewVMs(ctx, s, func(st *state.State, c *caller) (client.Page[client.VM], error) {
				h, err := findHost(st, in.Host)
				return c.vmPage(st, in.lists(st).HostVMs(h.ID, in.last, in.Limit)), err
			})
		})

	action := func(name, summary string, command func(context.Context, id.Host) (*state.Command, error)) {
		route(s, op(name+"-host", "POST "+one+"/"+name, operators, summary), func(ctx context.Context, in *hostWrite) (*reply[client.Host], error) {
			h, err := s.resolveHost(ctx, in.Host)
			if err != nil {
				return nil, err
			}
			cmd, err := command(ctx, h)
			if err != nil {
				return nil, err
			}
			result, err := s.submit(ctx, cmd)
			if err != nil {
				return nil, err
			}
			return s.hostAfterWrite(ctx, h, result.Version)
		})
	}
	action("cordon", "Keep new VMs off a host", func(_ context.Context, h id.Host) (*state.Command, error) {
		return &state.Command{CordonHost: &state.CordonHost{Host: h, Cordoned: true}}, nil
	})
	action("uncordon", "Let a host take new VMs again", func(_ context.Context, h id.Host) (*state.Command, error) {
		return &state.Command{CordonHost: &state.CordonHost{Host: h}}, nil
	})
	route(s, op("revoke-host", "POST "+one+"/revoke", operators, "Stop accepting a host's certificate, and wait until it passes no traffic"), s.revokeHost)
	action("declare-off", "Vouch that a host is powered off, so that nothing waits for it", s.declareOff)

	route(s, op("drain-host", "POST "+one+"/drain", operators, "Cordon a host and move its VMs elsewhere, with their disks"), s.drainHost)
	route(s, op("remove-host", "DELETE "+one, operators, "Forget a host that has no VMs"),
		func(ctx context.Context, in *hostWrite) (*struct{}, error) {
			h, err := s.resolveHost(ctx, in.Host)
			if err == nil {
				_, err = s.submit(ctx, &state.Command{RemoveHost: &state.HostCommand{Host: h}})
			}
			return nil, err
		})
}

func (s *Server) hostAfterWrite(ctx context.Context, h id.Host, version id.Version) (*reply[client.Host], error) {
	var record state.Host
	var exists bool
	s.backend.Peek(func(st *state.State) { record, exists = st.Host(h) })
	if !exists {
		return nil, callerOf(ctx).alreadyApplied(version)
	}
	return &reply[client.Host]{Body: s.describeHost(record, s.backend.Fleet())}, nil
}

// declareOff refuses a host that is plainly alive: barriers would stop waiting for a filter that still passes traffic.
func (s *Server) declareOff(ctx context.Context, h id.Host) (*state.Command, error) {
	if err := s.read(ctx, func(*state.State) error { return nil }); err != nil { // the host may have joined since this replica's version
		return nil, err
	}
	callerOf(ctx).endTurn()
	tooSoon := s.awaitFleet(ctx, timing.Off) != nil
	status := statusOfHost(s.backend.Fleet(), h)
	if status.State == rollout.HostLeased || status.State != rollout.HostOff && 0 < status.HeardAgo && status.HeardAgo < timing.Off {
		return nil, fail(client.CodeConflict, "host", "the host was heard from just now, so it is not off: power it off, wait %v, and try again", timing.Off)
	}
	if tooSoon {
		return nil, fail(client.CodeUnavailable, "", "this controller has not listened under one leader for long enough to know that the host is silent: try again in %v", timing.Off)
	}
	if !s.hearsEveryHost(ctx) {
		return nil, fail(client.CodeUnavailable, "", "this controller cannot reach another, which may be hearing the host: ask the leader, which `palisade status` names")
	}
	return &state.Command{DeclareHostOff: &state.HostCommand{Host: h}}, nil
}

// hearsEveryHost holds for the leader, since no replica serves hosts without it. Others learn of a host from the replica that serves it,
// or else from the leader.
func (s *Server) hearsEveryHost(ctx context.Context) bool {
	log := s.backend.Consensus()
	if now := log.Status(); now.Leader == now.ID {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Renew)
	defer cancel()
	return !slices.ContainsFunc(log.RollCall(ctx), func(p consensus.Peer) bool { return !p.Reachable })
}

func (s *Server) drainHost(ctx context.Context, in *struct {
	InHost
	Keyed
	Waiting
	Body *client.DrainRequest
}) (*reply[client.Change], error) {
	h, err := s.resolveHost(ctx, in.Host)
	if err != nil {
		return nil, err
	}
	how := cmp.Or(in.Body, new(client.DrainRequest))
	drain := &state.DrainHost{Host: h, LoseDisks: how.DiscardDisks, Force: how.Force, Live: !how.Cold && !how.Force, Maintenance: how.Maintenance}
	return s.commit(ctx, in.Waiting, &state.Command{DrainHost: drain}, func(r *state.Result) (goal, []client.EditResult) {
		moved := make([]client.EditResult, len(r.VMs))
		for i, v := range r.VMs {
			moved[i].VM = client.VMID(v.String())
		}
		return goal{tenant: id.Fleet, affected: r.Affected}, moved
	})
}

func (s *Server) listHosts(ctx context.Context, in *Paged) (*reply[client.Page[client.Host]], error) {
	found, err := view(ctx, s, func(st *state.State, c *caller) (client.Page[state.Host], error) {
		return page(c, st, st.Hosts(in.last, in.Limit), func(h state.Host) state.Host { return h }), nil
	})
	if err != nil {
		return nil, err
	}
	hosts := found.Body
	fleet, err := s.currentFleet(ctx, timing.Renew)
	if err != nil {
		return nil, err
	}
	out := client.Page[client.Host]{Items: make([]client.Host, len(hosts.Items)), Next: hosts.Next, Version: hosts.Version}
	for i, h := range hosts.Items {
		out.Items[i] = s.describeHost(h, fleet)
	}
	return &reply[client.Page[client.Host]]{Body: out}, nil
}

func (s *Server) getHost(ctx context.Context, ref client.HostID) (*reply[client.Host], error) {
	found, err := view(ctx, s, func(st *state.State, _ *caller) (state.Host, error) { return findHost(st, ref) })
	if err != nil {
		return nil, err
	}
	fleet, err := s.currentFleet(ctx, timing.Renew)
	return &reply[client.Host]{Body: s.describeHost(found.Body, fleet)}, err
}

// currentFleet must follow a linearizable read. It knows of every host that was heard within so long.
func (s *Server) currentFleet(ctx context.Context, within time.Duration) (rollout.Overview, error) {
	callerOf(ctx).endTurn()
	if err := s.awaitFleet(ctx, within); err != nil {
		return rollout.Overview{}, err
	}
	return s.backend.Fleet(), nil
}

func (s *Server) awaitFleet(ctx context.Context, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if s.backend.AwaitFleet(ctx, within) != nil {
		return noQuorum()
	}
	return nil
}

func findHost(st *state.State, ref client.HostID) (state.Host, error) {
	h, found := st.HostNamed(string(ref))
	if byID, ok := id.ParseHost(string(ref)); ok {
		h, found = st.Host(byID)
	}
	if !found {
		return h, missing("host", string(ref))
	}
	return h, nil
}

// resolveHost looks a name up. An id is left for the state machine to check.
func (s *Server) resolveHost(ctx context.Context, ref client.HostID) (id.Host, error) {
	if h, ok := id.ParseHost(string(ref)); ok {
		return h, nil
	}
	found, err := view(ctx, s, func(st *state.State, _ *caller) (state.Host, error) { return findHost(st, ref) })
	return found.Body.ID, err
}

// hostForPlacement refuses a tenant before the look-up, which would tell it which hosts exist.
func (s *Server) hostForPlacement(ctx context.Context, ref client.HostID) (id.Host, error) {
	switch {
	case ref == "":
		return 0, nil
	case !callerOf(ctx).isOperator():
		return 0, fail(client.CodeForbidden, "host", "only an operator can choose a VM's host: leave it out")
	}
	// A change may name a thousand hosts, so only the first is worth a linearizable read.
	if !callerOf(ctx).fresh {
		return s.resolveHost(ctx, ref)
	}
	var h state.Host
	var err error
	s.backend.Peek(func(st *state.State) { h, err = findHost(st, ref) })
	return h.ID, err
}

func hostName(st *state.State, h id.Host) string {
	record, _ := st.Host(h)
	return cmp.Or(record.Name, h.String())
}

func statusOfHost(fleet rollout.Overview, h id.Host) rollout.HostStatus {
	i, found := slices.BinarySearchFunc(fleet.Hosts, h, func(s rollout.HostStatus, h id.Host) int { return cmp.Compare(s.Host, h) })
	if !found {
		return rollout.HostStatus{Host: h, State: rollout.HostDown}
	}
	return fleet.Hosts[i]
}

func (s *Server) describeHost(h state.Host, fleet rollout.Overview) client.Host {
	status := statusOfHost(fleet, h.ID)
	out := client.Host{
		ID: client.HostID(h.ID.String()), Name: h.Name, Zone: h.Zone, Rack: h.Rack,
		CPUs: h.Capacity.CPUs, MemoryMiB: h.Capacity.MemoryMiB, UsedCPUs: h.Used.CPUs, UsedMemoryMiB: h.Used.MemoryMiB, VMs: h.VMs,
		Kind: h.Kind.String(), DiskMiB: h.OfferedMiB(), UsedDiskMiB: h.ReservedMiB, StoreMiB: h.Store.HoldsMiB, Overcommit: h.Store.Overcommit, StoreProblem: h.StoreProblem(),
		Cordoned: h.Cordoned, Maintenance: h.Maintenance, Revoked: h.Revoked, Suspended: h.Suspended,
		Lease: leases[status.State], Acked: client.Version(status.Acked), Release: h.Release,
		Witness: status.Witness, Cloned: status.Cloned, Awaited: status.Awaited, Faults: h.Faults,
	}
	s.backend.Peek(func(st *state.State) {
		out.Slow = describeSlowness(st, h)
		if joined := st.Ledger().Host(h.ID); joined != nil && joined.NAT != 0 {
			out.NATAddress = joined.NAT.String()
		}
	})
	if h.CertificateEnds != 0 {
		out.CertificateExpires = new(h.CertificateEnds.Time())
	}
	// Nothing waits for a host that has no lease, so no lag is measured. That does not make it current.
	if status.State == rollout.HostLeased || status.Lag > 0 {
		out.LagMS = new(status.Lag.Milliseconds())
	}
	if status.HeardAgo > 0 {
		out.HeardAgoMS = new(status.HeardAgo.Milliseconds())
	}
	return out
}
