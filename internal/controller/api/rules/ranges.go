package rules

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// reachRanges takes the tenant's ranges to those of a file that speaks of them.
func (p *plan) reachRanges(wanted []policyfile.Range) error {
	if wanted == nil {
		return nil
	}
	if len(wanted) > model.MaxRanges {
		return atLine(wanted[model.MaxRanges].Line, frame.Fail(client.CodeQuota, "", "the file has %d ranges, and no quota lets a tenant have more than %d", len(wanted), model.MaxRanges))
	}
	has := p.current.tenant.Ranges
	for _, r := range has {
		if !slices.ContainsFunc(wanted, func(w policyfile.Range) bool { return w.Prefix == r }) {
			p.add(0, change.Edit{RemoveRange: &r})
		}
	}
	for _, r := range wanted {
		if !slices.Contains(has, r.Prefix) {
			p.add(r.Line, change.Edit{AddRange: &r.Prefix})
		}
	}
	return nil
}

func rangesInFile(ranges model.Ranges) (listed []policyfile.Range) {
	for _, r := range ranges {
		listed = append(listed, policyfile.Range{Prefix: r})
	}
	return listed
}

// rangeLines says what each range that comes or goes does to access.
func rangeLines(c *model.RangeChange) (lines []string) {
	c.Walk(func(r policy.Prefix, by int) {
		if by > 0 {
			lines = append(lines, fmt.Sprintf("add range %s, which closes the outside at those addresses", r))
		} else {
			lines = append(lines, fmt.Sprintf("remove range %s, so that rules reach the outside at those addresses, unless the operator or another range closes them", r))
		}
	})
	return lines
}
