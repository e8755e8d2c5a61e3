package home

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// life is a cluster that goes through releases, with its history in many small files.
type life struct {
	*state.State
	t        *testing.T
	rand     *rand.Rand
	dir      string
	history  *history.Store
	operator state.TokenID
	host     id.Host
	tenants  map[string]id.Version
	// first and last are the versions that release 0.4.0 has applied, if any.
	first, last id.Version
}

func born(t *testing.T, seed uint64, on revision.Number) *life {
	l := &life{State: state.New(), t: t, rand: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), tenants: map[string]id.Version{}}
	var err error
	l.history, err = history.Open(l.dir, history.Retention{Bytes: 16 << 10}, nil)
	check(t, err)
	l.operator = l.run(state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: on}}).Token
	l.host = l.run(state.Command{EnrolHost: &state.EnrolHost{Name: "host", Capacity: state.Size{CPUs: 1, MemoryMiB: 1}}}).Host
	return l.work()
}

func (l *life) run(c state.Command) state.Result {
	c.At, c.Actor = state.TimeOf(time.Now()), l.operator
	result := l.Apply(&c)
	if result.Err != nil {
		l.t.Fatal(result.Err)
	}
	if c.Restore != nil {
		l.history.Loaded(result.Version-1, nil)
	}
	l.history.Add(result.Version, result.Records)
	l.history.Flush()
	if l.Ledger().Revision() == revision.Release040 {
		l.first, l.last = cmp.Or(l.first, result.Version), result.Version
	}
	return result
}

func (l *life) work() *life {
	for range 10 + l.rand.IntN(10) {
		name := fmt.Sprint("tenant-", len(l.tenants))
		l.tenants[name] = l.run(state.Command{CreateTenant: &state.CreateTenant{Name: name}}).Version
	}
	return l
}

func (l *life) restartOn(release revision.Number) *life {
	l.run(state.Command{Revision: release, Rollout: &rollout.Command{Start: l.rand.Uint64()}})
	return l.work()
}

func (l *life) restoreOn(release revision.Number) *life {
	l.run(state.Command{Restore: &state.Restore{Epoch: l.Ledger().Epoch() + 1, AtLeast: l.Ledger().Version() + 1000, Revision: release}})
	return l.work()
}

func (l *life) maintain() *life {
	l.run(state.Command{DrainHost: &state.DrainHost{Host: l.host, Maintenance: true}})
	return l.work()
}

func (l *life) halt() *life {
	l.run(state.Command{Rollout: &rollout.Command{Doubted: l.Ledger().Version()}})
	return l.work()
}

// uncleared stops the controller, and judges its snapshot by what is left of its history.
func (l *life) uncleared() []string {
	check(l.t, l.history.Close())
	loaded, err := state.Load(bytes.NewReader(encoded(l.t, l.State)))
	check(l.t, err)
	found := unclearedIn(loaded, l.dir).Tenants
	for name, created := range l.tenants {
		if len(found) > 0 && created <= l.last && !slices.Contains(found, name) {
			l.t.Errorf("%s was there on 0.4.0, and is not listed", name)
		}
	}
	return found
}

const on031, on040, on050 = revision.Release031, revision.Release040, revision.Release050

func TestAHistoryClearsTheTimeOn040OnlyIfItHasAllOfThat(t *testing.T) {
	for seed := range uint64(4) {
		for name, l := range map[string]*life{
			"born on 0.4.0":                born(t, seed, on040).restartOn(on040),
			"from 0.3.1 to 0.4.0":          born(t, seed, on031).restartOn(on040),
			"from 0.4.0 to 0.5.0":          born(t, seed, on040).restartOn(on050).work(),
			"through all three":            born(t, seed, on031).restartOn(on040).restartOn(on050),
			"restored on 0.4.0":            born(t, seed, on040).restoreOn(on040).restartOn(on050),
			"restored from 0.4.0 to 0.5.0": born(t, seed, on040).restoreOn(on050),
			"halted on 0.5.0":              born(t, seed, on040).restartOn(on050).work().halt(),
		} {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) { checkEachFile(t, l) })
		}
	}
}

func checkEachFile(t *testing.T, l *life) {
	if found := l.uncleared(); len(found) > 0 {
		t.Fatalf("a whole history leaves %s uncleared", found)
	}
	stretches := slices.Collect(history.Backward(l.dir, id.Forever))
	if len(stretches) < 4 {
		t.Fatalf("the history has only %d files", len(stretches))
	}
	for _, s := range stretches {
		paths, _ := filepath.Glob(filepath.Join(l.dir, fmt.Sprintf("%016x*", uint64(s.After))))
		content, err := os.ReadFile(paths[0])
		check(t, err)
		// Without the upgrade's own record, only the next one shows that 0.4.0 had ended.
		needed, mayBeNeeded := s.After < l.last && s.Through >= l.first, s.After <= l.last && s.Through >= l.first
		damaged := bytes.Replace(content, []byte("tenant"), []byte("TENANT"), 1)
		for how, spoil := range map[string]func() error{
			"gone":    func() error { return os.Remove(paths[0]) },
			"damaged": func() error { return os.WriteFile(paths[0], damaged, 0o600) },
		} {
			check(t, spoil())
			found := l.uncleared()
			if (how == "gone" || !bytes.Equal(damaged, content)) && (len(found) == 0 && needed || len(found) > 0 && !mayBeNeeded) {
				t.Errorf("0.4.0 applied %d to %d; with %d to %d %s, the uncleared are %s", l.first, l.last, s.After+1, s.Through, how, found)
			}
			check(t, os.WriteFile(paths[0], content, 0o600))
		}
	}
}

func TestAClusterThatNeverRan040HasNothingToClear(t *testing.T) {
	for name, l := range map[string]*life{
		"born on 0.5.0":  born(t, 1, on050).maintain().restartOn(on050).restoreOn(on050),
		"still on 0.3.1": born(t, 1, on031),
	} {
		check(t, os.RemoveAll(l.dir))
		if found := l.uncleared(); len(found) > 0 {
			t.Errorf("%s, and with no history, it leaves %s uncleared", name, found)
		}
	}
	for name, l := range map[string]*life{
		"born on 0.5.0 and halted": born(t, 1, on050).maintain().restartOn(on050).halt(),
		"from 0.3.1 to 0.5.0":      born(t, 1, on031).restartOn(on050),
	} {
		if found := l.uncleared(); len(found) > 0 {
			t.Errorf("%s, it leaves %s uncleared", name, found)
		}
	}
}

func TestAMaintenanceIsClearedOnlyIfNoRestartOn040FollowedIt(t *testing.T) {
	if found := born(t, 1, on040).restartOn(on040).maintain().restartOn(on050).restartOn(on050).uncleared(); len(found) > 0 {
		t.Errorf("with no restart, it leaves %s uncleared", found)
	}
	l := born(t, 1, on040).maintain().restartOn(on040)
	then := len(l.tenants)
	if found := l.restartOn(on050).uncleared(); len(found) != then {
		t.Errorf("it had %d tenants on 0.4.0, and leaves %s uncleared", then, found)
	}
}
