package core

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestASearchTriesThePresentControllersAndThenTheFormer(t *testing.T) {
	all := []policy.Endpoint{{Port: 1}, {Port: 2}, {Port: 3}, {Port: 4}, {Port: 5}}
	c := &Core{Config: Config{Rand: rand.New(rand.NewPCG(1, 1))}, replica: all[2]}
	c.SetControllers(all[:3], all[3:]...)
	var tried []uint16
	for n := range 7 {
		tried = append(tried, c.NthReplica(n).Port)
	}
	if !slices.Equal(tried, []uint16{3, 1, 2, 4, 5, 3, 1}) {
		t.Errorf("it tries %v", tried)
	}
}
