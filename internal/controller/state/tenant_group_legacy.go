package state

// Release 0.3.1 let a program leave a mark on a group, to tell later whether the rules were still its own. Rule sets have
// replaced that. A change of the mark alone raised the group's version, so the replay of such a log must still follow it.

// setMark applies the mark of an old command. Nil keeps the group's.
func (g *Group) setMark(mark *string) (err *Error) {
	if mark != nil {
		g.mark, err = cleanText("rules_owner", *mark, MaxTextLength)
	}
	return err
}

// onlyMarkDiffers picks out a change that the trail has nothing to say of.
func onlyMarkDiffers(d Diff[Group]) bool {
	if d.Before == nil || d.After == nil || d.Before.mark == d.After.mark {
		return false
	}
	unmarked := *d.After
	unmarked.mark = d.Before.mark
	return sameGroup(d.Before, &unmarked)
}

// dropMarks is all that groups need of the migration, since the rules that a group has are already its own set.
func (w *write) dropMarks() {
	for _, g := range byKey(&w.groups) {
		if g.mark != "" {
			unmarked := *g
			unmarked.mark = ""
			w.groups.Set(w.gen, g.ID, &unmarked)
		}
	}
}
