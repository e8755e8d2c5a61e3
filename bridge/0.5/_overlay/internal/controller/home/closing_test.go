package home

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func stateWithTenant(name string) *state.State {
	s := state.New()
	operator := s.Apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: revision.Current}}).Token
	s.Apply(&state.Command{Actor: operator, CreateTenant: &state.CreateTenant{Name: name}})
	return s
}

// listener is a log's output, and says when a text appears in it.
type listener struct {
	text  string
	heard chan<- struct{}
}

func (l listener) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.text) {
		select {
		case l.heard <- struct{}{}:
		default:
		}
	}
	return len(line), nil
}

func TestNoVoterHandsOverWhileAnotherHasComeToAnotherState(t *testing.T) {
	block := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	founders := []Founder{founder(t, block+"1"), founder(t, block+"2"), founder(t, block+"3")}
	check(t, Found(discard, founders...))
	differs, done := make(chan struct{}), make(chan error)
	log := slog.New(slog.NewTextHandler(listener{"another state", differs}, nil))
	var voters []*Controller
	for i, tenant := range []string{"acme", "acme", "other"} {
		c := open(t, founders[i].Dir)
		check(t, consensus.Seed(c.DataDir(), c.Cluster.String(), stateWithTenant(tenant).Snapshot()))
		voters = append(voters, c)
	}
	run := func(ctx context.Context, c *Controller) { go func() { done <- c.CloseLog(ctx, log) }() }
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	untilMended, mend := context.WithCancel(ctx)
	defer mend()
	run(ctx, voters[0])
	run(ctx, voters[1])
	run(untilMended, voters[2])
	select {
	case <-differs:
	case err := <-done:
		t.Fatal("a voter has finished:", err)
	}

	mend()
	wantError(t, <-done, "canceled")
	check(t, os.RemoveAll(voters[2].DataDir()))
	run(ctx, voters[2])
	check(t, <-done) // The others may need a controller of the next release to finish.
	stop()
	t.Log(<-done, <-done)
	for _, c := range voters {
		file, err := os.ReadFile(filepath.Join(c.DataDir(), handover.FileName))
		check(t, err)
		if old, _, err := handover.Read(bytes.NewReader(file)); err != nil || old.Tenants[0].Name != "acme" {
			t.Errorf("%s hands over %+v: %v", c.Listen.API, old, err)
		}
	}
}

func TestAReplayThatDiffersFromTheLoggedResultsIsNotHandedOver(t *testing.T) {
	for _, altered := range []uint64{0, 1} {
		h, err := history.Open(t.TempDir(), history.Retention{}, nil)
		check(t, err)
		defer h.Close()
		handed, first := false, stateWithTenant("acme")
		m := &closingMachine{history: h, state: stateWithTenant("acme"), own: map[id.Version]uint64{}, handOver: func(*state.State) error { handed = true; return nil }}
		command := &state.Command{KeyTick: new(state.KeyTick)}
		m.Expect(consensus.Check{At: uint64(first.Apply(command).Version), Sum: uint64(first.Results()) + altered})
		m.Apply([][]byte{command.Encode(), m.closing(1, state.Maintenances{}), command.Encode()})
		if _, err := m.Check(); (err == nil) != (altered == 0) || handed != (altered == 0) || m.state.Ledger().Version() != first.Ledger().Version()+1 {
			t.Errorf("with %d added to the logged hash, it ends at version %d, has handed over: %v, and says %v", altered, m.state.Ledger().Version(), handed, err)
		}
	}
}
