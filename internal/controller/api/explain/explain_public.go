package explain

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// This file explains a call from a VM to a floating address. Only the tenant's own rules are ever read,
// so the answer about another tenant's address is the same as about a free one.

func (q *question) isPublic(a policy.Addr) bool {
	network := policy.Network{Floating: q.st.PublicPools()}
	return network.InFloatingPool(a)
}

// secondFlight is the call as the holder of the floating address gets it.
func (q *question) secondFlight(holder *model.VM) *question {
	in := *q
	in.from = end{addr: q.from.vm.Floating, masqueraded: q.from.vm.Floating == 0}
	switch h := q.st.Ledger().Host(q.from.vm.Host); {
	case !in.from.masqueraded:
	case q.pastNAT != nil:
		in.from.addr = *q.pastNAT
	case h != nil:
		in.from.addr = h.NAT
	}
	in.via, in.to = q.to.addr, end{vm: holder, addr: holder.Addr}
	return &in
}

// judgeArrival completes the explanation of a first flight with the second's.
func (q *question) judgeArrival(out *client.Explanation) {
	in := q.arrival.judge()
	out.Ingress = in.Ingress
	// The operator may have closed the caller's floating address, or a range may hold the address that it shows.
	if !in.Egress.Allowed && (!q.arrival.from.masqueraded || q.inRange(q.arrival.from.addr)) {
		out.Ingress.Allowed, out.Ingress.Reason, out.Ingress.Matches = false, in.Egress.Reason, nil
	}
}

// awaitsNAT reports whether a masqueraded call waits for hosts to learn its NAT address.
func (q *question) awaitsNAT() bool {
	h := q.st.Ledger().Host(q.from.vm.Host)
	return h != nil && h.NATAwaits != 0 && q.isPublic(q.to.addr)
}
