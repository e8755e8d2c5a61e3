package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// noteOpenEgress says when a new rule for a DNS name confines nobody, since its group, or the one that VMs get by default, lets the same traffic go anywhere.
func (s *Session) noteOpenEgress(ctx context.Context, edits []client.Edit) {
	i := slices.IndexFunc(edits, func(e client.Edit) bool { return e.AddRule != nil && e.AddRule.Rule.PeerDNS != "" })
	if i < 0 {
		return
	}
	added := edits[i].AddRule
	anywhere, _, _ := ruletext.Compile(added.Rule) // It has been parsed, and a name leaves the CIDR zero.
	replaces := slices.ContainsFunc(edits, func(e client.Edit) bool { return e.RemoveRule != nil })
	var own client.GroupID
	for _, ref := range []client.GroupID{added.Group, "default"} {
		g, err := s.Tenant.Group(ctx, ref)
		if err != nil || g.ID == own {
			return
		}
		if own == "" {
			own = g.ID
		}
		for _, r := range g.Rules {
			if held, _, _ := ruletext.Compile(r); r.CIDR != "" && held.Covers(&anywhere) && (!replaces || g.ID != own) {
				fmt.Fprintf(s.ErrOrStderr(), "group %s allows %s, so no rule for a DNS name confines a VM that is in it\n", g.Name, ruletext.Format(r))
				return
			}
		}
	}
}
