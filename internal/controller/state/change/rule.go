package change

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// checkRule admits only the one spelling of each rule that every filter can install.
func checkRule(r policy.Rule) *model.Error {
	portless := r.Proto != policy.TCP && r.Proto != policy.UDP && r.Proto != policy.ICMP
	switch {
	case r.Direction != policy.Ingress && r.Direction != policy.Egress:
		return model.Refuse(model.CodeInvalid, "direction", "the direction must be ingress or egress")
	case r.Lo > r.Hi:
		return model.Refuse(model.CodeInvalid, "ports", "the range %d-%d runs backwards; write %[2]d-%[1]d", r.Lo, r.Hi)
	case portless && (r.Lo != 0 || r.Hi != math.MaxUint16):
		return model.Refuse(model.CodeInvalid, "ports", "only tcp and udp have ports; name one of them, or leave the ports out")
	case r.Peer != 0 && r.CIDR != (policy.Prefix{}):
		return model.Refuse(model.CodeInvalid, "peer", "the peer is a group or a CIDR, not both")
	}
	return CheckPrefix("peer", r.CIDR)
}

func CheckPrefix(field string, p policy.Prefix) *model.Error {
	if p.Bits > 32 {
		return model.Refuse(model.CodeInvalid, field, "a prefix length is at most 32, not %d", p.Bits)
	}
	if network := policy.PrefixFrom(p.IP()); network != p {
		return model.Refuse(model.CodeInvalid, field, "%s has host bits set; write %s for the network, or %s/32 for the one address", p, network, p.Addr)
	}
	return nil
}

// describeRule words a rule for the audit trail and for refusals.
func describeRule(r policy.Rule, peer string) string {
	if r.Direction == policy.Ingress {
		return "ingress " + describeTraffic(r) + " from " + peer
	}
	return "egress " + describeTraffic(r) + " to " + peer
}

var protoNames = map[policy.Proto]string{policy.ICMP: "icmp", policy.TCP: "tcp", policy.UDP: "udp", policy.AnyProto: "any"}

func describeTraffic(r policy.Rule) string {
	name, named := protoNames[r.Proto]
	switch {
	case !named:
		return "ip/" + strconv.Itoa(int(r.Proto))
	case r.Lo == 0 && r.Hi == math.MaxUint16:
		return name
	case r.Proto == policy.ICMP && r.Lo == r.Hi:
		return fmt.Sprintf("icmp/%d/%d", r.Lo>>8, r.Lo&0xff)
	case r.Proto == policy.ICMP:
		return fmt.Sprintf("icmp/%d", r.Lo>>8)
	case r.Lo == r.Hi:
		return name + "/" + strconv.Itoa(int(r.Lo))
	}
	return fmt.Sprintf("%s/%d-%d", name, r.Lo, r.Hi)
}

func (ed *Editor) rule(spec model.RuleSpec) (policy.Rule, *model.Error) {
	r := spec.Rule
	if name, isList := model.ListNamed(spec.PeerName); isList {
		l, err := ed.existingList("peer_list", name)
		if err != nil {
			return r, err
		}
		r.Peer = l.ID
	} else if pattern, isDomain := model.DomainNamed(spec.PeerName); isDomain {
		if err := spec.Check(); err != nil {
			return r, err
		}
		r.Peer = ed.domainID(pattern)
	} else if r.Peer != 0 || spec.PeerName != "" {
		peer, err := ed.groupID("peer", model.GroupRef{ID: r.Peer, Name: spec.PeerName})
		if err != nil {
			hintAtDomain(err, &spec)
			return r, err
		}
		r.Peer = peer
	}
	return r, checkRule(r)
}

func (ed *Editor) describe(r policy.Rule) string {
	if r.Peer == 0 {
		return describeRule(r, r.CIDR.String())
	}
	if peer := cmp.Or(ed.group(r.Peer), ed.Tenant.Group(r.Peer)); peer != nil {
		return describeRule(r, peer.Name)
	}
	if l := cmp.Or(ed.draftedList(r.Peer), ed.base.FindList(r.Peer)); l != nil {
		return describeRule(r, l.PeerName())
	}
	if d := ed.findDomain(r.Peer); d != nil {
		return describeRule(r, d.PeerName())
	}
	return describeRule(r, r.Peer.String())
}

func anyCovers(rules []policy.Rule, r policy.Rule) bool {
	return slices.ContainsFunc(rules, func(wider policy.Rule) bool { return wider != r && wider.Covers(&r) })
}
