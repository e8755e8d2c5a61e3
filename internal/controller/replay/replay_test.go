package replay

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// running is a machine for a replica that runs. It sends on given for each command.
type running struct {
	*machine
	given chan struct{}
}

func (m running) Apply(commands [][]byte) {
	m.machine.Apply(commands)
	for range commands {
		m.given <- struct{}{}
	}
}

func (running) Expect(uint64)  {}
func (running) Release(uint64) {}

// written is the log of a lone voter that has begun a cluster, and then created the tenants a, b and c at versions 2 to 4 with an applier.
func written(t *testing.T, with applier, then ...string) Log {
	dir, listener := t.TempDir(), must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	cfg := consensus.Config{
		ID: 1, Cluster: "test", Dir: dir + "/data", MembersFile: dir + "/members", AppliedFile: dir + "/applied", Listener: listener,
		Members: []consensus.Member{{ID: 1, Addr: listener.Addr().String(), Voter: true}}, ServerTLS: &tls.Config{}, ClientTLS: &tls.Config{},
	}
	m := running{&machine{Result: &Result{State: state.New()}, through: id.Forever, with: with}, make(chan struct{}, 100)}
	cfg.Machine, cfg.Checker = m, m
	node := must(consensus.Open(cfg))
	genesis := &apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}
	operator, commands := state.New().Apply(genesis).Token, []*apply.Command{genesis}
	for _, name := range []string{"a", "b", "c"} {
		commands = append(commands, &apply.Command{Actor: operator, CreateTenant: &apply.CreateTenant{Name: name}})
	}
	must(0, node.Read(t.Context()))
	for i, c := range commands {
		must(0, node.Propose(c.Encode()))
		must(0, node.AwaitLogged(t.Context(), uint64(i+1)))
		<-m.given
	}
	for _, command := range then {
		must(0, node.Propose([]byte(command)))
		<-m.given
	}
	must(0, node.Close())
	return Log{Replica: cfg}
}

func expect(t *testing.T, r *Result, version id.Version, faulty bool) {
	t.Helper()
	if got := r.State.Ledger().Version(); got != version || r.State.Counts().Tenants != int(version)-1 || len(r.Steps) != int(version) || r.Committed != int(version) {
		t.Errorf("it has version %d and %d tenants after %d steps, of which %d are committed", got, r.State.Counts().Tenants, len(r.Steps), r.Committed)
	}
	if (r.Fault != nil) != faulty || faulty && r.Fault.Sound != version {
		t.Errorf("its fault is %+v", r.Fault)
	}
}

func TestASoundLogIsReplayedWhole(t *testing.T) {
	expect(t, must(written(t, applyAsIs).UpToFault()), 4, false)
}

func TestAReplayStopsBeforeAResultThatIsNotTheLoggedOne(t *testing.T) {
	log := written(t, func(r *Result, c *apply.Command) model.Result {
		if c.CreateTenant != nil && c.CreateTenant.Name == "b" {
			c.CreateTenant.Name = "a" // which is refused
		}
		return applyAsIs(r, c)
	})
	expect(t, must(log.UpToFault()), 2, true)
	if r, _, err := log.Whole(); err != nil || r.Fault == nil {
		t.Errorf("it passes for whole: %v", err)
	}
}

func TestAReplayStopsBeforeACommandThatItCannotRead(t *testing.T) {
	expect(t, must(written(t, applyAsIs, "nonsense").UpToFault()), 4, true)
}

func TestNothingCountsAfterTheEnd(t *testing.T) {
	r, refused, err := written(t, applyAsIs, End, "nonsense", End).Whole()
	if expect(t, must(r, err), 4, false); !r.Ended || refused != nil {
		t.Errorf("it has ended: %v, and refused %v", r.Ended, refused)
	}
}
