package ruletext

import (
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// ListName takes an address list's name with or without the mark that it has in a rule.
func ListName(text string) string { return strings.TrimPrefix(fold.Text(text), policy.ListMark) }

// DescribeNamed is Describe for a rule whose peer, if it has one, has a name: a group's, after policy.ListMark an address list's, or after domain.Mark a pattern.
func DescribeNamed(r policy.Rule, peerName string) client.Rule {
	out := Describe(r)
	if list, isList := strings.CutPrefix(peerName, policy.ListMark); isList {
		out.CIDR, out.PeerGroup, out.PeerList = "", "", list
	} else if peerName == domain.API.PeerName() {
		out.CIDR, out.PeerGroup, out.PeerService = "", "", client.ServiceAPI
	} else if pattern, isDomain := strings.CutPrefix(peerName, domain.Mark); isDomain {
		out.CIDR, out.PeerGroup, out.PeerDNS = "", "", pattern
	} else {
		out.PeerName = peerName
	}
	return out
}

// DescribeEntries never returns nil. A network of one address keeps its length, as in a rule.
func DescribeEntries(entries policy.Networks) []string {
	texts := make([]string, entries.Len())
	for i := range texts {
		texts[i] = entries.At(i).String()
	}
	return texts
}
