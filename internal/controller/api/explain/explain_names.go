package explain

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// isQuery reports whether the flow is a VM's to its host's resolver.
func (q *question) isQuery() bool {
	return q.from.vm != nil && q.to.addr == names.Server && q.port == policy.DNSPort && (q.proto == policy.UDP || q.proto == policy.TCP)
}

func (q *question) explainQuery(v client.Version) client.Explanation {
	others := "no host has a resolver for other names"
	if resolvers := q.st.Outside().Resolvers; len(resolvers) > 0 {
		others = "it forwards other names only if the VM has a rule for the name, or may call the operator's resolver, such as " + resolvers[0].String()
	}
	return client.Explanation{
		Allowed: true, InForce: true, Version: v,
		Egress:  client.Side{VM: client.VMID(q.from.vm.ID.String()), Address: q.from.addr.String(), Allowed: true, Reason: "a VM needs no rule to ask its host for its tenant's names"},
		Ingress: client.Side{Address: q.to.addr.String(), Allowed: true, Reason: "this is the host's resolver; " + others},
	}
}
