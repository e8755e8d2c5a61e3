package ruletext

import (
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// serviceName takes one with or without the mark that it has in a rule.
func serviceName[T ~string](text T) client.Service {
	return client.Service(strings.TrimPrefix(fold.Text(text), domain.ServiceMark))
}

func compileService(in client.Rule, r *policy.Rule) (peerName string, _ *Error) {
	switch {
	case in.PeerGroup != "" || in.CIDR != "" || in.PeerList != "" || in.PeerDNS != "":
		return "", wrong("peer_service", "a rule has one peer: give only one of cidr, peer_group, peer_list, peer_dns and peer_service")
	case serviceName(in.PeerService) != client.ServiceAPI:
		return "", wrong("peer_service", "there is no service %.80q: the only one is %s", serviceName(in.PeerService), domain.API)
	case !r.IsServiceTraffic():
		return "", wrong("peer_service", "a VM calls the API on one port, so the rule must be: egress tcp/%d to %s", policy.ServicePort, domain.API)
	}
	return domain.API.PeerName(), nil
}
