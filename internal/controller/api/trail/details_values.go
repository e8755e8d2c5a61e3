package trail

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// valuesLeft are those of a VM's changed values that no detail shows yet.
type valuesLeft []model.Value

func shownValues(values []model.Value, operator bool) valuesLeft {
	return slices.DeleteFunc(slices.Clone(values), func(v model.Value) bool {
		return !operator && (v.Name == model.ValueHost || v.Name == model.ValueTarget || v.Name == model.ValuePinned)
	})
}

// valuesOfVerbs has the names, or the starts of the names, of the values that go with each of a VMChange's verbs.
var valuesOfVerbs = map[string][]string{
	"stop":     {model.ValueForce, model.ValueCrash},
	"reboot":   {model.ValueForce},
	"rescue":   {model.ValueForce, "rescue_"},
	"unrescue": {model.ValueForce, "rescue_"},
	"resize":   {"cpus", "memory_mib"},
	"move":     {model.ValueHost, model.ValuePinned},
	"relabel":  {model.ValueLabel},
}

func (left *valuesLeft) takeFor(verb string) (taken []model.Value) {
	*left = slices.DeleteFunc(*left, func(v model.Value) bool {
		goes := slices.ContainsFunc(valuesOfVerbs[verb], func(start string) bool { return strings.HasPrefix(v.Name, start) })
		if goes {
			taken = append(taken, v)
		}
		return goes
	})
	return taken
}

func (left *valuesLeft) takeAll() (taken []model.Value) {
	taken, *left = *left, nil
	return taken
}

// with adds values to the last detail, and to its text.
func (all *details) with(values []model.Value) {
	if len(values) == 0 {
		return
	}
	d, texts := &(*all)[len(*all)-1], make([]string, len(values))
	whole := strings.HasPrefix(d.Action, "create_") || strings.HasPrefix(d.Action, "delete_")
	for i, v := range values {
		if v.Name == model.ValueURL {
			v.From, v.To = model.Origin(v.From), model.Origin(v.To)
		}
		d.Values, texts[i] = append(d.Values, client.AuditValue{Name: v.Name, From: v.From, To: v.To}), valueText(v, whole)
	}
	d.Text += ": " + strings.Join(texts, ", ")
}

// valueText words a change or, for an object that came or went whole, what it had.
func valueText(v model.Value, whole bool) string {
	label := strings.HasPrefix(v.Name, model.ValueLabel)
	switch {
	case v.Name == model.ValueCrash:
		return v.To
	case v.Name == model.ValueDisk && v.To == "":
		return "erase disk " + v.From
	case v.Name == model.ValueForce:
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

func (all *details) object(c *model.ObjectChange) {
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
