package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// The log is that of a healthy cluster, whose hosts answer in a fixed time.
const (
	// A run has the commands of one tick, and the leader logs floors once in ticksPerRound.
	tick          = 2 * time.Millisecond
	ticksPerRound = 4
	// ticksToAcknowledge and ticksToBoot count from a change's commit.
	ticksToAcknowledge, ticksToBoot = 12, 20
)

var epoch = time.Unix(1_800_000_000, 0)

// recorder plays the clients, the hosts and the leader around one replica.
type recorder struct {
	replica *replica.Replica
	world   *workload.World
	rng     *rand.Rand
	now     time.Duration
	err     error // the first

	operator model.TokenID
	// These go by the world's indexes.
	hosts   []id.Host
	tenants []id.Tenant
	tokens  []model.TokenID
	groups  []id.Group
	vms     []id.VM

	past    []pastTick
	rolling map[id.Tenant]id.Version // the newest version that each tenant's hosts must acknowledge
}

type pastTick struct {
	version id.Version
	touched []id.Tenant
	created []creation
}

type creation struct {
	tenant id.Tenant
	vms    []id.VM
}

func newReplica() *replica.Replica {
	return replica.New(epoch, replica.Config{Self: 1, Salt: 1, EditionsPerTurn: math.MaxInt})
}

// record writes a snapshot of the workload's first load, and the log of its phases up to a time. Both depend on the seed alone.
func record(ctx context.Context, spec *workload.Spec, until time.Duration, to files) error {
	if len(spec.Tenants.Blocked)+len(spec.Tenants.Listed)+spec.Tenants.Named > 0 || slices.ContainsFunc(spec.Phases, func(p workload.Phase) bool { return p.BlockShare > 0 || p.TTLShare > 0 }) {
		return errors.New("the replay has no blocks, no address lists, no DNS names, and no rules that expire")
	}
	r := &recorder{replica: newReplica(), world: workload.NewWorld(spec), rng: rand.New(rand.NewPCG(uint64(spec.Seed), 0)), rolling: map[id.Tenant]id.Version{}}
	r.load()
	var snapshot bytes.Buffer
	if err := cmp.Or(r.err, ctx.Err(), r.replica.Snapshot()(&snapshot)); err != nil {
		return err
	}
	changes := workload.NewGenerator(r.world)
	var log []byte
	var drawn []*workload.Change
	for a := range spec.Arrivals() {
		for ; r.now+tick <= a.Due; drawn = nil {
			log = r.step(changes, drawn).appendTo(log)
		}
		if r.now >= until || r.err != nil {
			break
		}
		if c := changes.Draw(a); c != nil {
			drawn = append(drawn, c)
		}
	}
	if err := cmp.Or(r.err, ctx.Err(), renameio.WriteFile(to.snapshot, snapshot.Bytes(), 0o644)); err != nil {
		return err
	}
	return renameio.WriteFile(to.log, log, 0o644)
}

// step applies one tick's changes, and what hosts have done meanwhile.
func (r *recorder) step(changes *workload.Generator, drawn []*workload.Change) *run {
	r.now += tick
	out, seen := &run{at: r.now}, r.version()
	for _, c := range drawn {
		out.counts[kindOf(c)]++
		out.commands = append(out.commands, r.encode(apply.Command{
			Actor: r.tokens[c.Tenant], IdempotencyKey: fmt.Sprintf("%016x%010x", r.rng.Uint64(), r.rng.Uint64()>>24), Digest: r.rng.Uint64(), SentAfter: &seen,
			Change: &change.Change{Tenant: r.tenants[c.Tenant], Edits: r.edits(c.Edits)},
		}))
	}
	for _, c := range r.ago(ticksToBoot).created {
		for _, report := range r.reportsOf(c.tenant, c.vms) {
			out.counts[Report]++
			out.commands = append(out.commands, r.encode(apply.Command{Reports: []model.VMReport{report}}))
		}
	}
	if advances := r.advances(); advances != nil {
		out.counts[Floor] = len(advances)
		out.commands = append(out.commands, r.encode(apply.Command{Rollout: &rollout.Command{Advances: advances}}))
	}
	out.counts[Run] = min(len(out.commands), 1)

	var this pastTick
	for i, result := range r.apply(out.commands) {
		this.touched = append(this.touched, result.Touched...)
		switch {
		case result.Err != nil:
			r.err = cmp.Or(r.err, fmt.Errorf("a command was refused after %v: %w", r.now, result.Err))
		case i < len(drawn):
			r.learn(drawn[i].Edits, &result.Made)
			changes.Commit(drawn[i])
			this.created = append(this.created, creation{r.tenants[drawn[i].Tenant], result.VMs})
		}
	}
	release(r.replica)
	this.version = r.version()
	r.past = append(r.past[max(0, len(r.past)-ticksToBoot):], this)
	return out
}

func (r *recorder) ago(ticks int) pastTick {
	if len(r.past) < ticks {
		return pastTick{}
	}
	return r.past[len(r.past)-ticks]
}

// advances lists, once in a round, the tenants whose hosts have got further.
func (r *recorder) advances() (list []rollout.Advance) {
	acknowledged := r.ago(ticksToAcknowledge)
	for _, t := range acknowledged.touched {
		r.rolling[t] = acknowledged.version
	}
	if r.now/tick%ticksPerRound != 0 {
		return nil
	}
	for _, t := range slices.Sorted(maps.Keys(r.rolling)) {
		if v := r.rolling[t]; r.replica.State().Ledger().Oldest(t) <= v {
			list = append(list, rollout.Advance{Tenant: t, Cleared: v, Opened: v})
		}
	}
	clear(r.rolling)
	return list
}

// reportsOf has the hosts say that those of some VMs run which still exist.
func (r *recorder) reportsOf(t id.Tenant, vms []id.VM) (reports []model.VMReport) {
	s := r.replica.State()
	for _, key := range vms {
		if v := s.VM(t, model.VMRef{ID: key}); v != nil {
			sent := model.Sent{Session: s.Ledger().Host(v.Host).Latest, At: int64(time.Hour + r.now)}
			status := vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Running, Instance: v.Instance(), Since: sent.At}
			reports = append(reports, model.VMReport{Host: v.Host, Status: status, Sent: sent})
		}
	}
	return reports
}

func (r *recorder) version() id.Version { return r.replica.State().Ledger().Version() }

func (r *recorder) encode(c apply.Command) []byte {
	c.At = model.Time(epoch.Add(r.now).UnixMilli())
	if c.Actor != 0 {
		c.Request = model.RequestID{After: r.version(), Nonce: r.rng.Uint64() | 1}
	}
	return c.Encode()
}

// apply returns a result for each command, even if it fails.
func (r *recorder) apply(commands [][]byte) []replica.Applied {
	results, err := r.replica.Apply(epoch.Add(r.now), commands)
	if err != nil {
		r.err = cmp.Or(r.err, err)
		return make([]replica.Applied, len(commands))
	}
	return results
}
