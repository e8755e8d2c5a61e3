package trail

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// Package state's tests hold each command to recording its effects, and this one holds the API to showing them.
func TestEveryFieldOfARecordIsShown(t *testing.T) {
	const shownElsewhere = "Record.Deleted Record.Machines Record.Resumes Record.Waits Record.Confirms Record.WaitsForVMs Record.Completes Record.Failure " +
		"Record.VMEvents Record.HostEvents Record.Concerns Record.Lag Record.Old Record.Enforced Record.Version GroupChange.Before GroupChange.EndsBefore ObjectChange.Deleted VMFacts.Groups VMFacts.Ranged"
	record := &model.Record{
		Groups:  []model.GroupChange{{Name: "g", Description: new("d")}},
		VMs:     []model.VMChange{{After: &model.VMFacts{}}, {Before: &model.VMFacts{}, After: &model.VMFacts{}, Did: []string{"start"}}},
		Objects: []model.ObjectChange{{}},
		Ranges:  &model.RangeChange{After: model.Ranges{{}}},
	}
	describe := func() client.AuditEntry {
		return describeRecord(nil, record, true, func(*client.AuditDetail) bool { return true })
	}
	for _, part := range []any{record, &record.Groups[0], &record.VMs[1], record.VMs[0].After, &record.Objects[0], record.Ranges} {
		for field, value := range reflect.ValueOf(part).Elem().Fields() {
			name := reflect.TypeOf(part).Elem().Name() + "." + field.Name
			if !field.IsExported() || slices.Contains(strings.Fields(shownElsewhere), name) {
				continue
			}
			was, before := reflect.ValueOf(value.Interface()), describe()
			value.Set(sample(field.Type, 0))
			if reflect.DeepEqual(describe(), before) {
				t.Errorf("%s is not shown", name)
			}
			value.Set(was)
		}
	}
}

// sample returns a value with all its fields set, in which the items of an array differ.
func sample(t reflect.Type, n int) reflect.Value {
	v := reflect.New(t).Elem()
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[model.Role]():
		v.SetString(string(model.RoleOperator))
	case v.CanInt():
		v.SetInt(int64(n + 1))
	case v.CanUint():
		v.SetUint(uint64(n + 1))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString(strings.Repeat("x", n+1))
	case kind == reflect.Pointer:
		v.Set(sample(t.Elem(), n).Addr())
	case kind == reflect.Slice:
		v.Set(reflect.Append(v, sample(t.Elem(), n)))
	case kind == reflect.Array:
		for i := range v.Len() {
			v.Index(i).Set(sample(t.Elem(), n+i))
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				value.Set(sample(field.Type, n))
			}
		}
	}
	return v
}

// No history has every action, so this finds them in the source.
func TestTheDocumentListsEveryAction(t *testing.T) {
	field, _ := reflect.TypeFor[client.AuditDetail]().FieldByName("Action")
	listed := strings.Split(field.Tag.Get("enum"), ",")
	for _, source := range []struct{ files, pattern, actions string }{
		{"*.go", `all\.add\([^"\n]*, "([a-z_]+)", `, "$1"},
		{"../../state/apply/record*.go", `compare\("(\w+)"`, "create_$1 update_$1 delete_$1"},
		{"../../state/change/record.go", `\{"(\w+)", `, "${1}_vm"},
	} {
		files, _ := filepath.Glob(source.files)
		pattern, actions := regexp.MustCompile(source.pattern), []string(nil)
		for _, file := range files {
			text, _ := os.ReadFile(file)
			for _, found := range pattern.FindAllString(string(text), -1) {
				actions = append(actions, strings.Fields(pattern.ReplaceAllString(found, source.actions))...)
			}
		}
		if len(actions) == 0 {
			t.Errorf("%s has no action", source.files)
		}
		for _, action := range actions {
			if !slices.Contains(listed, action) {
				t.Errorf("%s is not listed", action)
			}
		}
	}
}
