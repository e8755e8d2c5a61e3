package explain

import (
	"cmp"
	"iter"
	"net/netip"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// end is one end of a flow: one of the tenant's VMs, or a bare address.
type end struct {
	vm   *model.VM
	addr policy.Addr
	// masqueraded says that the end is a VM of this cloud, which shows only its host's address.
	masqueraded bool
	// name is set for an end that has only a DNS name. covering has the patterns that cover that, or the names for which its address was given.
	name     string
	covering []domain.Digest
}

// findEnd finds a VM by its id, name or address. Any other address stays bare, whoever has it. The hint ends a refusal.
func findEnd(c *frame.Caller, st *store.View, field, ref, hint string) (end, error) {
	if e, isName, err := namedEnd(field, ref); isName {
		return e, cmp.Or(err, e.checkOutside(st))
	}
	if addr, err := netip.ParseAddr(strings.TrimSpace(ref)); err == nil && addr.Is4() {
		return end{vm: st.VMAt(c.Tenant, policy.AddrFrom(addr)), addr: policy.AddrFrom(addr)}, nil
	}
	v := st.VM(c.Tenant, view.VMRef(ref))
	if v == nil {
		return end{}, frame.Fail(client.CodeNotFound, field, "there is no VM %.80q: give a VM's name or id, or an IPv4 address%s", ref, hint)
	}
	return end{vm: v, addr: v.Addr}, nil
}

func (e end) String() string {
	if e.vm != nil {
		return e.vm.Name
	}
	if e.masqueraded {
		return "a VM with no floating address"
	}
	if e.name != "" {
		return domain.Mark + e.name
	}
	return e.addr.String()
}

func (e end) policyEnd() policy.End {
	if e.vm != nil {
		return policy.End{Addr: e.addr, VM: e.vm.ID}
	}
	return policy.End{Addr: e.addr}
}

// question is a flow to explain, with the state that judges it.
type question struct {
	st       *store.View
	tenant   id.Tenant
	from, to end
	proto    policy.Proto
	port     uint16
	traffic  string
	// machines is, for a question about the past, what state.Machines gave then.
	machines iter.Seq[policy.Endpoint]
	// pastNAT is, likewise, the address as which the caller was masqueraded, or zero if that is not known.
	pastNAT *policy.Addr
	via     policy.Addr // the floating address by which the one VM and the outside speak
	// arrival is the second flight of a call from one of the tenant's VMs to the floating address of one. The question is then the first.
	arrival *question
}

// owns reports whether the address is one of the tenant's floating ones.
func (q *question) owns(addr policy.Addr) bool {
	f := q.st.FindFloating(addr)
	return f != nil && f.Tenant == q.tenant
}

func (q *question) inRange(addr policy.Addr) bool {
	return q.st.TenantOrNone(q.tenant).Ranges.Contain(addr)
}

// followFloating puts VMs in place of their floating addresses.
// It reports whether either end is the tenant's.
func (q *question) followFloating() bool {
	if v := q.st.Holder(q.from.addr); v != nil && q.from.vm == nil && q.owns(q.from.addr) {
		if q.to.vm == nil {
			q.via = q.from.addr
		}
		q.from = end{vm: v, addr: v.Addr}
	}
	if v := q.st.Holder(q.to.addr); v != nil && q.to.vm == nil && q.owns(q.to.addr) && (q.from.vm == nil || !q.inRange(q.to.addr)) {
		if q.from.vm == nil {
			q.via, q.to = q.to.addr, end{vm: v, addr: v.Addr}
		} else {
			q.arrival = q.secondFlight(v)
		}
	}
	if q.from.vm == nil && q.to.vm != nil && q.to.vm.Floating != 0 {
		q.from.masqueraded = len(q.st.PublicPools()) > 0 && q.st.IsNAT(q.from.addr)
	}
	return q.from.vm != nil || q.to.vm != nil || q.owns(q.from.addr) || q.owns(q.to.addr)
}
