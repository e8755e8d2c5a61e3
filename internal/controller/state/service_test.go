package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestTheAPIIsOpenOnlyWhileItsRuleIsInTheWholeWindow(t *testing.T) {
	f := newDomainFixture(t)
	toAPI, anywhere := toName(443, ""), model.RuleSpec{Rule: toName(443, "").Rule}
	toAPI.PeerName = domain.API.PeerName()
	calls := func() bool {
		f.Live = reload(t, f.Live)
		v := f.vm("a")
		call := policy.Flow{From: policy.End{Addr: v.Addr, VM: v.ID}, To: policy.End{Addr: policy.ServiceAddr}, Proto: policy.TCP, Port: policy.ServicePort}
		return f.Ledger().Table(f.tenant).Judge(call) == policy.Allow
	}
	f.change(addRule("build", anywhere))
	f.clear(f.tenant)
	equal(t, "a rule for anywhere opens it", calls(), false)
	f.change(removeRule("build", anywhere), addRule("build", toAPI))
	equal(t, "it opens before an earlier revocation is enforced", calls(), false)
	f.clear(f.tenant)
	equal(t, "it opens after that", calls(), true)
	equal(t, "its rule lets a name out", f.looksUp("service:api"), false)
	f.change(removeRule("build", toAPI))
	equal(t, "it is open after its revocation", calls(), false)
}
