package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func (s *Server) statusRoutes() {
	route(s, op("get-status", "GET /v1/status", operators, "Say whether the cluster is healthy, and what holds what up"), s.status)
	route(s, op("get-digest", "GET /v1/digest", operators, "Hash this controller's state, to compare it with another's"), s.digest)
	route(s, op("health", "GET /healthz", public, "Answer 204 while the process serves requests"),
		func(context.Context, *struct{}) (*struct{}, error) { return nil, nil })
	route(s, op("ready", "GET /readyz", public, "Answer 204 while this controller has a quorum and is up to date, and writes commit"), s.ready)
	route(s, op("get-openapi", "GET /openapi.json", members, "This document"),
		func(ctx context.Context, _ *struct{}) (*reply[any], error) {
			return &reply[any]{Body: s.OpenAPI()}, callerOf(ctx).inTurn(ctx, s.reads, func() error { return nil }) // the turn is for encoding it
		})
}

func (s *Server) ready(ctx context.Context, _ *struct{}) (*struct{}, error) {
	var begun bool
	switch err := s.readFresh(ctx, func(st *state.State) { begun = st.Ledger().Epoch() != 0 }); {
	case err != nil:
		return nil, err
	case !begun:
		return nil, starting()
	case !s.backend.Consensus().Commits(ctx):
		return nil, fail(client.CodeUnavailable, "", "no write commits: `palisade status` names the controllers at fault")
	}
	return nil, nil
}

// checkGap is the longest that a caller of status waits for its check to begin. With quorumTimeout, it is under the client's AttemptTimeout.
const checkGap = 200 * time.Millisecond

func (s *Server) status(ctx context.Context, _ *struct{}) (*reply[client.Status], error) {
	check := s.checks.Join()
	// Status matters most when there is no quorum, so then it goes on with a token that it cannot check.
	unchecked := s.read(ctx, func(*state.State) error { return nil })
	if unchecked != nil && client.CodeOf(unchecked) != client.CodeUnavailable {
		return nil, unchecked
	}
	status, err := check.Wait(ctx)
	if err != nil {
		return nil, noQuorum()
	}
	switch {
	case callerOf(ctx).isLocal():
	case !status.Quorum:
		status = withheld(&status)
	case unchecked != nil: // the quorum has just come back
		return nil, unchecked
	}
	return &reply[client.Status]{Body: status}, nil
}

// checkCluster has every controller call every other, so all who ask at one time share it, through Server.checks.
func (s *Server) checkCluster() client.Status {
	ctx, cancel := context.WithCancel(context.Background()) // each step has a time limit of its own
	defer cancel()
	answerBy := time.Now().Add(quorumTimeout)
	var commits bool
	var rollCalled []consensus.Peer
	var checkup sync.WaitGroup
	checkup.Go(func() { commits, rollCalled = s.backend.Consensus().Checkup(ctx) })
	var ofUsage []string
	checkup.Go(func() { ofUsage = s.usageProblems(ctx) })
	othersLinks := make(chan []consensus.Links, 1) // awaited last, or a silent member would use up the histories' time
	go func() {
		ctx, cancel := context.WithDeadline(ctx, answerBy)
		defer cancel()
		othersLinks <- s.backend.Consensus().OthersLinks(ctx)
	}()
	askHistories := s.sightHistories(ctx, answerBy)
	err := s.readFresh(ctx, func(*state.State) {})
	if err == nil {
		err = s.awaitFleet(ctx, timing.Renew) // or a replica that has just come back would blame the hosts that it has yet to hear of
	}
	checkup.Wait()
	out := s.describeCluster(err == nil, commits, rollCalled)
	if out.Quorum {
		out.Problems = slices.Concat(out.Problems, historyProblems(askHistories(rollCalled), rollCalled), ofUsage)
	}
	links := <-othersLinks
	s.backend.Peek(func(st *state.State) { out.Problems = append(out.Problems, linkProblems(st, links, rollCalled)...) })
	out.Healthy = len(out.Problems) == 0
	if out.Healthy {
		out.Problems = []string{}
	}
	return out
}

