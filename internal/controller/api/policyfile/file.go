// Package policyfile reads and writes the file that holds a tenant's groups and rules.
//
//	groups:
//	  web:
//	    description: public front ends
//	    rules:
//	      - ingress tcp/443 from 0.0.0.0/0
//	      - {rule: ingress tcp/22 from 192.0.2.0/24, description: the office}
//	      - {direction: egress, protocol: tcp, ports: 5432, peer_group: db}
//	      - ingress tcp/22 from 198.51.100.7 until 2030-03-01T14:00:00Z
//	      - ingress tcp/8443 from @partners
//	address_lists:
//	  partners: [192.0.2.128/25, 198.51.100.9]
//	ranges: [10.0.0.0/16]
//	blocks:
//	  - 203.0.113.0/24
//
// JSON is YAML, so it needs no reader of its own.
package policyfile

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// File is what a file holds.
type File struct {
	Groups []Group
	// Lists is nil if the file does not speak of them.
	Lists []List
	// Ranges is nil likewise.
	Ranges []Range
	// Blocks is nil if the file has no list of them.
	Blocks     []client.Block
	BlocksLine int
}

// Group is a group as a file gives it. Line is zero unless it was read from one.
type Group struct {
	Name, Description string
	Rules             []Rule
	Line              int
}

// Rule is a rule that ruletext.Compile accepts.
type Rule struct {
	client.Rule
	Line int
}

// Error says what is wrong with a file, and where.
type Error struct {
	Line    int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Message) }

func wrong(n *yaml.Node, format string, args ...any) *Error {
	return &Error{Line: n.Line, Message: fmt.Sprintf(format, args...)}
}

// Parse reads a file. Applying a file deletes what it leaves out, so nothing in it is ever skipped:
// an empty file, a second document, and a repeated or unknown key are all errors.
func Parse(text string) (*File, *Error) {
	admitted, err := admit(text)
	if err == nil {
		err = checkMargins(admitted)
	}
	if err != nil {
		return nil, err
	}
	file, err := parse(admitted)
	if err != nil {
		return nil, blame(err, admitted)
	}
	return file, nil
}

func parse(text string) (*File, *Error) {
	documents, invalid := decode(text)
	switch {
	case invalid != nil:
		return nil, syntaxError(invalid, text)
	case len(documents) == 0:
		return nil, &Error{Line: 1, Message: `the file is empty: to delete all groups, write "groups: {}"`}
	case len(documents) > 1:
		return nil, wrong(documents[1], "a second document starts here: put all the groups in one")
	}
	root := documents[0]
	top, err := fields(root, "groups", "address_lists", "ranges", "blocks")
	if err != nil {
		return nil, err
	}
	if top["groups"] == nil || isNull(top["groups"]) {
		return nil, wrong(root, `the file lists no groups: to delete them all, write "groups: {}"`)
	}
	file := new(File)
	err = eachPair(top["groups"], func(key, value *yaml.Node) *Error {
		g, err := parseGroup(key, value)
		file.Groups = append(file.Groups, g)
		return err
	})
	if lists := top["address_lists"]; lists != nil && err == nil {
		file.Lists, err = parseLists(lists)
	}
	if list := top["ranges"]; list != nil && err == nil {
		file.Ranges, err = parseRanges(list)
	}
	if list := top["blocks"]; list != nil && err == nil {
		file.BlocksLine = list.Line
		file.Blocks, err = parseBlocks(list)
	}
	return file, err
}

func parseGroup(name, body *yaml.Node) (Group, *Error) {
	g := Group{Name: strings.TrimSpace(name.Value), Line: name.Line}
	f, err := fields(body, "description", "rules")
	if err != nil {
		return g, err
	}
	if g.Description, err = scalar(f["description"]); err != nil || isNull(f["rules"]) {
		return g, err
	}
	if f["rules"].Kind != yaml.SequenceNode {
		return g, expected(f["rules"], `a list of rules, each on a line that begins with "- "`)
	}
	for _, n := range f["rules"].Content {
		r, err := parseRule(n)
		if err != nil {
			return g, err
		}
		g.Rules = append(g.Rules, Rule{r, n.Line})
	}
	return g, nil
}

// partKeys are those of a rule that is given part by part.
var partKeys = []string{"direction", "protocol", "ports", "icmp_type", "icmp_code", "cidr", "peer_group", "peer_list", "peer_dns", "peer_service"}

func parseRule(n *yaml.Node) (r client.Rule, _ *Error) {
	if n.Kind == yaml.ScalarNode {
		return parseLine(n)
	}
	f, err := fields(n, append([]string{"rule", "description", "expires"}, partKeys...)...)
	if err != nil {
		return r, err
	}
	description, err := scalar(f["description"])
	switch {
	case err != nil:
	case f["rule"] == nil:
		r, err = parseParts(n, f)
	case slices.ContainsFunc(partKeys, func(key string) bool { return f[key] != nil }):
		err = wrong(n, "the rule is given both as a line and part by part: keep one")
	default:
		r, err = parseLine(f["rule"])
	}
	if description != "" {
		r.Description = &description
	}
	if n := f["expires"]; n != nil && err == nil {
		r.Term, err = parseExpiry(n, r.Term)
	}
	return r, err
}

