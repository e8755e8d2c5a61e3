package rules

import (
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A policy file that has address lists has them all. One with no such key leaves them alone, and its rules may name any.

// putLists comes before the plan's other edits. It returns the peer names of the lists that the tenant is to have.
func (p *plan) putLists(file []policyfile.List) (kept map[string]bool, _ error) {
	kept = map[string]bool{}
	if quota := p.current.tenant.Quotas.ListLimit(); len(file) > max(quota, len(p.current.lists)) {
		return nil, atLine(0, frame.Fail(client.CodeQuota, "", "the file has %d address lists, and the quota is %d; ask the operator for more", len(file), quota))
	}
	for _, want := range file {
		kept[policy.ListMark+want.Name] = true
		matches := func(l *model.AddressList) bool {
			return l.Name == want.Name && l.Description == want.Description && slices.Equal(l.Entries, want.Entries)
		}
		if !slices.ContainsFunc(p.current.lists, matches) {
			p.add(want.Line, change.Edit{PutList: &change.PutList{Name: want.Name, Entries: want.Entries, Description: &want.Description}})
		}
	}
	for _, l := range p.current.lists {
		if file == nil {
			kept[l.PeerName()] = true
		} else if !kept[l.PeerName()] {
			p.add(0, change.Edit{DeleteList: &change.DeleteList{Name: l.Name}})
		}
	}
	return kept, nil
}

func noListInFile(rule policyfile.Rule, file *policyfile.File) error {
	if file.Lists == nil {
		return atLine(rule.Line, frame.Fail(client.CodeNotFound, "", "there is no address list %.80q: add it to the file under address_lists, or put it first", rule.PeerList))
	}
	return atLine(rule.Line, frame.Fail(client.CodeInvalid, "", "the file has no address list %.80q: add it, or change the rule", rule.PeerList))
}
