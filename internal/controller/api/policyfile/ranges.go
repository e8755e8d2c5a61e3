package policyfile

import (
	"go.yaml.in/yaml/v3"

	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Range is one of a tenant's own, as a file gives it.
type Range struct {
	policy.Prefix
	Line int
}

// parseRanges never returns a nil list with no error.
func parseRanges(list *yaml.Node) ([]Range, *Error) {
	if isNull(list) {
		return nil, wrong(list, `ranges has nothing under it: to remove them all, write "ranges: []", or leave the key out to leave them alone`)
	}
	if list.Kind != yaml.SequenceNode {
		return nil, expected(list, `a list of networks, each on a line that begins with "- "`)
	}
	ranges := make([]Range, len(list.Content))
	for i, n := range list.Content {
		text, err := scalar(n)
		if err != nil {
			return nil, err
		}
		network, bad := ruletext.ParseCIDR(text)
		if bad != nil {
			return nil, wrong(n, "%s", bad.Message)
		}
		ranges[i] = Range{network, n.Line}
	}
	return ranges, nil
}

func formatRanges(ranges []Range) (text string) {
	if len(ranges) > 0 {
		text = "ranges:\n"
	}
	for _, r := range ranges {
		text += "  - " + r.String() + "\n"
	}
	return text
}
