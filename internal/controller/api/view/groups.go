package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Tagged is a JSON answer that a conditional write can refer to.
type Tagged[T any] struct {
	ETag string `header:"ETag"`
	Body T
}

func Rule(st *store.View, g *model.Group, r policy.Rule) client.Rule {
	return NamedRule(st, g, r, st.PeerName(g.Tenant, r.Peer))
}

// NamedRule is Rule, given the name of its peer.
func NamedRule(st *store.View, g *model.Group, r policy.Rule, peer string) client.Rule {
	out := ruletext.DescribeNamed(r, peer)
	out.ID = client.RuleID(model.RuleID(g.ID, r).String())
	out.Expires = st.Calendar().Until(g.Expires(r)).Time()
	if text := g.RuleDescription(r); text != "" {
		out.Description = new(text)
	}
	return out
}
