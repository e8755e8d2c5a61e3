package trail

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// valuesLeft are those of a VM's changed values that no detail shows yet.
type valuesLeft []state.Value

func shownValues(values []state.Value, operator bool) valuesLeft {
	return slices.DeleteFunc(slices.Clone(values), func(v state.Value) bool {
		return !operator && (v.Name == state.ValueHost || v.Name == state.ValueTarget || v.Name == state.ValuePinned)
	})
}

// valuesOfVerbs has the names, or the starts of the names, of the values that go with each of a VMChange's verbs.
var valuesOfVerbs = map[string][]string{
	"stop":     {state.ValueForce, state.ValueCrash},
	"reboot":   {state.ValueForce},
	"rescue":   {state.ValueForce, "rescue_"},
	"unrescue": {state.ValueForce, "rescue_"},
	"resize":   {"cpus", "memory_mib"},
	"move":     {state.ValueHost, state.ValuePinned},
	"relabel":  {state.ValueLabel},
}

func (left *valuesLeft) takeFor(verb string) (taken []state.Value) {
	*left = slices.DeleteFunc(*left, func(v state.Value) bool {
		goes := slices.ContainsFunc(valuesOfVerbs[verb], func(start string) bool { return strings.HasPrefix(v.Name, start) })
		if goes {
			taken = append(taken, v)
		}
		return goes
	})
	return taken
}

func (left *valuesLeft) takeAll() (taken []state.Value) {
	taken, *left = *left, nil
	return taken
}

// with adds values to the last detail, and to its text.
func (all *details) with(values []state.Value) {
	if len(values) == 0 {
		return
	}
	d, texts := &(*all)[len(*all)-1], make([]string, len(values))
	whole := strings.HasPrefix(d.Action, "create_") || strings.HasPrefix(d.Action, "delete_")
	for i, v := range values {
		if v.Name == state.ValueURL {
			v.From, v.To = state.Origin(v.From), state.Origin(v.To)
		}
		d.Values, texts[i] = append(d.Values, client.AuditValue{Name: v.Name, From: v.From, To: v.To}), valueText(v, whole)
	}
	d.Text += ": " + strings.Join(texts, ", ")
}

// valueText words a change or, for an object that came or went whole, what it had.
func valueText(v state.Value, whole bool) string {
	label := strings.HasPrefix(v.Name, state.ValueLabel)
	switch {
	case v.Name == state.ValueCrash:
		return v.To
	case v.Name == state.ValueDisk && v.To == "":
		return "erase disk " + v.From
	case v.Name == state.ValueForce:
		return "cut its power"
	case label && (whole || v.From == ""):
		return v.Name + cmp.Or(v.To, v.From)
	case label && v.To == "":
		return "remove " + v.Name + v.From
	case label:
		return fmt.Sprintf("%s%s in place of %q", v.Name, v.To, v.From[1:])
	case whole || v.From == "":
		return v.Name + " " + cmp.Or(v.To, v.From)
	case v.From == "yes":
		return v.Name + " no"
	}
	return fmt.Sprintf("%s from %s to %s", v.Name, v.From, cmp.Or(v.To, "none"))
}

func (all *details) object(c *state.ObjectChange) {
	verb := "update"
	if c.Created {
		verb = "create"
	} else if c.Deleted {
		verb = "delete"
	}
	named := strings.TrimSpace(c.Name + " " + c.ID)
	if c.Name != "" && c.ID != "" {
		named = fmt.Sprintf("%s (%s)", c.Name, c.ID)
	}
	all.add(client.AuditDetail{ID: c.ID, Name: c.Name}, verb+"_"+c.Kind, "%s %s %s", verb, c.Kind, named)
	all.with(c.Values)
}