func parseExpiry(n *yaml.Node, inLine client.Term) (client.Term, *Error) {
	term, bad := ruletext.ParseExpiry(n.Value)
	switch {
	case bad != nil:
		return term, wrong(n, "%s", bad.Message)
	case !inLine.Expires.IsZero():
		return term, wrong(n, "the rule's end is given both in its line and as expires: keep one")
	}
	return term, nil
}

func parseLine(n *yaml.Node) (client.Rule, *Error) {
	line, err := scalar(n)
	if err != nil {
		return client.Rule{}, err
	}
	r, bad := ruletext.Parse(line)
	if bad != nil {
		return r, wrong(n, "%s", bad.Message)
	}
	return r, nil
}

func parseParts(n *yaml.Node, f map[string]*yaml.Node) (r client.Rule, err *Error) {
	var icmpType, icmpCode string
	targets := map[string]*string{
		"direction": (*string)(&r.Direction), "protocol": (*string)(&r.Protocol), "ports": (*string)(&r.Ports),
		"icmp_type": &icmpType, "icmp_code": &icmpCode, "cidr": &r.CIDR, "peer_group": (*string)(&r.PeerGroup), "peer_list": &r.PeerList, "peer_dns": &r.PeerDNS,
		"peer_service": (*string)(&r.PeerService),
	}
	for _, key := range partKeys {
		if *targets[key], err = scalar(f[key]); err != nil {
			return r, err
		}
		if f[key] != nil && *targets[key] == "" {
			return r, wrong(f[key], "%s has no value: give it one, or leave the key out", key)
		}
	}
	if r.ICMPType, err = number(f["icmp_type"], icmpType); err != nil {
		return r, err
	}
	if r.ICMPCode, err = number(f["icmp_code"], icmpCode); err != nil {
		return r, err
	}
	if _, _, err := ruletext.Compile(r); err != nil {
		if f[err.Field] != nil {
			n = f[err.Field]
		}
		return r, wrong(n, "%s", err.Message)
	}
	return r, nil
}

func number(n *yaml.Node, text string) (*int, *Error) {
	if n == nil {
		return nil, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil {
		return nil, expected(n, "a whole number")
	}
	return &value, nil
}

func isNull(n *yaml.Node) bool { return n == nil || n.Tag == "!!null" }

func expected(n *yaml.Node, what string) *Error {
	if n.Kind == yaml.AliasNode {
		// A few aliases can stand for billions of rules.
		return wrong(n, "aliases are not read: put the shared rules in a group of their own")
	}
	return wrong(n, "expected %s", what)
}

func scalar(n *yaml.Node) (string, *Error) {
	switch {
	case isNull(n):
		return "", nil
	case n.Kind != yaml.ScalarNode:
		return "", expected(n, "a single value")
	case len(n.Value) > maxValue:
		return "", tooLong(n.Line)
	}
	return strings.TrimSpace(n.Value), nil
}

// eachPair visits a mapping, whose keys must differ in more than letter case.
func eachPair(n *yaml.Node, visit func(key, value *yaml.Node) *Error) *Error {
	if isNull(n) {
		return nil
	}
	if n.Kind != yaml.MappingNode {
		return expected(n, `lines of the form "name: value"`)
	}
	seen := map[string]int{}
	for pair := range slices.Chunk(n.Content, 2) {
		key := pair[0]
		if key.Kind != yaml.ScalarNode {
			return expected(key, "a name")
		}
		if len(key.Value) > maxValue {
			return tooLong(key.Line)
		}
		if line := seen[fold.Text(key.Value)]; line != 0 {
			return wrong(key, "%.80q was already given on line %d: merge the two", key.Value, line)
		}
		seen[fold.Text(key.Value)] = key.Line
		if err := visit(key, pair[1]); err != nil {
			return err
		}
	}
	return nil
}

func fields(n *yaml.Node, known ...string) (map[string]*yaml.Node, *Error) {
	found := map[string]*yaml.Node{}
	return found, eachPair(n, func(key, value *yaml.Node) *Error {
		if strings.HasPrefix(fold.Text(key.Value), "ttl") {
			return wrong(key, `a ttl would begin again each time that the file is applied: end the line with a time, as in "until 2030-03-01T14:00:00Z"`)
		}
		if !slices.Contains(known, fold.Text(key.Value)) {
			return wrong(key, "%.80q is not a key here: use %s, and check the indentation", key.Value, strings.Join(known, ", "))
		}
		found[fold.Text(key.Value)] = value
		return nil
	})
}
