package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func toName(port uint16, pattern string) model.RuleSpec {
	return model.RuleSpec{Rule: policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: port, Hi: port}, PeerName: domain.Mark + pattern}
}

// newDomainFixture has a VM whose one rule is for api.github.com.
func newDomainFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.join(f.FindVM(f.change(createGroup("build", toName(443, "api.github.com")), createVM("a", "build")).VMs[0]).Host)
	f.clear(f.tenant)
	return f
}

// looksUp asks the window that hosts are sent.
func (f *fixture) looksUp(name string) bool {
	v := f.vm("a")
	query := policy.Flow{From: policy.End{Addr: v.Addr, VM: v.ID}, To: policy.End{Addr: 1 << 24}, Proto: policy.UDP, Port: policy.DNSPort}
	query.Asked = new(domain.NameOf(name))
	return f.Ledger().Table(f.tenant).Judge(query) == policy.Allow
}

func TestASwapOfNamesIsOneChange(t *testing.T) {
	f := newDomainFixture(t)
	f.change(addRule("build", toName(443, "pypi.org")))
	f.clear(f.tenant)
	f.change(removeRule("build", toName(443, "api.github.com")), removeRule("build", toName(443, "pypi.org")), addRule("build", toName(443, "*.github.com")))
	f.Live = reload(t, f.Live)
	equal(t, "what is looked up while it rolls out", fmt.Sprint(f.looksUp("pypi.org"), f.looksUp("api.github.com"), f.looksUp("raw.github.com")), "false true false")
	f.clear(f.tenant)
	equal(t, "what is looked up after that", fmt.Sprint(f.looksUp("pypi.org"), f.looksUp("api.github.com"), f.looksUp("raw.github.com")), "false true true")
}

func TestADomainLastsFromItsFirstRuleToItsLast(t *testing.T) {
	f := newDomainFixture(t)
	count := func(when string, want int) {
		t.Helper()
		f.clear(f.tenant)
		equal(t, "domains "+when, fmt.Sprint(f.DomainCount(f.tenant), len(f.AllDomains()), f.Ledger().Table(f.tenant).HasDomains()), fmt.Sprint(want, want, want > 0))
	}
	f.change(createGroup("other", toName(22, "api.github.com"), toName(443, "api.github.com")), addRule("build", toName(1, "brief.example")), removeRule("build", toName(1, "brief.example")))
	count("with three rules", 1)
	f.change(removeRule("build", toName(443, "api.github.com")), removeRule("other", toName(22, "api.github.com")))
	count("with one rule", 1)
	gone := f.change(removeRule("other", toName(443, "api.github.com"))).Records[0]
	equal(t, "the peer in the trail", gone.Groups[0].Removed[0].PeerName, "dns:api.github.com")
	count("with none", 0)
	f.refused(f.edits(removeRule("other", toName(443, "api.github.com"))), model.CodeNotFound, "dns:api.github.com")

	brief := toName(443, "pypi.org")
	brief.Term.Life = time.Minute
	f.change(addRule("build", brief))
	count("with a rule that expires", 1)
	f.pass(2 * time.Minute)
	count("once that has expired", 0)

	f.change(addRule("build", toName(443, "pypi.org")))
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	f.clear(f.tenant)
	equal(t, "domains once the tenant has gone", len(f.AllDomains()), 0)
}

func TestOnlyAnEgressRuleHasAWellSpeltNameThatIsNotTheTenantsOwn(t *testing.T) {
	f := newDomainFixture(t)
	ingress, byID := toName(443, "pypi.org"), toName(443, "")
	ingress.Rule.Direction = policy.Ingress
	byID.PeerName, byID.Rule.Peer = "", f.Domain(f.tenant, "api.github.com").ID
	f.refused(f.edits(addRule("build", ingress)), model.CodeInvalid, "only an egress rule")
	f.refused(f.edits(addRule("build", byID)), model.CodeNotFound, "no group")
	f.refused(f.edits(addRule("build", toName(443, "PyPI.org"))), model.CodeInvalid, "PyPI.org")
	f.must(apply.Command{SetNetwork: &apply.SetNetwork{DNSZones: &[]string{"eu.corp.internal"}}})
	for _, own := range []string{"db.internal", "web.group.internal", "*.group.internal", "*.lab.internal", "corp.internal"} {
		f.refused(f.edits(addRule("build", toName(443, own))), model.CodeInvalid, "your own VMs")
	}
	for _, operators := range []string{"eu.corp.internal", "git.eu.corp.internal", "*.corp.internal", "*.internal", "internal.example"} {
		f.change(addRule("build", toName(443, operators)))
	}
}
