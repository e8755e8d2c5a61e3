package importer

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
)

// A copier sets a live value from an old one. The two share no memory afterwards.
type copier func(to, from reflect.Value)

// copyAs fails, whatever the values are, if a field that is not replaced has no live one of the same number and shape.
func copyAs[Live, Old any](old *Old, replaced []string) (*Live, error) {
	p := planner{replaced: replaced, met: map[string]bool{}}
	copyAll := p.plan(reflect.TypeFor[Live](), reflect.TypeFor[Old](), "the state")
	for _, name := range replaced {
		if !p.met[name] {
			p.faults = append(p.faults, fmt.Errorf("a conversion replaces %s, which no copied record has", name))
		}
	}
	if err := errors.Join(p.faults...); err != nil {
		return nil, err
	}
	live := new(Live)
	copyAll(reflect.ValueOf(live).Elem(), reflect.ValueOf(old).Elem())
	return live, nil
}

type planner struct {
	replaced []string
	met      map[string]bool
	faults   []error
}

func (p *planner) plan(live, old reflect.Type, name string) copier {
	if live.Kind() != old.Kind() || old.Kind() == reflect.Array && live.Len() != old.Len() {
		p.faults = append(p.faults, fmt.Errorf("%s cannot be copied to a %s, and no conversion replaces it", name, live))
		return nil
	}
	switch old.Kind() {
	case reflect.Struct:
		return p.planStruct(live, old)
	case reflect.Pointer:
		item := p.plan(live.Elem(), old.Elem(), name)
		return func(to, from reflect.Value) {
			if !from.IsNil() {
				to.Set(reflect.New(live.Elem()))
				item(to.Elem(), from.Elem())
			}
		}
	case reflect.Slice, reflect.Array:
		item := p.plan(live.Elem(), old.Elem(), name)
		return func(to, from reflect.Value) {
			if n := from.Len(); n > 0 && live.Kind() == reflect.Slice {
				to.Set(reflect.MakeSlice(live, n, n))
			}
			for i := range from.Len() {
				item(to.Index(i), from.Index(i))
			}
		}
	case reflect.Map:
		return p.planMap(live, old, name)
	default:
		return func(to, from reflect.Value) { to.Set(from.Convert(live)) }
	}
}

func (p *planner) planMap(live, old reflect.Type, name string) copier {
	copyKey, copyItem := p.plan(live.Key(), old.Key(), name), p.plan(live.Elem(), old.Elem(), name)
	return func(to, from reflect.Value) {
		if from.Len() > 0 {
			to.Set(reflect.MakeMap(live))
		}
		for oldKey, oldItem := range from.Seq2() {
			key, item := reflect.New(live.Key()).Elem(), reflect.New(live.Elem()).Elem()
			copyKey(key, oldKey)
			copyItem(item, oldItem)
			to.SetMapIndex(key, item)
		}
	}
}

func (p *planner) planStruct(live, old reflect.Type) copier {
	var fields []copier
	liveFields := fingerprint.Fields(live)
	for _, f := range fingerprint.Fields(old) {
		name := old.Name() + "." + f.Name
		p.met[name] = true
		i := slices.IndexFunc(liveFields, func(l fingerprint.Field) bool { return l.Number == f.Number })
		switch {
		case slices.Contains(p.replaced, name):
		case i < 0:
			p.faults = append(p.faults, fmt.Errorf("%s has no field for %s, and no conversion replaces that", live, name))
		default:
			l := liveFields[i]
			field := p.plan(l.Type, f.Type, name)
			fields = append(fields, func(to, from reflect.Value) { field(to.FieldByIndex(l.Index), from.FieldByIndex(f.Index)) })
		}
	}
	return func(to, from reflect.Value) {
		for _, field := range fields {
			field(to, from)
		}
	}
}
