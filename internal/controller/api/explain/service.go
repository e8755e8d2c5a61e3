package explain

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// toService reports whether the flow is a VM's call to the API. Its host passes that on, so it needs no route and no NAT.
func (q *question) toService() bool {
	return q.from.vm != nil && q.to.addr == policy.ServiceAddr && q.proto == policy.TCP && q.port == policy.ServicePort
}

// coveringOf has the patterns by which a rule can name the flow's responder.
func (q *question) coveringOf(peer end) []domain.Digest {
	if q.toService() {
		return []domain.Digest{domain.API.Digest()}
	}
	return peer.covering
}

func (q *question) describeService() string {
	return fmt.Sprintf("this is %s, which only a rule that names it allows, and which serves only the tenant's own tokens", domain.API)
}
