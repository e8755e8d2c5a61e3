package state

import "cmp"

// DeleteRuleSet deletes one of a group's sets, and so revokes the rules that no other holds. The own set stays, empty.
type DeleteRuleSet struct {
	Group GroupRef  `cbor:"1,keyasint"`
	Set   RuleSetID `cbor:"2,keyasint"`
}

func (d *DeleteRuleSet) check() *Error {
	return cmp.Or(d.Group.check("group"), refusal(cleanRuleSetID(d.Set)))
}

func (d *DeleteRuleSet) weigh(s *scale) { (&PutRuleSet{Group: d.Group, Set: d.Set}).weigh(s) }

func (d *DeleteRuleSet) apply(ed *editor) *Error {
	g, err := ed.editSets(d.Group)
	if err != nil {
		return err
	}
	set, err := cleanRuleSetID(d.Set)
	if err != nil {
		return err
	}
	if g.sets.bit(set) == 0 {
		return refuse(CodeNotFound, "set", "group %s has no rule set %s", g.Name, set)
	}
	g.deleteSet(set)
	return nil
}
