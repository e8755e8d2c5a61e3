package agent

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestEveryControllerIsRememberedThoughTheDataIsLost(t *testing.T) {
	file := filepath.Join(t.TempDir(), "controllers.json")
	start := func() *daemon {
		d := newDaemon(t.Context(), Config{Dir: t.TempDir(), ControllersFile: file, Log: slog.New(slog.DiscardHandler)})
		d.core = &Core{CoreConfig: CoreConfig{Saved: d.load()}}
		return d
	}
	for _, named := range [][]string{{"a"}, {"a", "b", "c"}, {"b", "c"}, {"d"}} {
		d := start()
		d.Save(Saved{Controllers: named})
		d.saveAll()
	}
	if got := start().known; !got.equal(known{[]string{"d"}, []string{"b", "c", "a"}}) {
		t.Errorf("it knows %+v", got)
	}
}

func TestASearchTriesThePresentControllersAndThenTheFormer(t *testing.T) {
	all := []policy.Endpoint{{Port: 1}, {Port: 2}, {Port: 3}, {Port: 4}, {Port: 5}}
	c := &Core{CoreConfig: CoreConfig{Rand: rand.New(rand.NewPCG(1, 1))}, replica: all[2]}
	c.SetControllers(all[:3], all[3:]...)
	var tried []uint16
	for n := range 7 {
		tried = append(tried, c.nthReplica(n).Port)
	}
	if !slices.Equal(tried, []uint16{3, 1, 2, 4, 5, 3, 1}) {
		t.Errorf("it tries %v", tried)
	}
}
