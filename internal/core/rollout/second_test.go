package rollout

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAChangeOfAMovingVMConcernsBothItsHosts(t *testing.T) {
	const servers, clients id.Group = 1, 2
	moving := policy.VM{ID: 1, Addr: firstAddr, Host: 1, Second: 2, Groups: []id.Group{servers}, Floating: outsideAddr}
	quarantined, detached := moving, moving
	quarantined.Groups, detached.Floating = nil, 0
	ingress := policy.Op{Kind: policy.AddRule, Group: servers, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.UDP, Hi: 80}}
	egress := policy.Op{Kind: policy.AddRule, Group: clients, Rule: policy.Rule{Direction: policy.Egress, Proto: policy.UDP, Hi: 80, CIDR: policy.Prefix{Addr: firstAddr, Bits: 32}}}
	facts := []policy.Op{{Kind: policy.PutVM, VM: moving}, ingress, egress}
	for h := id.Host(3); h <= hosts; h++ {
		facts = append(facts, policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: id.VM(h), Addr: firstAddr + policy.Addr(h), Host: h, Groups: []id.Group{id.Group(h - 1)}}})
	}
	ingress.Kind, egress.Kind = policy.RemoveRule, policy.RemoveRule
	for _, op := range []policy.Op{{Kind: policy.PutVM, VM: quarantined}, {Kind: policy.PutVM, VM: detached}, ingress, egress} {
		for _, reloaded := range []bool{false, true} {
			l := NewLedger()
			l.Next()
			for h := range id.Host(hosts) {
				l.AddHost(h+1, fmt.Sprint("rack", h))
			}
			l.Change(tenant, facts)
			if reloaded {
				l = must(LoadLedger(joined(l.Snapshot()), l.Revision()))
			}
			l.Next()
			l.Change(tenant, []policy.Op{op})
			concerned := l.Awaits(l.Events().Barriers[0])
			if !slices.Contains(concerned, l.Host(1).Slot()) || !slices.Contains(concerned, l.Host(2).Slot()) || len(concerned) > 3 {
				t.Errorf("%+v concerns the slots %v", op, concerned)
			}
		}
	}
}
