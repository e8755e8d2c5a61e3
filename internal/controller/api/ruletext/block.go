package ruletext

import (
	"cmp"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const anywhere = "0.0.0.0/0"

// directionsByLink has the word that comes before a block's addresses, which also says who opens the flow.
var directionsByLink = map[string]client.Direction{"from": client.Ingress, "to": client.Egress, "with": client.Both}

// IsDirection reports whether a word is one that a block can begin with.
func IsDirection(word string) bool {
	d := client.Direction(fold.Text(word))
	return d == client.Ingress || d == client.Egress || d == client.Both
}

// IsLink reports whether a word is one that comes before a block's addresses.
func IsLink(word string) bool { return directionsByLink[fold.Text(word)] != "" }

// IsAddress reports whether a word of a block is meant as an address or a network, valid or not.
func IsAddress(word string) bool { return strings.ContainsAny(word, ".:") }

// ParseBlock reads and checks a line of the form "[DIRECTION] [TRAFFIC] [from|to|with] [CIDR] [until TIME]".
// It must have a CIDR, or else both a direction and traffic, so that no slip blocks everything.
func ParseBlock(line string) (client.Block, *Error) {
	words, term, err := cutTerm(strings.Fields(strings.ToLower(line)))
	if err != nil {
		return client.Block{}, err
	}
	var direction, linked client.Direction
	var cidr string
	if len(words) > 0 && IsDirection(words[0]) {
		direction, words = client.Direction(words[0]), words[1:]
	}
	if last := len(words) - 1; last >= 0 && IsAddress(words[last]) {
		cidr, words = words[last], words[:last]
		if last > 0 && IsLink(words[last-1]) {
			linked, words = directionsByLink[words[last-1]], words[:last-1]
		}
	}
	switch {
	case len(words) > 1 || cidr == "" && (direction == "" || len(words) == 0):
		return client.Block{}, wrong("", `%.80q is not a block such as "198.51.100.7", "egress tcp/25" or "tcp/22 from 192.0.2.0/24"; a block names addresses, and never a group`, line)
	case direction != "" && linked != "" && direction != linked:
		return client.Block{}, wrong("direction", `%.80q has two directions: ingress goes with "from", egress with "to", and both with "with"`, line)
	}
	r, err := parseTraffic(append(words, string(client.Any))[0])
	if err != nil {
		return client.Block{}, err
	}
	r.Direction, r.CIDR, r.Term = cmp.Or(direction, linked, client.Both), cmp.Or(cidr, anywhere), term
	_, err = CompileBlock(blockOf(r))
	return blockOf(r), err
}

// FormatBlock writes a block from DescribeBlock as a line that ParseBlock reads.
func FormatBlock(b client.Block) string {
	switch {
	case b.Direction != client.Both:
		return Format(ruleOf(b))
	case b.Protocol == client.Any:
		return b.CIDR + formatTerm(b.Term)
	}
	return formatTraffic(ruleOf(b)) + " with " + b.CIDR + formatTerm(b.Term)
}

// CompileBlock checks a block.
func CompileBlock(in client.Block) (policy.Block, *Error) {
	direction := client.Direction(cmp.Or(fold.Text(in.Direction), string(client.Both)))
	switch {
	case !IsDirection(string(direction)):
		return policy.Block{}, wrong("direction", "the direction %.40q is unknown: use ingress, egress or both", in.Direction)
	case in.CIDR == "":
		return policy.Block{}, wrong("cidr", "the block has no cidr: give an address or a network (0.0.0.0/0 means anywhere)")
	}
	in.Protocol = cmp.Or(in.Protocol, client.Any)
	if direction == client.Both {
		in.Direction = client.Ingress
	}
	r, _, err := Compile(ruleOf(in))
	if direction == client.Both {
		r.Direction = policy.Both
	}
	if err == nil && r.Proto == policy.ICMP && policy.IsICMPError(uint8(r.Lo>>8)) {
		err = wrong("icmp_type", "an ICMP error passes with the flow that it quotes, so no block of its type could stop it: block that flow")
	}
	return r.Block(), err
}

// DescribeBlock gives a block its one canonical API form.
func DescribeBlock(b policy.Block) client.Block {
	out := blockOf(Describe(b.Rule()))
	if b.Direction == policy.Both {
		out.Direction = client.Both
	}
	return out
}

func ruleOf(b client.Block) client.Rule {
	return client.Rule{Direction: b.Direction, Protocol: b.Protocol, Ports: b.Ports, ICMPType: b.ICMPType, ICMPCode: b.ICMPCode, CIDR: b.CIDR, Term: b.Term}
}

func blockOf(r client.Rule) client.Block {
	return client.Block{Direction: r.Direction, Protocol: r.Protocol, Ports: r.Ports, ICMPType: r.ICMPType, ICMPCode: r.ICMPCode, CIDR: r.CIDR, Term: r.Term}
}
