package ruletext

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const digits = "0123456789"

// Parse reads and checks a line of the form "ingress TRAFFIC from PEER" or "egress TRAFFIC to PEER", which may end in "until TIME".
func Parse(line string) (client.Rule, *Error) {
	words, term, err := cutTerm(strings.Fields(strings.ToLower(line)))
	if err != nil {
		return client.Rule{}, err
	}
	if len(words) < 4 || (words[len(words)-2] != "from" && words[len(words)-2] != "to") {
		return client.Rule{}, wrong("", `%.80q is not a rule such as "ingress tcp/443 from 0.0.0.0/0" or "egress any to web"`, line)
	}
	direction, link, peer := client.Direction(words[0]), words[len(words)-2], words[len(words)-1]
	r, err := parseTraffic(strings.Join(words[1:len(words)-2], " "))
	if err != nil {
		return r, err
	}
	r.Direction, r.Term = direction, term
	// No group's name is four numbers with dots between, or holds a slash or a colon.
	switch {
	case strings.HasPrefix(peer, policy.ListMark):
		r.PeerList = cmp.Or(ListName(peer), peer)
	case strings.HasPrefix(peer, domain.ServiceMark):
		r.PeerService = cmp.Or(serviceName(peer), domain.ServiceMark)
	case strings.HasPrefix(peer, domain.Mark):
		pattern, _ := ParsePattern(peer) // Compile refuses a bad one.
		r.PeerDNS = cmp.Or(string(pattern), peer)
	case meantName(peer) != "":
		return r, wrong("peer_dns", "%.80q is neither a group nor a CIDR: for a DNS name, write dns:%s", peer, meantName(peer))
	case strings.ContainsAny(peer, "/:") || strings.Count(peer, ".") == 3 && strings.Trim(peer, digits+".") == "":
		r.CIDR = peer
	default:
		r.PeerGroup = client.GroupID(peer)
	}
	if _, _, err := Compile(r); err != nil {
		return r, err
	}
	if want := linkOf(direction); link != want {
		return r, wrong("direction", "an %s rule says %q, not %q: its peer is the other end", direction, want, link)
	}
	return r, nil
}

func linkOf(d client.Direction) string {
	if d == client.Egress {
		return "to"
	}
	return "from"
}

// parseTraffic splits "tcp", "tcp/443", "udp/5000-5100", "icmp/8", "icmp/3/4" or "ip/47".
func parseTraffic(text string) (client.Rule, *Error) {
	name, detail, hasDetail := strings.Cut(text, "/")
	if !hasDetail && isNumber(name) {
		return client.Rule{}, wrong("protocol", "%.20s alone could be a port or a protocol: write tcp/%.20[1]s, udp/%.20[1]s, or ip/%.20[1]s for the IP protocol", name)
	}
	if fold.Text(name) == "ip" && isNumber(fold.Text(detail)) {
		name, detail, hasDetail = detail, "", false
	}
	r := client.Rule{Protocol: client.Protocol(fold.Text(name))}
	proto, err := ParseProtocol(r.Protocol)
	swapped, isName := protocols[fold.Text(detail)]
	switch {
	case isName && HasPorts(swapped):
		return r, wrong("protocol", "the protocol comes first: write %s/%.20s", fold.Text(detail), fold.Text(name))
	case err != nil:
		return r, wrong("protocol", "%.40q is not traffic such as tcp/443, udp/5000-5100, icmp/8 or any", text)
	case !hasDetail:
		return r, nil
	case fold.Text(detail) == "":
		return r, wrong("ports", "nothing follows the slash in %.40q: give a port, or leave the slash out to mean all", text)
	case proto != policy.ICMP:
		r.Ports = client.Ports(fold.Text(detail))
		return r, nil
	}
	fields := []**int{&r.ICMPType, &r.ICMPCode}
	for i, part := range strings.SplitN(detail, "/", len(fields)) {
		n, err := strconv.Atoi(fold.Text(part))
		if err != nil {
			return r, wrong("icmp_type", "%.40q is not icmp/TYPE or icmp/TYPE/CODE, in numbers", text)
		}
		*fields[i] = &n
	}
	return r, nil
}

func isNumber(text string) bool { return text != "" && strings.Trim(text, digits) == "" }

// ParseFlow reads the traffic of a single flow: "tcp/443", or "icmp" for an echo request.
// The port is as in policy.Flow.
func ParseFlow(text string) (proto policy.Proto, port uint16, _ *Error) {
	const echoRequest = 8
	r, err := parseTraffic(text)
	if err != nil {
		return 0, 0, err
	}
	proto, lo, hi, err := compileTraffic(r)
	switch {
	case err != nil:
		return 0, 0, err
	case proto == policy.AnyProto || HasPorts(proto) && lo != hi:
		return 0, 0, wrong("ports", "%.40q covers many flows: give one protocol and port, such as tcp/443", text)
	case proto == policy.ICMP && r.ICMPType == nil:
		lo = policy.ICMPPort(echoRequest, 0)
	}
	return proto, lo, nil
}

// FormatFlow writes what ParseFlow reads.
func FormatFlow(proto policy.Proto, port uint16) string {
	if proto == policy.AnyProto { // In a packet that number is a protocol like any other.
		return "ip/" + strconv.Itoa(int(proto))
	}
	r := policy.Rule{Proto: proto, Hi: math.MaxUint16}
	if HasPorts(proto) || proto == policy.ICMP {
		r.Lo, r.Hi = port, port
	}
	return formatTraffic(Describe(r))
}

// Format writes a rule from Describe as a line that Parse reads. A peer group appears by name, if the rule carries that.
func Format(r client.Rule) string {
	peer := cmp.Or(r.PeerName, string(r.PeerGroup), r.CIDR)
	switch {
	case r.PeerList != "":
		peer = policy.ListMark + r.PeerList
	case r.PeerDNS != "":
		peer = domain.Mark + r.PeerDNS
	case r.PeerService != "":
		peer = domain.ServiceMark + string(r.PeerService)
	}
	return fmt.Sprintf("%s %s %s %s", r.Direction, formatTraffic(r), linkOf(r.Direction), peer) + formatTerm(r.Term)
}

func formatTraffic(r client.Rule) string {
	traffic := string(r.Protocol)
	if isNumber(traffic) {
		traffic = "ip/" + traffic
	}
	if r.Ports != "" {
		traffic += "/" + string(r.Ports)
	}
	for _, n := range []*int{r.ICMPType, r.ICMPCode} {
		if n != nil {
			traffic += "/" + strconv.Itoa(*n)
		}
	}
	return traffic
}
