package view

import (
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func OwnerRole(operator bool) client.Role {
	if operator {
		return client.RoleOperator
	}
	return client.RoleTenant
}

func Block(cal model.Calendar, b *model.Block) client.Block {
	out := ruletext.DescribeBlock(b.Flows)
	out.By, out.Set, out.Since, out.Expires = OwnerRole(b.ByOperator), client.RuleSetID(b.Set), cal.Date(b.Since).Time(), b.Until(cal).Time()
	if b.Description != "" {
		out.Description = &b.Description
	}
	return out
}

// BlockText reads as "the operator's block of egress tcp/25 to 0.0.0.0/0 (spam)".
func BlockText(b client.Block) string {
	text := fmt.Sprintf("the %s's block of %s", b.By, ruletext.FormatBlock(b))
	if b.Set != client.OwnRuleSet {
		text += fmt.Sprintf(" in set %s", b.Set)
	}
	if b.Description != nil {
		text += " (" + *b.Description + ")"
	}
	return text
}
