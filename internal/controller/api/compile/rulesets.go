package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func compilePutRuleSet(put *client.PutRuleSet, out *change.Edit) (err error) {
	if put.Rules == nil {
		return frame.Fail(client.CodeInvalid, "rules", "give the set's rules, or [] for none")
	}
	out.PutRuleSet = &change.PutRuleSet{Group: view.GroupRef(put.Group), Set: model.RuleSetID(put.Set)}
	if out.PutRuleSet.Rules, err = compileRules(put.Rules); err != nil {
		return err
	}
	out.IfVersion, err = view.ParseETag(put.IfMatch)
	return err
}

func compileDeleteRuleSet(d *client.DeleteRuleSet, out *change.Edit) (err error) {
	out.DeleteRuleSet = &change.DeleteRuleSet{Group: view.GroupRef(d.Group), Set: model.RuleSetID(d.Set)}
	out.IfVersion, err = view.ParseETag(d.IfMatch)
	return err
}
