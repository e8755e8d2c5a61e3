package fleet

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func (s routes) updateHost(ctx context.Context, in *struct {
	InHost
	frame.Keyed
	Body client.HostPatch
}) (*frame.Reply[client.Host], error) {
	h, err := edits.ResolveHost(ctx, s.Server, in.Host)
	if err != nil {
		return nil, err
	}
	patch := in.Body
	result, err := s.Submit(ctx, &apply.Command{UpdateHost: &apply.UpdateHost{
		Host: h, Capacity: model.Size{CPUs: patch.CPUs, MemoryMiB: patch.MemoryMiB},
		DiskMiB: patch.DiskMiB, Overcommit: patch.Overcommit, AcceptStore: patch.AcceptStore, Zone: patch.Zone,
	}})
	if err != nil {
		return nil, err
	}
	return s.hostAfterWrite(ctx, h, result.Version)
}

// InHost is the input of the routes about one host.
type InHost struct {
	Host client.HostID `path:"host" doc:"An id or a name."`
}

type hostWrite struct {
	InHost
	frame.Keyed
}

var Leases = map[rollout.HostState]client.Lease{
	rollout.HostLeased:  client.LeaseHeld,
	rollout.HostQuiet:   client.LeaseQuiet,
	rollout.HostFenced:  client.LeaseFenced,
	rollout.HostDown:    client.LeaseNone,
	rollout.HostUnknown: client.LeaseUnknown,
	rollout.HostOff:     client.LeaseOff,
}

func (s routes) hostRoutes() {
	frame.Route(s.Server, frame.Op("update-host", "PATCH /v1/hosts/{host}", frame.Operators, "Change what a host offers, or accept its store"), s.updateHost)
	const one = "/v1/hosts/{host}"
	frame.Route(s.Server, frame.Op("list-hosts", "GET /v1/hosts", frame.Operators, "List hosts, with their leases and lag"), s.listHosts)
	frame.Route(s.Server, frame.Op("get-host", "GET "+one, frame.Operators, "Read a host"),
		func(ctx context.Context, in *InHost) (*frame.Reply[client.Host], error) {
			return s.getHost(ctx, in.Host)
		})
	frame.Route(s.Server, frame.Op("list-host-vms", "GET "+one+"/vms", frame.Operators, "List a host's VMs"),
		func(ctx context.Context, in *struct {
			InHost
			frame.Paged
			frame.Ordered
		}) (*frame.Reply[client.Page[client.VM]], error) {
			return frame.ShowVMs(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.VM], error) {
				h, err := view.FindHost(st, in.Host)
				return view.VMPage(c, st, in.Lists(st).HostVMs(h.ID, in.Last, in.Limit)), err
			})
		})

	action := func(name, summary string, command func(context.Context, id.Host) (*apply.Command, error)) {
		frame.Route(s.Server, frame.Op(name+"-host", "POST "+one+"/"+name, frame.Operators, summary), func(ctx context.Context, in *hostWrite) (*frame.Reply[client.Host], error) {
			h, err := edits.ResolveHost(ctx, s.Server, in.Host)
			if err != nil {
				return nil, err
			}
			cmd, err := command(ctx, h)
			if err != nil {
				return nil, err
			}
			result, err := s.Submit(ctx, cmd)
			if err != nil {
				return nil, err
			}
			return s.hostAfterWrite(ctx, h, result.Version)
		})
	}
	action("cordon", "Keep new VMs off a host", func(_ context.Context, h id.Host) (*apply.Command, error) {
		return &apply.Command{CordonHost: &apply.CordonHost{Host: h, Cordoned: true}}, nil
	})
	action("uncordon", "Let a host take new VMs again", func(_ context.Context, h id.Host) (*apply.Command, error) {
		return &apply.Command{CordonHost: &apply.CordonHost{Host: h}}, nil
	})
	frame.Route(s.Server, frame.Op("revoke-host", "POST "+one+"/revoke", frame.Operators, "Stop accepting a host's certificate, and wait until it passes no traffic"), s.revokeHost)
	action("declare-off", "Vouch that a host is powered off, so that nothing waits for it", s.declareOff)

	frame.Route(s.Server, frame.Op("drain-host", "POST "+one+"/drain", frame.Operators, "Cordon a host and move its VMs elsewhere, with their disks"), s.drainHost)
	frame.Route(s.Server, frame.Op("remove-host", "DELETE "+one, frame.Operators, "Forget a host that has no VMs"),
		func(ctx context.Context, in *hostWrite) (*struct{}, error) {
			h, err := edits.ResolveHost(ctx, s.Server, in.Host)
			if err == nil {
				_, err = s.Submit(ctx, &apply.Command{RemoveHost: &apply.HostCommand{Host: h}})
			}
			return nil, err
		})
}

func (s routes) hostAfterWrite(ctx context.Context, h id.Host, version id.Version) (*frame.Reply[client.Host], error) {
	var record model.Host
	var exists bool
	s.Backend.Peek(func(st *store.View) { record, exists = st.Host(h) })
	if !exists {
		return nil, frame.CallerOf(ctx).AlreadyApplied(version)
	}
	return &frame.Reply[client.Host]{Body: s.describeHost(record, s.Backend.Fleet())}, nil
}