// describeCluster gives all of a status that this controller can tell with no further call.
func (s *Server) describeCluster(quorum, commits bool, rollCall []consensus.Peer) client.Status {
	fleet, cluster := s.backend.Fleet(), s.backend.Consensus().Status()
	out := client.Status{Quorum: quorum, Pending: fleet.Pending, Rollouts: []client.Rollout{}}
	if !quorum {
		// With no leader every host seems late, whatever its health, and the last leader may be long gone.
		fleet.Rollouts, cluster.Leader = nil, 0
	}
	for _, r := range fleet.Rollouts {
		one := client.Rollout{Name: "the fleet", Version: client.Version(r.Version), AgeMS: r.Age.Milliseconds(), Pending: r.Pending, Progress: s.progress(r.Progress, true)}
		if r.Tenant != id.Fleet {
			s.backend.Peek(func(st *state.State) {
				t, _ := st.Tenant(r.Tenant)
				one.Tenant, one.Name = client.TenantID(r.Tenant.String()), cmp.Or(t.Name, r.Tenant.String())
			})
		}
		out.Rollouts = append(out.Rollouts, one)
	}
	s.backend.Peek(func(st *state.State) {
		counts := st.Counts()
		out.Epoch, out.Version = epochOf(st), client.Version(st.Ledger().Version())
		out.Tenants, out.VMs, out.FailedVMs = counts.Tenants, counts.VMs, counts.VMsCrashed+counts.VMsFailed
		out.Addresses = client.AddressCounts{Total: counts.Addresses, Free: counts.AddressesFree, Waiting: counts.AddressesWaiting}
		out.Controllers = describeControllers(st, cluster, rollCall...)
		countHosts(&out, st, fleet)
		out.Problems = controllerProblems(st, cluster, rollCall, quorum, commits)
		if s.opts.Differing != nil {
			out.Problems = append(out.Problems, differenceProblems(st, cluster.ID, s.opts.Differing(), rollCall)...)
		}
		if quorum {
			unreviewed := st.Unreviewed()
			out.OldTokens, out.Zones = unreviewed.OldTokens, describeZones(st, fleet, out.Controllers)
			out.Problems = slices.Concat(out.Problems, clockProblems(st), reviewProblems(unreviewed), certificateProblems(st, fleet, s.date()), apiCertificateProblems(st, s.date()),
				hostProblems(st, fleet), slowHostProblems(st), storeProblems(st, fleet), downVMProblems(st, fleet), rolloutProblems(&out),
				renewalProblems(st, fleet), snapshotProblems(st, fleet), zoneProblems(out.Zones))
		}
	})
	return out
}

// countHosts fills in what a status says of the hosts.
func countHosts(out *client.Status, st *state.State, fleet rollout.Overview) {
	out.Hosts, out.HostReleases, out.KeptDisks, out.Witnesses = map[client.Lease]int{}, map[string]int{}, map[string]int{}, []string{}
	for _, h := range fleet.Hosts {
		record, _ := st.Host(h.Host)
		out.HostReleases[cmp.Or(record.Release, "unknown")]++
		if out.Quorum {
			out.Hosts[leases[h.State]]++
		} else {
			out.Hosts[client.LeaseUnknown]++
		}
		if record.KeptDisks > 0 {
			out.KeptDisks[record.Name] = record.KeptDisks
		}
		if h.Witness {
			out.Witnesses = append(out.Witnesses, hostName(st, h.Host))
		}
	}
	slices.Sort(out.Witnesses)
}

// describeControllers joins the consensus layer's members with their records in the state, and their answers to a roll call.
func describeControllers(st *state.State, cluster consensus.Status, rollCall ...consensus.Peer) []client.Controller {
	out := make([]client.Controller, len(cluster.Members))
	for i, m := range cluster.Members {
		out[i] = client.Controller{
			ID: home.FormatID(m.ID), Name: controllerName(st, m.ID),
			Addresses: client.Addresses{Peers: m.Addr}, Voter: m.Voter, Leader: m.ID == cluster.Leader,
		}
		if record := controllerRecord(st, m.ID); record != nil {
			out[i].Addresses.API, out[i].Addresses.Hosts, out[i].Zone = record.APIAddr, record.HostsAddr, record.Zone
		}
		for _, p := range rollCall {
			if p.ID == m.ID {
				out[i].Unreachable, out[i].Release = !p.Reachable, p.Release
			}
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

func (s *Server) digest(ctx context.Context, in *struct {
	AtLeast uint64 `query:"at_least" doc:"Refuse unless this version has been committed."`
}) (*reply[client.Digest], error) {
	err := s.read(ctx, func(st *state.State) error {
		if uint64(st.Ledger().Version()) < in.AtLeast {
			return missing("version", strconv.FormatUint(in.AtLeast, 10))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	digest, err := s.digests.Join().Wait(ctx)
	if err != nil {
		return nil, overloaded()
	}
	return &reply[client.Digest]{Body: digest}, nil
}

// hashState reads the whole state, so all who ask at one time share it, through Server.digests.
func (s *Server) hashState() client.Digest {
	st, write := s.backend.Snapshot()
	hash := sha256.New()
	_ = write(hash) // only a writer can fail it, and a hash never does
	return client.Digest{Epoch: epochOf(st), Version: client.Version(st.Ledger().Version()), SHA256: hex.EncodeToString(hash.Sum(nil))}
}
