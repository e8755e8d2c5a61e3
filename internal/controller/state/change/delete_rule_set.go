package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// DeleteRuleSet deletes one of a group's sets, and so revokes the rules that no other holds. The own set stays, empty.
type DeleteRuleSet struct {
	Group model.GroupRef  `cbor:"1,keyasint"`
	Set   model.RuleSetID `cbor:"2,keyasint"`
}

func (d *DeleteRuleSet) check() *model.Error {
	return cmp.Or(d.Group.Check("group"), model.Refusal(cleanRuleSetID(d.Set)))
}

func (d *DeleteRuleSet) weigh(s *scale) { (&PutRuleSet{Group: d.Group, Set: d.Set}).weigh(s) }

func (d *DeleteRuleSet) apply(ed *Editor) *model.Error {
	g, err := ed.editSets(d.Group)
	if err != nil {
		return err
	}
	set, err := cleanRuleSetID(d.Set)
	if err != nil {
		return err
	}
	if g.SetTable.Bit(set) == 0 {
		return model.Refuse(model.CodeNotFound, "set", "group %s has no rule set %s", g.Name, set)
	}
	g.DeleteSet(set)
	return nil
}
