package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	// slowRollout is an age that no rollout among healthy hosts reaches.
	slowRollout     = time.Second
	rollCallTimeout = 500 * time.Millisecond
	// namedInProblem is how many hosts or rollouts one status names.
	namedInProblem = 5
)

func (s *Server) statusRoutes() {
	route(s, op("get-status", "GET /v1/status", operators, "Say whether the cluster is healthy, and what holds what up"), s.status)
	route(s, op("get-digest", "GET /v1/digest", operators, "Hash this controller's state, to compare it with another's"), s.digest)
	route(s, op("health", "GET /healthz", public, "Answer 204 while the process serves requests"),
		func(context.Context, *struct{}) (*struct{}, error) { return nil, nil })
	route(s, op("ready", "GET /readyz", public, "Answer 204 while this controller has a quorum and is up to date"),
		func(ctx context.Context, _ *struct{}) (*struct{}, error) {
			var begun bool
			if err := s.readFresh(ctx, func(st *state.State) { begun = st.Ledger().Epoch() != 0 }); err != nil || begun {
				return nil, err
			}
			return nil, starting()
		})
	route(s, op("get-openapi", "GET /openapi.json", members, "This document"),
		func(context.Context, *struct{}) (*reply[any], error) { return &reply[any]{Body: s.OpenAPI()}, nil })
}

func (s *Server) status(ctx context.Context, _ *struct{}) (*reply[client.Status], error) {
	rollCall := make(chan []consensus.Peer, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
		defer cancel()
		rollCall <- s.backend.Consensus().RollCall(ctx)
	}()
	// Status matters most when there is no quorum, so then it goes on from what this replica last knew.
	err := s.read(ctx, func(*state.State) error { return nil })
	if err != nil && client.CodeOf(err) != client.CodeUnavailable {
		return nil, err
	}
	fleet, cluster := s.backend.Fleet(), s.backend.Consensus().Status()
	cluster.Peers = <-rollCall // its own are known to the leader alone
	out := client.Status{Quorum: err == nil, Pending: fleet.Pending, Hosts: map[client.Lease]int{}, Witnesses: []string{}, Rollouts: []client.Rollout{}}
	for _, r := range fleet.Rollouts {
		out.Rollouts = append(out.Rollouts, client.Rollout{
			Version: client.Version(r.Version), AgeMS: r.Age.Milliseconds(), Pending: r.Pending, Progress: s.progress(r.Progress, true),
		})
	}
	s.backend.Peek(func(st *state.State) {
		counts := st.Counts()
		out.Epoch, out.Version = epochOf(st), client.Version(st.Ledger().Version())
		out.Tenants, out.VMs = counts.Tenants, counts.VMs
		out.Addresses = client.AddressCounts{Total: counts.Addresses, Free: counts.AddressesFree, Waiting: counts.AddressesWaiting}
		out.Controllers = describeControllers(st, cluster)
		for _, h := range fleet.Hosts {
			out.Hosts[leases[h.State]]++
			if h.Witness {
				out.Witnesses = append(out.Witnesses, hostName(st, h.Host))
			}
		}
		for i, r := range fleet.Rollouts {
			out.Rollouts[i].Name = "the fleet"
			if r.Tenant != id.Fleet {
				t, _ := st.Tenant(r.Tenant)
				out.Rollouts[i].Tenant, out.Rollouts[i].Name = client.TenantID(r.Tenant.String()), t.Name
			}
		}
		out.Problems = slices.Concat(controllerProblems(st, cluster, out.Quorum), hostProblems(st, fleet), rolloutProblems(st, &out))
	})
	slices.Sort(out.Witnesses)
	if out.Healthy = len(out.Problems) == 0; out.Healthy {
		out.Problems = []string{}
	}
	return &reply[client.Status]{Body: out}, nil
}

// describeControllers joins the consensus layer's members with their records in the state.
func describeControllers(st *state.State, cluster consensus.Status) []client.Controller {
	out := make([]client.Controller, len(cluster.Members))
	for i, m := range cluster.Members {
		out[i] = client.Controller{
			ID: home.FormatID(m.ID), Name: controllerName(st, m.ID),
			Addresses: client.Addresses{Peers: m.Addr}, Voter: m.Voter, Leader: m.ID == cluster.Leader,
		}
		if record := controllerRecord(st, m.ID); record != nil {
			out[i].Addresses.API, out[i].Addresses.Hosts = record.APIAddr, record.HostsAddr
		}
	}
	slices.SortFunc(out, func(a, b client.Controller) int { return strings.Compare(a.Name, b.Name) })
	return out
}

