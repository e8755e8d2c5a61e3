package status

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/fleet"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/tenants"
	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/api/vms"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func (s routes) statusRoutes() {
	frame.Route(s.Server, frame.Op("get-status", "GET /v1/status", frame.Operators, "Say whether the cluster is healthy, and what holds what up"), s.status)
	frame.Route(s.Server, frame.Op("get-digest", "GET /v1/digest", frame.Operators, "Hash this controller's state, to compare it with another's"), s.digest)
	frame.Route(s.Server, frame.Op("health", "GET /healthz", frame.Public, "Answer 204 while the process serves requests"),
		func(context.Context, *struct{}) (*struct{}, error) { return nil, nil })
	frame.Route(s.Server, frame.Op("ready", "GET /readyz", frame.Public, "Answer 204 while this controller has a quorum and is up to date, and writes commit"), s.ready)
	frame.Route(s.Server, frame.Op("get-openapi", "GET /openapi.json", frame.Members, "This document"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[any], error) {
			return &frame.Reply[any]{Body: s.OpenAPI()}, frame.CallerOf(ctx).InTurn(ctx, s.Reads, func() error { return nil }) // the turn is for encoding it
		})
}

func (s routes) ready(ctx context.Context, _ *struct{}) (*struct{}, error) {
	var begun bool
	switch err := s.ReadFresh(ctx, func(st *store.View) { begun = st.Ledger().Epoch() != 0 }); {
	case err != nil:
		return nil, err
	case !begun:
		return nil, frame.Starting()
	case !s.Backend.Consensus().Commits(ctx):
		return nil, frame.Fail(client.CodeUnavailable, "", "no write commits: `palisade status` names the controllers at fault")
	}
	return nil, nil
}

// checkGap is the longest that a caller of status waits for its check to begin. With QuorumTimeout, it is under the client's AttemptTimeout.
const checkGap = 200 * time.Millisecond

func (s routes) status(ctx context.Context, _ *struct{}) (*frame.Reply[client.Status], error) {
	check := s.checks.Join()
	// Status matters most when there is no quorum, so then it goes on with a token that it cannot check.
	unchecked := s.Read(ctx, func(*store.View) error { return nil })
	if unchecked != nil && client.CodeOf(unchecked) != client.CodeUnavailable {
		return nil, unchecked
	}
	status, err := check.Wait(ctx)
	if err != nil {
		return nil, frame.NoQuorum()
	}
	switch {
	case frame.CallerOf(ctx).IsLocal():
	case !status.Quorum:
		status = frame.Withheld(&status)
	case unchecked != nil: // the quorum has just come back
		return nil, unchecked
	}
	return &frame.Reply[client.Status]{Body: status}, nil
}

// checkCluster has every controller call every other, so all who ask at one time share it, through Server.checks.
func (s routes) checkCluster() client.Status {
	ctx, cancel := context.WithCancel(context.Background()) // each step has a time limit of its own
	defer cancel()
	answerBy := time.Now().Add(frame.QuorumTimeout)
	var commits bool
	var rollCalled []consensus.Peer
	var checkup sync.WaitGroup
	checkup.Go(func() { commits, rollCalled = s.Backend.Consensus().Checkup(ctx) })
	var ofUsage []string
	checkup.Go(func() { ofUsage = trail.UsageProblems(ctx, s.Server) })
	othersLinks := make(chan []consensus.Links, 1) // awaited last, or a silent member would use up the histories' time
	go func() {
		ctx, cancel := context.WithDeadline(ctx, answerBy)
		defer cancel()
		othersLinks <- s.Backend.Consensus().OthersLinks(ctx)
	}()
	askHistories := trail.SightHistories(ctx, s.Server, answerBy)
	err := s.ReadFresh(ctx, func(*store.View) {})
	if err == nil {
		err = fleet.AwaitFleet(ctx, s.Server, timing.Renew) // or a replica that has just come back would blame the hosts that it has yet to hear of
	}
	checkup.Wait()
	out := s.describeCluster(err == nil, commits, rollCalled)
	if out.Quorum {
		out.Problems = slices.Concat(out.Problems, trail.HistoryProblems(askHistories(rollCalled), rollCalled), ofUsage)
	}
	links := <-othersLinks
	s.Backend.Peek(func(st *store.View) { out.Problems = append(out.Problems, linkProblems(st, links, rollCalled)...) })
	out.Healthy = len(out.Problems) == 0
	if out.Healthy {
		out.Problems = []string{}
	}
	return out
}

