package apply

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// permittedKinds sets each pointer of a T in turn, and returns the names of those that a token with every task may then ask for.
func permittedKinds[T any](asCommand func(*T) *Command) (names []string) {
	token := &model.Token{ID: 1, Role: model.RoleTenant, Scope: model.Scope{Tasks: model.AnyTask}}
	for field := range reflect.TypeFor[T]().Fields() {
		if field.Type.Kind() == reflect.Pointer {
			var one T
			reflect.ValueOf(&one).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
			if permits(token, asCommand(&one)) == nil {
				names = append(names, field.Name)
			}
		}
	}
	return slices.Sorted(slices.Values(names))
}

func TestTasksCoverOnlyTheCommandsAndEditsThatAreNamed(t *testing.T) {
	commands := permittedKinds(func(c *Command) *Command { return c })
	if want := strings.Fields("Change CreateSnapshot DeleteSnapshot SessionStep Settle"); !slices.Equal(commands, want) {
		t.Errorf("tasks cover the commands %v, want %v", commands, want)
	}
	edits := permittedKinds(func(e *change.Edit) *Command { return &Command{Change: &change.Change{Edits: []change.Edit{*e}}} })
	if want := strings.Fields(`AddBlocks AddMember AddRule Attach CreateGroup CreateVM DeleteGroup DeleteList DeleteRuleSet DeleteVM Detach PutList PutRuleSet
		RebootVM RecoverVM Release RemoveBlocks RemoveMember RemoveRule SetBlocks SetRules StartVM StopVM Take UpdateGroup UpdateVM`); !slices.Equal(edits, want) {
		t.Errorf("tasks cover the edits %v, want %v", edits, want)
	}
}