func controllerRecord(st *state.State, member consensus.NodeID) *state.Controller {
	for _, c := range st.Controllers() {
		if c.Node == uint64(member) {
			return c
		}
	}
	return nil
}

func controllerName(st *state.State, member consensus.NodeID) string {
	if record := controllerRecord(st, member); record != nil {
		return record.Name
	}
	return string(home.FormatID(member))
}

func controllerProblems(st *state.State, cluster consensus.Status, quorum bool) (problems []string) {
	if !quorum {
		problems = append(problems, "this controller cannot reach a quorum, so it can change nothing, and what follows is what it last knew")
	}
	for _, c := range st.Controllers() {
		if c.Key != [32]byte{} { // a joiner clears it as its last step
			problems = append(problems, fmt.Sprintf("controller %s has yet to finish joining: start it, or remove it", c.Name))
		}
	}
	for _, p := range cluster.Peers {
		switch name := controllerName(st, p.ID); {
		case !p.Reachable:
			problems = append(problems, fmt.Sprintf("controller %s cannot be reached", name))
		case !p.Sure && slices.ContainsFunc(cluster.Members, func(m consensus.Member) bool { return m.ID == p.ID && m.Voter }):
			problems = append(problems, fmt.Sprintf("controller %s has restarted, and counts towards no majority until it has caught up", name))
		}
	}
	return problems
}

func hostProblems(st *state.State, fleet rollout.Overview) (problems []string) {
	for _, kind := range []struct {
		problem string
		has     func(rollout.HostStatus) bool
	}{
		{"quiet hosts", func(h rollout.HostStatus) bool { return h.State == rollout.HostQuiet }},
		{"fenced hosts, whose leases are being waited out", func(h rollout.HostStatus) bool { return h.State == rollout.HostFenced }},
		{"hosts with no lease, whose VMs pass no traffic", func(h rollout.HostStatus) bool { return h.State == rollout.HostDown }},
		{"hosts that two machines claim to be (revoke them, and enrol each machine afresh)", func(h rollout.HostStatus) bool { return h.Cloned }},
		{"hosts that have not joined since the restore (start them, or declare them off)", func(h rollout.HostStatus) bool { return h.Awaited }},
	} {
		var names []string
		for _, h := range fleet.Hosts {
			if kind.has(h) {
				names = append(names, hostName(st, h.Host))
			}
		}
		slices.Sort(names)
		if len(names) > namedInProblem {
			names = append(names[:namedInProblem], fmt.Sprintf("and %d more", len(names)-namedInProblem))
		}
		if len(names) > 0 {
			problems = append(problems, kind.problem+": "+strings.Join(names, ", "))
		}
	}
	if !fleet.WitnessesAnswer {
		problems = append(problems, "too few witnesses answer, so a dead host cannot be waited out: start them, or declare them off")
	}
	return problems
}

func rolloutProblems(st *state.State, status *client.Status) (problems []string) {
	if st.Ledger().Held() {
		problems = append(problems, "after the restore, nothing is confirmed and no address is handed out until every host has joined or is declared off")
	}
	for _, r := range status.Rollouts[:min(len(status.Rollouts), namedInProblem)] {
		if r.AgeMS >= slowRollout.Milliseconds() {
			problems = append(problems, fmt.Sprintf("version %d of %s has waited %.1f s: %s", r.Version, r.Name, float64(r.AgeMS)/1000, &r.Progress))
		}
	}
	if a := status.Addresses; a.Total > 0 && a.Free+a.Waiting == 0 {
		problems = append(problems, "every address is taken, so no VM can be created: add a pool")
	}
	return problems
}

func (s *Server) digest(ctx context.Context, in *struct {
	AtLeast uint64 `query:"at_least" doc:"Refuse unless this version has been committed."`
}) (*reply[client.Digest], error) {
	var write func(io.Writer) error
	out, err := view(ctx, s, func(st *state.State, _ *caller) (client.Digest, error) {
		if uint64(st.Ledger().Version()) < in.AtLeast {
			return client.Digest{}, missing("version", strconv.FormatUint(in.AtLeast, 10))
		}
		write = st.Snapshot()
		return client.Digest{Epoch: epochOf(st), Version: client.Version(st.Ledger().Version())}, nil
	})
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	if err := write(hash); err != nil {
		return nil, fmt.Errorf("encode the state: %w", err)
	}
	out.Body.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return out, nil
}