// declareOff refuses a host that is plainly alive: barriers would stop waiting for a filter that still passes traffic.
func (s routes) declareOff(ctx context.Context, h id.Host) (*apply.Command, error) {
	if err := s.Read(ctx, func(*store.View) error { return nil }); err != nil { // the host may have joined since this replica's version
		return nil, err
	}
	frame.CallerOf(ctx).EndTurn()
	tooSoon := AwaitFleet(ctx, s.Server, timing.Off) != nil
	status := statusOfHost(s.Backend.Fleet(), h)
	if status.State == rollout.HostLeased || status.State != rollout.HostOff && 0 < status.HeardAgo && status.HeardAgo < timing.Off {
		return nil, frame.Fail(client.CodeConflict, "host", "the host was heard from just now, so it is not off: power it off, wait %v, and try again", timing.Off)
	}
	if tooSoon {
		return nil, frame.Fail(client.CodeUnavailable, "", "this controller has not listened under one leader for long enough to know that the host is silent: try again in %v", timing.Off)
	}
	if !s.hearsEveryHost(ctx) {
		return nil, frame.Fail(client.CodeUnavailable, "", "this controller cannot reach another, which may be hearing the host: ask the leader, which `palisade status` names")
	}
	return &apply.Command{DeclareHostOff: &apply.HostCommand{Host: h}}, nil
}

// hearsEveryHost holds for the leader, since no replica serves hosts without it. Others learn of a host from the replica that serves it,
// or else from the leader.
func (s routes) hearsEveryHost(ctx context.Context) bool {
	log := s.Backend.Consensus()
	if now := log.Status(); now.Leader == now.ID {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Renew)
	defer cancel()
	return !slices.ContainsFunc(log.RollCall(ctx), func(p consensus.Peer) bool { return !p.Reachable })
}

func (s routes) drainHost(ctx context.Context, in *struct {
	InHost
	frame.Keyed
	frame.Waiting
	Body *client.DrainRequest
}) (*frame.Reply[client.Change], error) {
	h, err := edits.ResolveHost(ctx, s.Server, in.Host)
	if err != nil {
		return nil, err
	}
	how := cmp.Or(in.Body, new(client.DrainRequest))
	drain := &apply.DrainHost{Host: h, LoseDisks: how.DiscardDisks, Force: how.Force, Live: !how.Cold && !how.Force, Maintenance: how.Maintenance, FromSnapshots: how.FromSnapshots}
	return s.Commit(ctx, in.Waiting, &apply.Command{DrainHost: drain}, func(r *model.Result) (frame.Goal, []client.EditResult) {
		moved := make([]client.EditResult, len(r.VMs))
		for i, v := range r.VMs {
			moved[i].VM = client.VMID(v.String())
		}
		if how.FromSnapshots {
			s.Backend.Peek(func(st *store.View) {
				for i := range moved {
					view.AddRecovery(&moved[i], st)
				}
				moved = slices.Concat(moved, view.Unrecovered(st, h))
			})
		}
		return frame.Goal{Tenant: id.Fleet, Affected: r.Affected}, moved
	})
}

func (s routes) listHosts(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Host]], error) {
	found, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[model.Host], error) {
		return frame.Page(c, st, st.Hosts(in.Last, in.Limit), func(h model.Host) model.Host { return h }), nil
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
	return &frame.Reply[client.Page[client.Host]]{Body: out}, nil
}

func (s routes) getHost(ctx context.Context, ref client.HostID) (*frame.Reply[client.Host], error) {
	found, err := frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (model.Host, error) { return view.FindHost(st, ref) })
	if err != nil {
		return nil, err
	}
	fleet, err := s.currentFleet(ctx, timing.Renew)
	return &frame.Reply[client.Host]{Body: s.describeHost(found.Body, fleet)}, err
}

// currentFleet must follow a linearizable read. It knows of every host that was heard within so long.
func (s routes) currentFleet(ctx context.Context, within time.Duration) (rollout.Overview, error) {
	frame.CallerOf(ctx).EndTurn()
	if err := AwaitFleet(ctx, s.Server, within); err != nil {
		return rollout.Overview{}, err
	}
	return s.Backend.Fleet(), nil
}

func AwaitFleet(ctx context.Context, s *frame.Server, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, frame.QuorumTimeout)
	defer cancel()
	if s.Backend.AwaitFleet(ctx, within) != nil {
		return frame.NoQuorum()
	}
	return nil
}

func statusOfHost(fleet rollout.Overview, h id.Host) rollout.HostStatus {
	i, found := slices.BinarySearchFunc(fleet.Hosts, h, func(s rollout.HostStatus, h id.Host) int { return cmp.Compare(s.Host, h) })
	if !found {
		return rollout.HostStatus{Host: h, State: rollout.HostDown}
	}
	return fleet.Hosts[i]
}

func (s routes) describeHost(h model.Host, fleet rollout.Overview) client.Host {
	status := statusOfHost(fleet, h.ID)
	out := client.Host{
		ID: client.HostID(h.ID.String()), Name: h.Name, Zone: h.Zone, Rack: h.Rack,
		CPUs: h.Capacity.CPUs, MemoryMiB: h.Capacity.MemoryMiB, UsedCPUs: h.Used.CPUs, UsedMemoryMiB: h.Used.MemoryMiB, VMs: h.VMs,
		Kind: h.Kind.String(), DiskMiB: h.OfferedMiB(), UsedDiskMiB: h.ReservedMiB, StoreMiB: h.Store.HoldsMiB, Overcommit: h.Store.Overcommit, StoreProblem: h.StoreProblem(),
		Cordoned: h.Cordoned, Maintenance: h.Maintenance, Revoked: h.Revoked, Suspended: h.Suspended,
		Lease: Leases[status.State], Acked: client.Version(status.Acked), Release: h.Release,
		Witness: status.Witness, Cloned: status.Cloned, Awaited: status.Awaited, Faults: h.Faults,
	}
	s.Backend.Peek(func(st *store.View) {
		out.Slow = view.Slowness(st, h)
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