// describeCluster gives all of a status that this controller can tell with no further call.
func (s routes) describeCluster(quorum, commits bool, rollCall []consensus.Peer) client.Status {
	overview, cluster := s.Backend.Fleet(), s.Backend.Consensus().Status()
	out := client.Status{Quorum: quorum, Pending: overview.Pending, Rollouts: []client.Rollout{}}
	if !quorum {
		// With no leader every host seems late, whatever its health, and the last leader may be long gone.
		overview.Rollouts, cluster.Leader = nil, 0
	}
	for _, r := range overview.Rollouts {
		one := client.Rollout{Name: "the fleet", Version: client.Version(r.Version), AgeMS: r.Age.Milliseconds(), Pending: r.Pending, Progress: s.Progress(r.Progress, true)}
		if r.Tenant != id.Fleet {
			s.Backend.Peek(func(st *store.View) {
				t, _ := st.Tenant(r.Tenant)
				one.Tenant, one.Name = client.TenantID(r.Tenant.String()), cmp.Or(t.Name, r.Tenant.String())
			})
		}
		out.Rollouts = append(out.Rollouts, one)
	}
	s.Backend.Peek(func(st *store.View) {
		counts := st.Counts()
		out.Epoch, out.Version = frame.EpochOf(st), client.Version(st.Ledger().Version())
		out.Tenants, out.VMs, out.FailedVMs = counts.Tenants, counts.VMs, counts.VMsCrashed+counts.VMsFailed
		out.Addresses = client.AddressCounts{Total: counts.Addresses, Free: counts.AddressesFree, Waiting: counts.AddressesWaiting}
		out.Controllers = view.Controllers(st, cluster, rollCall...)
		countHosts(&out, st, overview)
		out.Problems = controllerProblems(st, cluster, rollCall, quorum, commits)
		if s.Opts.Differing != nil {
			out.Problems = append(out.Problems, differenceProblems(st, cluster.ID, s.Opts.Differing(), rollCall)...)
		}
		if quorum {
			unreviewed := st.Unreviewed()
			out.OldTokens, out.Zones = unreviewed.OldTokens, fleet.DescribeZones(st, overview, out.Controllers)
			out.Warnings = append(s.PanicWarnings(), vms.ScheduleWarnings(st, s.Now())...)
			out.Problems = slices.Concat(out.Problems, fleet.ClockProblems(st), tenants.ReviewProblems(unreviewed), certificateProblems(st, overview, s.Date()), fleet.APICertificateProblems(st, s.Date()),
				hostProblems(st, overview), slowHostProblems(st), vms.StoreProblems(st, overview), downVMProblems(st, overview), rolloutProblems(&out),
				renewalProblems(st, overview), vms.SnapshotProblems(st, overview), vms.ScheduleProblems(st, s.Now()), fleet.ZoneProblems(out.Zones))
		}
	})
	return out
}

// countHosts fills in what a status says of the hosts.
func countHosts(out *client.Status, st *store.View, overview rollout.Overview) {
	out.Hosts, out.HostReleases, out.KeptDisks, out.Witnesses = map[client.Lease]int{}, map[string]int{}, map[string]int{}, []string{}
	for _, h := range overview.Hosts {
		record, _ := st.Host(h.Host)
		out.HostReleases[cmp.Or(record.Release, "unknown")]++
		if out.Quorum {
			out.Hosts[fleet.Leases[h.State]]++
		} else {
			out.Hosts[client.LeaseUnknown]++
		}
		if record.KeptDisks > 0 {
			out.KeptDisks[record.Name] = record.KeptDisks
		}
		if h.Witness {
			out.Witnesses = append(out.Witnesses, frame.HostName(st, h.Host))
		}
	}
	slices.Sort(out.Witnesses)
}

func (s routes) digest(ctx context.Context, in *struct {
	AtLeast uint64 `query:"at_least" doc:"Refuse unless this version has been committed."`
}) (*frame.Reply[client.Digest], error) {
	err := s.Read(ctx, func(st *store.View) error {
		if uint64(st.Ledger().Version()) < in.AtLeast {
			return frame.Missing("version", strconv.FormatUint(in.AtLeast, 10))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	digest, err := s.digests.Join().Wait(ctx)
	if err != nil {
		return nil, frame.Overloaded()
	}
	return &frame.Reply[client.Digest]{Body: digest}, nil
}

// hashState reads the whole state, so all who ask at one time share it, through Server.digests.
func (s routes) hashState() client.Digest {
	st, write := s.Backend.Snapshot()
	hash := sha256.New()
	_ = write(hash) // only a writer can fail it, and a hash never does
	return client.Digest{Epoch: frame.EpochOf(st), Version: client.Version(st.Ledger().Version()), SHA256: hex.EncodeToString(hash.Sum(nil))}
}
