package compile

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// Blocks never returns a nil list. Only one that replaces a set may be empty.
func Blocks(in *client.BlockList, replaces bool) (*change.BlockList, error) {
	out := &change.BlockList{Set: model.RuleSetID(in.Set), SpareVMs: !in.CoverOwnVMs}
	switch cmp.Or(client.Role(fold.Text(in.By)), in.By) {
	case "":
	case client.RoleTenant:
		out.By = model.RoleTenant
	case client.RoleOperator:
		out.By = model.RoleOperator
	default:
		return out, frame.Fail(client.CodeInvalid, "by", "%.40q is neither tenant nor operator", in.By)
	}
	if in.Blocks == nil || len(in.Blocks) == 0 && !replaces {
		return out, frame.Fail(client.CodeInvalid, "blocks", "give some blocks; only a list that replaces a set can be []")
	}
	for i, b := range in.Blocks {
		spec, err := Block(b)
		if err != nil {
			return out, frame.Under(fmt.Sprintf("blocks[%d]", i), err)
		}
		out.Blocks = append(out.Blocks, spec)
	}
	return out, nil
}

func Block(b client.Block) (model.BlockSpec, *client.Error) {
	flows, bad := ruletext.CompileBlock(b)
	if bad != nil {
		return model.BlockSpec{}, frame.Fail(client.CodeInvalid, bad.Field, "%s", bad.Message)
	}
	term, err := compileTerm(b.Term)
	return model.BlockSpec{Flows: flows, Description: b.Description, Term: term}, err
}
