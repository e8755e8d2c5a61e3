package model

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Domain is a pattern of DNS names that some of a tenant's rules have as their peer. It comes with the first of those and goes with the last,
// so clients know only its pattern. Its ID is drawn with those of groups.
type Domain struct {
	ID      id.Group       `cbor:"1,keyasint"`
	Tenant  id.Tenant      `cbor:"2,keyasint"`
	Pattern domain.Pattern `cbor:"3,keyasint"`
}

// PeerName is how a rule names the domain.
func (d *Domain) PeerName() string { return d.Pattern.PeerName() }

// DomainNamed returns the pattern, if a rule's peer is one.
func DomainNamed(peerName string) (_ domain.Pattern, isDomain bool) { return domain.Named(peerName) }

// A quota allows up to MaxDomains.
const defaultDomains, MaxDomains = 2000, 20_000

// DomainLimit is how many different patterns the tenant's rules may have.
func (q Quotas) DomainLimit() int { return *cmp.Or(q.Domains, new(defaultDomains)) }

func (r *RuleSpec) checkDomain(p domain.Pattern) *Error {
	if p == domain.API {
		if !r.Rule.IsServiceTraffic() {
			return Refuse(CodeInvalid, "peer_service", "the rule must be: egress tcp/%d to %s", policy.ServicePort, p)
		}
		return nil
	}
	if err := p.Check(); err != nil {
		return Refuse(CodeInvalid, "peer_dns", "%.80q %v", p, err)
	}
	if r.Rule.Direction != policy.Egress {
		return Refuse(CodeInvalid, "peer_dns", "only an egress rule can have a DNS name")
	}
	return nil
}
