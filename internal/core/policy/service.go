package policy

import (
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A VM calls its own cloud's API at this address and TCP port. Its host passes the connection on, so no packet of the VM's reaches a controller.
// Only a rule whose peer is domain.API allows that flow. No address, network or list does.
const (
	ServiceAddr Addr = 169<<24 | 254<<16 | 1<<8 | 1
	ServicePort      = 443
)

func (s *sweep) allowsService(r *Rule) bool {
	return s.domains != nil && s.domains.lives[r.Peer].digest == apiDigest && r.Matches(Egress, s.proto, s.port, ServiceAddr, []id.Group{r.Peer})
}

var apiDigest = domain.API.Digest()

// IsServiceTraffic reports whether the rule has just the direction, the protocol and the port of such calls.
func (r *Rule) IsServiceTraffic() bool {
	return r.Direction == Egress && r.Proto == TCP && r.Lo == ServicePort && r.Hi == ServicePort
}
