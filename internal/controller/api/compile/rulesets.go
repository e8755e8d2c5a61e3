package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

func compilePutRuleSet(put *client.PutRuleSet, out *state.Edit) (err error) {
	if put.Rules == nil {
		return frame.Fail(client.CodeInvalid, "rules", "give the set's rules, or [] for none")
	}
	out.PutRuleSet = &state.PutRuleSet{Group: view.GroupRef(put.Group), Set: state.RuleSetID(put.Set)}
	if out.PutRuleSet.Rules, err = compileRules(put.Rules); err != nil {
		return err
	}
	out.IfVersion, err = view.ParseETag(put.IfMatch)
	return err
}

func compileDeleteRuleSet(d *client.DeleteRuleSet, out *state.Edit) (err error) {
	out.DeleteRuleSet = &state.DeleteRuleSet{Group: view.GroupRef(d.Group), Set: state.RuleSetID(d.Set)}
	out.IfVersion, err = view.ParseETag(d.IfMatch)
	return err
}
