package policyfile

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// List is an address list as a file gives it. Its name is folded.
type List struct {
	Name, Description string
	Entries           policy.Networks
	Line              int
}

// parseLists never returns a nil list with no error.
func parseLists(n *yaml.Node) ([]List, *Error) {
	if isNull(n) {
		return nil, wrong(n, `address_lists has nothing under it: to delete them all, write "address_lists: {}", or leave the key out to leave them alone`)
	}
	lists, lineOf := []List{}, map[string]int{}
	err := eachPair(n, func(name, body *yaml.Node) *Error {
		l, err := parseList(name, body)
		if line := lineOf[l.Name]; line != 0 {
			return wrong(name, "%.80q was already given on line %d: merge the two", l.Name, line)
		}
		lists, lineOf[l.Name] = append(lists, l), l.Line
		return err
	})
	return lists, err
}

// parseList takes the entries alone, or with a description.
func parseList(name, body *yaml.Node) (l List, err *Error) {
	l = List{Name: ruletext.ListName(name.Value), Line: name.Line}
	f := map[string]*yaml.Node{"entries": body}
	if body.Kind == yaml.MappingNode {
		if f, err = fields(body, "description", "entries"); err != nil {
			return l, err
		}
	}
	if isNull(f["entries"]) {
		return l, wrong(name, `address list %.80s has no entries: give them, or write "entries: []" for an empty list`, l.Name)
	}
	if f["entries"].Kind != yaml.SequenceNode {
		return l, expected(f["entries"], `a list of addresses and networks, each on a line that begins with "- "`)
	}
	entries := make([]policy.Prefix, len(f["entries"].Content))
	for i, n := range f["entries"].Content {
		text, err := scalar(n)
		if err != nil {
			return l, err
		}
		var bad *ruletext.Error
		if entries[i], bad = ruletext.ParseCIDR(text); bad != nil {
			return l, wrong(n, "%s", bad.Message)
		}
	}
	l.Entries = policy.NetworksOf(entries...)
	l.Description, err = scalar(f["description"])
	return l, err
}

func formatLists(lists []List, escaped string) string {
	if len(lists) == 0 {
		return ""
	}
	var out strings.Builder
	out.WriteString("address_lists:\n")
	for _, l := range lists {
		fmt.Fprintf(&out, "  %s:\n", quote(l.Name, ""))
		if l.Description != "" {
			fmt.Fprintf(&out, "    description: %s\n", quote(l.Description, escaped))
		}
		if len(l.Entries) == 0 {
			out.WriteString("    entries: []\n")
			continue
		}
		out.WriteString("    entries:\n")
		for entry := range l.Entries.All {
			fmt.Fprintf(&out, "      - %s\n", entry)
		}
	}
	return out.String()
}
