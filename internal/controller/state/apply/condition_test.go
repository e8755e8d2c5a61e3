package apply

import (
	"reflect"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
)

func TestWhatIsNotPackedIsNotLost(t *testing.T) {
	for _, c := range []*Command{
		{Change: &change.Change{IgnoreMembers: true, Edits: []change.Edit{addRule("g", allowAll)}}},
		{Change: &change.Change{Edits: []change.Edit{{AddRule: &change.AddRule{KeepDescription: true}}}}},
		{Change: &change.Change{Edits: []change.Edit{{RemoveMember: &change.Member{IfGroup: 1}}}}},
	} {
		equal(t, "the same", reflect.DeepEqual(must(Decode(c.Encode())), c), true)
	}
}
