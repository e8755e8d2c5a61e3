package explain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Only a VM's host knows which addresses it was given for which names. So a question has either a name, which stands for any
// public address, or an address, to which no rule for a name applies unless the host has said so.

// namedEnd reads an end such as dns:api.github.com.
func namedEnd(field, ref string) (_ end, isName bool, _ error) {
	if fold.Text(ref) == domain.API.PeerName() {
		return end{addr: policy.ServiceAddr}, true, nil
	}
	if !strings.HasPrefix(fold.Text(ref), domain.Mark) {
		return end{}, false, nil
	}
	p, bad := ruletext.ParsePattern(ref)
	switch {
	case field != "to":
		return end{}, true, frame.Fail(client.CodeInvalid, field, "a DNS name can only be what a VM calls: give a VM or an IPv4 address here")
	case bad != nil:
		return end{}, true, frame.Fail(client.CodeInvalid, field, "%s", bad.Message)
	case p.IsWildcard():
		return end{}, true, frame.Fail(client.CodeInvalid, field, "%s covers many names: give one, such as dns:www.%s", p, p.Base())
	}
	return end{name: string(p), covering: domain.NameOf(string(p)).Covering}, true, nil
}

// checkOutside refuses a name that hosts answer for themselves. Those VMs' rules decide, and an end with a name has none.
func (e end) checkOutside(st *store.View) error {
	if e.name != "" && st.IsTenantsOwn(domain.Pattern(e.name)) {
		return frame.Fail(client.CodeInvalid, "to", "%s stands for your own VMs, which no rule reaches by a DNS name: give one by its own name, without dns: and .internal", e.name)
	}
	return nil
}

// findAddressed is findEnd, for a request that needs the end's address.
func findAddressed(c *frame.Caller, st *store.View, field, ref string) (end, error) {
	if strings.HasPrefix(fold.Text(ref), domain.Mark) {
		return end{}, frame.Fail(client.CodeInvalid, field, "only explain takes a DNS name, since only a VM's host knows its addresses: give a VM or an IPv4 address here")
	}
	return findEnd(c, st, field, ref, "")
}

// covers is policy.Rule.Matches, for an end and its groups.
func (q *question) covers(r *policy.Rule, d policy.Direction, peer end, peerGroups []id.Group) bool {
	if held := q.st.FindDomain(r.Peer); held != nil && slices.Contains(q.coveringOf(peer), held.Pattern.Digest()) {
		peerGroups = []id.Group{r.Peer}
	} else if q.toService() {
		return false
	}
	return r.Matches(d, q.proto, q.port, peer.addr, peerGroups) && (r.AdmitsAnyone() || !peer.masqueraded && (peer.name == "" || r.Peer != 0))
}

// whyUnnamed explains an address that a rule for a name may yet allow.
func (q *question) whyUnnamed(e end, peer id.Group) string {
	if q.st.FindDomain(peer) != nil && e.vm == nil && e.name == "" {
		return " unless the VM's host has given it that address for such a name"
	}
	return ""
}

// noteLookup says what a flow to a name needs beside a rule for anywhere.
func (q *question) noteLookup(out *client.Side) {
	if q.to.name != "" && out.Allowed && !slices.ContainsFunc(out.Matches, func(m client.Match) bool { return m.Rule.PeerDNS != "" }) {
		out.Reason += fmt.Sprintf("; no rule has that name, so %s can look it up only if it may call its resolver", q.from)
	}
}

// told stands for the answers that a question takes its VM to have.
type told []domain.Digest

func (t told) Until(_ policy.Addr, d domain.Digest) policy.Moment {
	if slices.Contains(t, d) {
		return policy.FirstMoment
	}
	return 0
}

// nameDomain notes a domain that a rule of the past has.
func (e *excerpt) nameDomain(key id.Group, p domain.Pattern) {
	e.Domains = append(e.Domains, &model.Domain{ID: key, Tenant: e.Tenant.ID, Pattern: p})
}
