package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
)

// Random seeds seldom have a tenant so large that its snapshot is used again after a change.
func TestASharedSnapshotComesWithTheHostsOwnEdits(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		tenant, h := w.tenants[0], w.ordinary()
		group, revoked := tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 1999, Hi: 1999}
		for _, vm := range w.vmsOf(tenant.id) {
			var d draft
			d.setMember(group, vm.ID, vm.Host == h.id)
			w.send(tenant, d)
		}
		var grow, revoke draft
		for port := range uint16(150) {
			grow.addRule(group, policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: 2000 + port, Hi: 2000 + port})
		}
		grow.addRule(group, revoked)
		revoke.removeRule(group, revoked)
		pullAfter := func(d draft) (facts []byte, holds bool) {
			w.send(tenant, d)
			w.pass(time.Second)
			key, err := w.leader().replica.LinkKey(h.id)
			w.must(err)
			answer, err := w.leader().replica.Pull(w.leader().clock(), h.id, key, &wire.Pull{})
			w.must(err)
			i := slices.IndexFunc(answer.Tenants, func(s wire.Catchup) bool { return s.Tenant == tenant.id })
			facts = answer.Tenants[i].Snapshot
			pulled, err := agent.Decode(answer, h.id)
			w.must(err)
			return facts, slices.ContainsFunc(pulled.Catchups[i].Table.Rules(group), func(r policy.RuleSpan) bool { return r.Rule == revoked && r.To == id.Forever })
		}
		first, held := pullAfter(grow)
		second, holds := pullAfter(revoke)
		if same := bytes.Equal(first, second); !same || !held || holds {
			w.fail(Progress, "the snapshot was used again: %v; the host has the rule before its removal: %v, and after: %v", same, held, holds)
		}
	})
}
