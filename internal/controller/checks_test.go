package controller

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// bare gives a replica to the log, with none of the controller's other parts.
type bare struct{ machine }

func (b bare) Release(at uint64) {
	b.replica.Release(id.Version(at), func(results []replica.Applied) {
		for i := range results {
			b.submissions.resolve(&results[i])
		}
	})
}

// soleVoter opens a log whose only member is number 1.
func soleVoter(t *testing.T, m consensus.Machine, checker consensus.Checker) *consensus.Node {
	dir, listener := t.TempDir(), apitest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	log := apitest.Must(consensus.Open(consensus.Config{
		ID: 1, Cluster: "test", Dir: dir + "/log", MembersFile: dir + "/members", AppliedFile: dir + "/applied", Listener: listener, Machine: m, Checker: checker,
		Members: []consensus.Member{{ID: 1, Addr: listener.Addr().String(), Voter: true}}, ServerTLS: &tls.Config{}, ClientTLS: &tls.Config{},
	}))
	t.Cleanup(func() { log.Close() })
	return log
}

func awaitThat(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("never: ", what)
		}
	}
}

// checkedAlone has logged a genesis. Its samples count as controller 2's, so that the voter's are another's.
func checkedAlone(t *testing.T) *controller {
	c := &controller{Config: Config{Node: new(home.Controller), Now: time.Now, Wall: time.Now}, replica: replica.New(time.Now(), replica.Config{Salt: 1})}
	c.Node.ID = 2
	c.log = soleVoter(t, bare{machine{c}}, bare{machine{c}})
	apitest.Must(0, c.log.Read(t.Context()))
	apitest.Must(0, c.log.Propose((&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Encode()))
	awaitThat(t, "it starts", func() bool { return c.replica.State().Ledger().Version() != 0 })
	c.leadership.Store(new(leadership))
	return c
}

func TestAnIdleControllerWhoseRecordsDifferHalts(t *testing.T) {
	t.Parallel()
	c := checkedAlone(t)
	v := c.replica.State().Ledger().Version()
	c.onMessage(1, sample{v, c.replica.State().Fingerprint() + 1}.encode(0))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c.compareStates(ctx)
	if d := c.replica.Diverged(); c.log.Halted() == nil || d == nil || d.Version <= v {
		t.Errorf("the log's halt is %v, and the divergence %+v", c.log.Halted(), d)
	}
}

// haltsAlone has a lone controller take three samples, each after a command. Its token is altered just before the one given.
func haltsAlone(t *testing.T, alteredBefore int) bool {
	c := checkedAlone(t)
	for n := range 3 {
		token, v := c.replica.State().TokenWithHash(model.HashToken("secret")), c.replica.State().Ledger().Version()
		apitest.Must(0, c.log.Propose((&apply.Command{Actor: token.ID, CreateTenant: &apply.CreateTenant{Name: fmt.Sprint("t", n)}}).Encode()))
		awaitThat(t, "it is checked", func() bool { return c.replica.State().Ledger().Version() > v })
		if n == alteredBefore {
			token.Created++
		}
		if c.takeSample(c.replica.State(), func() {}); c.log.Halted() != nil {
			return true
		}
	}
	return false
}

func TestALoneControllerHaltsOnlyIfItsMemoryChanges(t *testing.T) {
	if sound, altered := haltsAlone(t, -1), haltsAlone(t, 2); sound || !altered {
		t.Errorf("a sound one halts: %v; an altered one: %v", sound, altered)
	}
}

func TestALoneControllerSavesNoAlteredRecord(t *testing.T) {
	c := checkedAlone(t)
	c.history.Store = apitest.Must(history.Open(t.TempDir(), history.Retention{}, nil))
	defer c.history.Close()
	c.takeSample(c.replica.State(), func() {})
	save := func() error { return machine{c}.Snapshot()(io.Discard) }
	apitest.Must(0, save())
	c.replica.State().TokenWithHash(model.HashToken("secret")).Created++
	if err := save(); err == nil || c.log.Halted() == nil {
		t.Errorf("the snapshot gives %v, and the halt is %v", err, c.log.Halted())
	}
}

// Memory is assumed to keep what was written. The comparisons only bound how long a lone controller serves a record that it has not kept:
// until the second sample after the record was written, and for good if it changed before the first.
func TestALoneControllerFindsAChangeOnlyAfterARecordsFirstSample(t *testing.T) {
	if before, after := haltsAlone(t, 0), haltsAlone(t, 1); before || !after {
		t.Errorf("it halts for a change before the first sample: %v; for one just after: %v", before, after)
	}
}

func TestAKillLeavesNoRecordOfAResultThatDidNotCount(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"wrong", "right"} {
		c := &controller{Config: Config{Now: time.Now}, replica: replica.New(time.Now(), replica.Config{Salt: 1}), enforcing: newWaiters(nil), watching: newWaiters(nil), usage: new(usage.Keeper)}
		c.history.Store = apitest.Must(history.Open(dir, history.Retention{}, nil))
		m := machine{c}
		m.Apply([][]byte{(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Encode()})
		m.Release(1)
		operator := c.replica.State().TokenWithHash(model.HashToken("secret")).ID
		m.Apply([][]byte{(&apply.Command{Actor: operator, CreateTenant: &apply.CreateTenant{Name: name}}).Encode()})
		if name == "right" {
			m.Release(2)
		}
		c.history.Flush()
		view := apitest.Must(c.history.View(t.Context(), 0))
		last := fmt.Sprintf("%+v", apitest.Must(view.Last(t.Context(), history.Tenant(id.Fleet))))
		if strings.Contains(last, "wrong") || strings.Contains(last, "right") != (name == "right") {
			t.Errorf("the last record is %s", last)
		}
		view.Close()
		apitest.Must(0, c.history.Close())
	}
}
