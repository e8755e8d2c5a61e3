package ruletext

import (
	"net/netip"
	"net/url"
	"strings"

	"golang.org/x/net/idna"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// ParsePattern reads a DNS name or a wildcard, with or without the mark that it has in a rule. Letter case and a final dot do not matter.
func ParsePattern(text string) (domain.Pattern, *Error) {
	text = strings.TrimPrefix(fold.Text(text), domain.Mark)
	p := domain.Pattern(strings.TrimSuffix(text, "."))
	err := p.Check()
	addr, _, _ := strings.Cut(text, "/")
	_, notAddr := netip.ParseAddr(addr)
	switch {
	case err == nil:
		return p, nil
	case text == "":
		return "", wrong("peer_dns", "the DNS name is empty: write it as in dns:api.github.com")
	case p == "*":
		return "", wrong("peer_dns", "* alone would be every name: write 0.0.0.0/0 to mean anywhere, or a wildcard such as dns:*.pypi.org")
	case notAddr == nil:
		return "", wrong("peer_dns", "%.80q is an address: give it as a CIDR, without dns:", text)
	case hostIn(text) != "":
		return "", wrong("peer_dns", "%.80q is more than a name, and a rule cannot tell paths apart: write dns:%s, with the port in the traffic, as in tcp/443", text, hostIn(text))
	case strings.HasPrefix(text, ".") && ("*"+p).Check() == nil:
		return "", wrong("peer_dns", "%.80q begins with a dot: write dns:*%s for the names beneath it, and a second rule for dns:%s itself", text, p, p[1:])
	}
	// A name in another script is not converted unasked, since it may only look like the one that was meant.
	if ascii, failed := idna.Lookup.ToASCII(p.Base()); failed == nil && ascii != p.Base() && domain.Pattern(ascii).Check() == nil {
		return "", wrong("peer_dns", "%.80q is not in ASCII: if that is the name you mean, write it as DNS does, dns:%s%s", text, strings.TrimSuffix(string(p), p.Base()), ascii)
	}
	return "", wrong("peer_dns", "the DNS name %.80q %v", text, err)
}

// hostIn returns the DNS name in a URL, or before a port or a path. It is empty for any other text.
func hostIn(text string) domain.Pattern {
	if !strings.ContainsAny(text, ":/") {
		return ""
	}
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	u, err := url.Parse(text)
	if err != nil || domain.Pattern(fold.Text(u.Hostname())).Check() != nil {
		return ""
	}
	return domain.Pattern(fold.Text(u.Hostname()))
}

// meantName returns the pattern in a peer that lacks the mark, or has another or quotes around it. It is empty for any other peer.
func meantName(peer string) domain.Pattern {
	_, marked, _ := strings.Cut(strings.Trim(peer, `'"`), ":")
	switch {
	case strings.HasPrefix(peer, "*.") && domain.Pattern(peer).Check() == nil:
		return domain.Pattern(peer)
	case strings.Contains(string(hostIn(peer)), "."):
		return hostIn(peer)
	case strings.Contains(marked, ".") && domain.Pattern(marked).Check() == nil:
		return domain.Pattern(marked)
	}
	return ""
}

func compileDomain(in client.Rule, d policy.Direction) (peerName string, _ *Error) {
	switch {
	case in.PeerGroup != "" || in.CIDR != "" || in.PeerList != "":
		return "", wrong("peer_dns", "a rule has one peer: give only one of cidr, peer_group, peer_list and peer_dns")
	case d != policy.Egress:
		return "", wrong("peer_dns", "only an egress rule can have a DNS name, since a caller shows nothing but its address: admit callers by a CIDR or an address list")
	}
	p, err := ParsePattern(in.PeerDNS)
	if err != nil {
		return "", err
	}
	return domain.Mark + string(p), nil
}
