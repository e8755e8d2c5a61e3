package ruletext

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestEverySpellingOfADNSNameGivesOneRule(t *testing.T) {
	for typed, want := range map[string]string{
		"dns:pypi.org": "pypi.org", "DNS:PyPI.org": "pypi.org", "dns:pypi.org.": "pypi.org", "dns:*.PyPI.org.": "*.pypi.org",
		"dns:xn--bcher-kva.example": "xn--bcher-kva.example", "dns:_sip._tcp.example.com": "_sip._tcp.example.com", "dns:*.gov": "*.gov",
	} {
		r, err := Parse("egress tcp/443 to " + typed)
		if err != nil {
			t.Fatalf("%s: %v", typed, err)
		}
		asField := r
		asField.PeerDNS = " " + typed[len("dns:"):]
		for _, r := range []client.Rule{r, asField} {
			rule, peer, err := Compile(r)
			if got := Format(DescribeNamed(rule, peer)); err != nil || got != "egress tcp/443 to dns:"+want {
				t.Errorf("%s gives %q (%v)", typed, got, err)
			}
		}
	}
}

func TestABadDNSNameIsRefusedWithItsCause(t *testing.T) {
	for typed, says := range map[string]string{
		"dns:": "empty", "dns:*": "0.0.0.0/0", "dns:*.": "0.0.0.0/0", "dns:.": "empty label", "dns:pypi..org": "empty label", "dns:pypi.org..": "empty label",
		"dns:https://pypi.org/simple/": "write dns:pypi.org,", "dns:pypi.org/simple": "write dns:pypi.org,", "dns:pypi.org:443": "write dns:pypi.org,",
		"https://pypi.org": "write dns:pypi.org", "*.pypi.org": "write dns:*.pypi.org", "dns:.pypi.org": "write dns:*.pypi.org",
		"dns:bücher.example": "dns:xn--bcher-kva.example", "dns:*.bücher.example": "dns:*.xn--bcher-kva.example", "dns:pypi.оrg": "not in ASCII",
		"dns:api-*.github.com": "whole first label", "dns:*.*.com": "whole first label", "dns:**.pypi.org": "whole first label", "dns:a.org,b.org": "holds ','",
		"'dns:*.pypi.org'": "write dns:*.pypi.org", `"dns:pypi.org"`: "write dns:pypi.org", "fqdn:pypi.org": "write dns:pypi.org", "::ffff:192.0.2.1": "not IPv4",
		"dns:192.0.2.1": "CIDR", "dns:192.0.2.0/24": "CIDR", "dns:2001:db8::1": "is an address",
		"dns:" + strings.Repeat("a", 64) + ".org": "over 63", "dns:" + strings.Repeat("a.", 5000) + "org": "253",
	} {
		if _, err := Parse("egress tcp/443 to " + typed); err == nil || !strings.Contains(err.Message, says) || len(err.Message) > 400 {
			t.Errorf("%.80s gives %v, want %q", typed, err, says)
		}
	}
	for says, r := range map[string]client.Rule{
		"only an egress rule": {Direction: client.Ingress, Protocol: client.TCP, PeerDNS: "pypi.org"},
		"one peer":            {Direction: client.Egress, Protocol: client.TCP, PeerDNS: "pypi.org", CIDR: "0.0.0.0/0"},
		"as peer_dns":         {Direction: client.Egress, Protocol: client.TCP, PeerGroup: "dns:pypi.org"},
	} {
		if _, _, err := Compile(r); err == nil || !strings.Contains(err.Message, says) {
			t.Errorf("%+v gives %v, want %q", r, err, says)
		}
	}
}
