package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestAFloatingPoolHoldsNoHost(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	tunnel := policy.Endpoint{Addr: prefix("203.0.113.9/32").Addr, Port: 4789}
	f.must(Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: f.enrol(Size{1, 512}), Token: 1, Tunnel: tunnel}}})
	f.refused(Command{AddPool: &AddPool{Prefix: prefix("203.0.113.0/24"), Floating: true}}, CodeConflict, "203.0.113.9")
	f.must(Command{AddPool: &AddPool{Prefix: prefix("203.0.113.128/25"), Floating: true}})
}
