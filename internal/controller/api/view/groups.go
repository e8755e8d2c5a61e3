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
	out := ruletext.DescribeNamed(r, st.PeerName(g.Tenant, r.Peer))
	out.ID = client.RuleID(model.RuleID(g.ID, r).String())
	out.Expires = st.Calendar().Until(g.Expires(r)).Time()
	if text := g.RuleDescription(r); text != "" {
		out.Description = &text
	}
	return out
}
