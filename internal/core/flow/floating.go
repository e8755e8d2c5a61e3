package flow

import "github.com/palisade-cloud/palisade/internal/core/policy"

// A flow with the outside belongs to the address under which it was opened: the VM's floating address, or none.
// So a detachment ends its flows, and an attachment ends no connection. Whatever can open
// a flow leaves from the floating address, which moves a steady stream of datagrams over to it.

// Floating is the VM's floating address, or zero.
func (r *Room) Floating(set *policy.Set) policy.Addr {
	return set.Table(r.Tenant).Floating(r.VM.Addr)
}

// Attachment is the one under which the Room has flows, if it has.
func (r *Room) Attachment() (policy.Attachment, bool) {
	return policy.Attachment{Tenant: r.Tenant, Own: r.VM.Addr, Floating: r.records.floating}, r.records.floating != 0
}

// Detach ends those flows, so that they stay ended if the address comes back.
func (r *Room) Detach() {
	for _, q := range []queue{r.records.established, r.records.others} {
		if q.len() == 0 {
			continue
		}
		for _, k := range q.Keys() {
			if rec, _ := q.peek(k); rec.floating != 0 {
				q.remove(k)
			}
		}
	}
	r.records.floating, r.detached = 0, true
}

// find returns the flow's record, or a new one if it has none under the packet's address.
// For a packet to the outside it chooses that address, and opens says that the packet needs no record.
func (r *Room) find(p *Passage, k key, opens bool) (record, bool) {
	rec, ok := r.records.find(k, p.Now)
	if p.Peer.VM == 0 && p.Src == r.VM.Addr {
		p.Floating = r.Floating(p.Policy)
		if ok && !opens && rec.floating == 0 {
			p.Floating = 0
		}
	}
	if !ok || rec.floating != p.Floating {
		return record{floating: p.Floating}, false
	}
	return rec, true
}
