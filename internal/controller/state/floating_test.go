package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestAFloatingPoolHoldsNoHost(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	tunnel := policy.Endpoint{Addr: prefix("203.0.113.9/32").Addr, Port: 4789}
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: f.enrol(model.Size{CPUs: 1, MemoryMiB: 512}), Token: 1, Tunnel: tunnel}}})
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/24"), Floating: true}}, model.CodeConflict, "203.0.113.9")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.128/25"), Floating: true}})
}
