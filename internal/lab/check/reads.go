package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// searchLimit bounds the search of one object's history, which is exponential in
// its unanswered changes. Reads that it gives up on are not counted as checked.
const searchLimit = 20 * time.Second

// overlap bounds the reads of one object that are checked while they overlap. Those that
// pile up in an outage add little, and each one doubles the search.
const overlap = 4

// object is a group's rules or a VM. Linearizability is local, so each is checked alone.
type object struct {
	group record.Group
	vm    record.VM
}

func objectOf(e *record.Edit) object {
	if editsRules(e) {
		return object{group: e.Group}
	}
	return object{vm: e.VM}
}

// objectState is an object after some writes. The API gave each write its place in
// the order, which leaves only reads and unanswered writes to search for.
type objectState struct {
	writes int // acknowledged ones
	vm     vmState
	rules  []*record.Rule
}

func (o object) facts(s objectState) []record.Edit {
	return append(vmFacts(o.vm, s.vm), ruleFacts(o.group, s.rules)...)
}

func (o object) model(initial objectState, writes []*record.Change) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			s := state.(objectState)
			if read, ok := input.(*record.Read); ok {
				return len(difference(o.facts(s), read.Facts)) == 0, s
			}
			change := input.(*record.Change)
			if change.Outcome != record.Unknown {
				if change != writes[s.writes] {
					return false, s
				}
				s.writes++
			}
			for i := range change.Edits {
				switch e := &change.Edits[i]; {
				case objectOf(e) != o:
				case editsRules(e):
					s.rules = editRules(s.rules, e)
				default:
					s.vm = editVM(s.vm, e)
				}
			}
			return true, s
		},
		Equal: func(a, b any) bool {
			x, y := a.(objectState), b.(objectState)
			return x.writes == y.writes && slices.Equal(x.rules, y.rules) && x.vm.deleted == y.vm.deleted && slices.Equal(x.vm.groups, y.vm.groups)
		},
	}
}

// checkReads checks that the reads and writes of each object that was read are linearizable.
func (t *tenant) checkReads() {
	if len(t.reads) == 0 {
		return
	}
	histories, reads := map[object][]porcupine.Operation{}, map[object]int{}
	slices.SortStableFunc(t.reads, func(a, b *record.Read) int { return cmp.Compare(a.Answered, b.Answered) })
	for _, r := range t.reads {
		o := object{r.Group, r.VM}
		if n := reads[o]; n >= overlap && histories[o][n-overlap].Return >= int64(r.Sent) {
			continue
		}
		histories[o] = append(histories[o], porcupine.Operation{Input: r, Call: int64(r.Sent), Return: int64(r.Answered)})
		reads[o]++
	}
	for _, c := range t.changes {
		op := porcupine.Operation{Input: c, Call: int64(c.Sent), Return: int64(c.Answered)}
		if c.Outcome == record.Unknown {
			op.Return = int64(record.Forever)
		}
		for i := range c.Edits {
			o := objectOf(&c.Edits[i])
			if ops := histories[o]; ops != nil && c.Outcome != record.Initial && ops[len(ops)-1].Input != op.Input {
				histories[o] = append(ops, op)
			}
		}
	}
	inParallel(slices.Collect(maps.Keys(histories)), func(o object) {
		ops := histories[o]
		var initial objectState
		if l := t.groups[o.group]; l != nil {
			initial.rules, _ = l.at(0)
		}
		if l := t.vms[o.vm]; l != nil {
			initial.vm, _ = l.at(0)
			// The controller chose a place that the client never learned.
			if slices.ContainsFunc(l.doubts, func(d doubt) bool { return d.edit.Op == record.CreateVM || d.edit.Op == record.MoveVM }) {
				return
			}
		}
		var writes []*record.Change
		for _, op := range ops[reads[o]:] {
			if c := op.Input.(*record.Change); acknowledged(c) {
				writes = append(writes, c)
			}
		}
		slices.SortFunc(writes, func(a, b *record.Change) int { return cmp.Compare(a.Version, b.Version) })
		switch porcupine.CheckOperationsTimeout(o.model(initial, writes), ops, searchLimit) {
		case porcupine.Illegal:
			t.report(Linearizable, t.id, record.Time(ops[0].Call), "no order of the %d writes explains the %d reads of group %d or VM %d",
				len(ops)-reads[o], reads[o], o.group, o.vm)
		case porcupine.Ok:
			t.update(func(r *Result) { r.ReadsChecked += reads[o] })
		case porcupine.Unknown:
		}
	})
}
