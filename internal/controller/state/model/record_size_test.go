package model

import (
	"reflect"
	"testing"
)

// Pages of the trail end, and are charged, by that count.
func TestEveryListOfAGroupsChangeCountsInItsRecordsDetails(t *testing.T) {
	const entries = 800
	r := Record{Groups: []GroupChange{{Before: new([]NamedRule), Sets: make([]RuleSetChange, 1)}}}
	for _, holder := range []any{&r.Groups[0], &r.Groups[0].Sets[0]} {
		for field, list := range reflect.ValueOf(holder).Elem().Fields() {
			if list = reflect.Indirect(list); list.Kind() != reflect.Slice {
				continue
			}
			was := reflect.ValueOf(list.Interface())
			list.Set(reflect.MakeSlice(list.Type(), entries, entries))
			if r.Details() < entries/8 || r.Groups[0].Len() < entries {
				t.Errorf("%d entries in %T.%s count as %d details, and as %d entries", entries, holder, field.Name, r.Details(), r.Groups[0].Len())
			}
			list.Set(was)
		}
	}
}
