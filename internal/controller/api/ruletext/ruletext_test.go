package ruletext

import (
	"strings"
	"testing"
)

var spellings = map[string]string{
	"ingress tcp/443 from 0.0.0.0/0":            "ingress tcp/443 from 0.0.0.0/0",
	" Ingress\tTCP/443  FROM Web\r":             "ingress tcp/443 from web",
	"ingress 6 / 80 – 90 from\u00a0192.0.2.1":   "ingress tcp/80-90 from 192.0.2.1/32",
	"egress all to 10.0.0.0/8":                  "egress any to 10.0.0.0/8",
	"egress udp/0-65535 to 2024":                "egress udp to 2024",
	"egress udp/0 to to":                        "egress udp/0 to to",
	"ingress icmp/0 from G-0000000A":            "ingress icmp/0 from g-0000000a",
	"ingress 1/3/4 from web":                    "ingress icmp/3/4 from web",
	"ingress icmp/255/255 from 255.255.255.255": "ingress icmp/255/255 from 255.255.255.255/32",
	"egress gre to web":                         "egress ip/47 to web",
}

var mistakes = map[string]string{
	"":                                "not a rule",
	"tcp/443 from web":                "not a rule",
	"inbound tcp/443 from web":        "ingress or egress",
	"ingress tcp/443 to web":          `says "from"`,
	"ingress 443/tcp from web":        "write tcp/443",
	"ingress 22 from web":             "tcp/22",
	"ingress tcp 443 from web":        "such as tcp/443",
	"ingress tcp/ from web":           "nothing follows",
	"ingress tcp/80,443 from web":     "one rule for each",
	"ingress tcp/-1 from web":         "0 to 65535",
	"ingress any/8080 from web":       "has no ports",
	"ingress icmp/256 from web":       "0 to 255",
	"ingress icmp/echo from web":      "in numbers",
	"ingress tcp from 10.0.0.1/8":     "10.0.0.1/32",
	"ingress tcp from 010.0.0.1":      "not an IPv4 block",
	"ingress tcp from 0.0.0.0":        "0.0.0.0/0",
	"ingress tcp from ::ffff:1.2.3.4": "not IPv4",
}

// canonical takes a line through every form and back.
func canonical(t *testing.T, line string) (string, *Error) {
	parsed, err := Parse(line)
	if err != nil {
		return "", err
	}
	rule, peer, err := Compile(parsed)
	if err != nil || rule.Lo > rule.Hi {
		t.Fatalf("%q parses, and compiles to %+v, %v", line, rule, err)
	}
	described := Describe(rule)
	described.PeerName = peer
	written := Format(described)
	parsed, err = Parse(written)
	if again, samePeer, _ := Compile(parsed); err != nil || again != rule || samePeer != peer {
		t.Fatalf("%q is %+v, but is written as %q, which is %+v, %v", line, rule, written, again, err)
	}
	return written, nil
}

func TestSpellings(t *testing.T) {
	for line, want := range spellings {
		if got, err := canonical(t, line); got != want {
			t.Errorf("%q gives %q, %v; want %q", line, got, err, want)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for line, want := range mistakes {
		if got, err := canonical(t, line); err == nil || !strings.Contains(err.Message, want) {
			t.Errorf("%q gives %q, %v; want an error that says %q", line, got, err, want)
		}
	}
}

func TestAFlowIsOnePort(t *testing.T) {
	for text, want := range map[string]int{"tcp/443": 443, "UDP/0": 0, "icmp": 8 << 8, "icmp/3/4": 3<<8 | 4, "tcp": -1, "tcp/1-2": -1, "any": -1} {
		if _, port, err := ParseFlow(text); (err != nil) != (want < 0) || err == nil && int(port) != want {
			t.Errorf("%q gives %d, %v; want %d", text, port, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, lines := range []map[string]string{spellings, mistakes} {
		for line := range lines {
			f.Add(line)
		}
	}
	f.Fuzz(func(t *testing.T, line string) {
		if _, err := canonical(t, line); err != nil && len(err.Message) > 1000 {
			t.Errorf("the error repeats %d bytes of input", len(err.Message))
		}
	})
}

func FuzzParseBlock(f *testing.F) {
	for _, line := range []string{"198.51.100.7", "egress tcp/25", "icmp/8 with 192.0.2.0/24", "UDP/1-9 to 192.0.2.7 until 2030-03-01t14:00:00.5+01:00", "192.0.2.7 until 9999-12-31T23:00:00-05:00"} {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		parsed, err := ParseBlock(line)
		if err != nil {
			return
		}
		flows, _ := CompileBlock(parsed)
		described := DescribeBlock(flows)
		described.Term = parsed.Term
		again, err := ParseBlock(FormatBlock(described))
		if same, _ := CompileBlock(again); err != nil || same != flows || !again.Expires.Equal(parsed.Expires) {
			t.Errorf("%q is written as %q, which is %+v, %v", line, FormatBlock(described), again, err)
		}
	})
}
