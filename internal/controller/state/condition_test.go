package state

import (
	"reflect"
	"testing"
)

func TestAPlanOutlastsChangesOfMembersAlone(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	plan := func(name string) Command {
		c := f.edits(createGroup(name))
		c.Change.IfPolicy, c.Change.IgnoreMembers = f.tenants.Get(f.tenant).PolicyVersion, true
		return c
	}
	first, second := plan("first"), plan("second")
	f.change(createVM("a"))
	f.must(first)
	f.State = reload(t, f.State)
	f.refused(second, CodeVersionMismatch)
}

func TestAnOperatorsRemovalOfAControllerMayComeSecond(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(Command{PutController: &Controller{Node: 1, Name: "a", APIAddr: "a:1", HostsAddr: "a:2", PeerAddr: "a:3"}})
	f.refused(Command{PutController: &Controller{Node: 2, Name: "b", APIAddr: "b:1", HostsAddr: "b:2", PeerAddr: "a:3"}}, CodeConflict, "address")
	f.must(Command{RemoveController: &RemoveController{Node: 1}})
	f.must(Command{RemoveController: &RemoveController{Node: 1}})
}

func TestWhatIsNotPackedIsNotLost(t *testing.T) {
	for _, c := range []*Command{
		{Change: &Change{IgnoreMembers: true, Edits: []Edit{addRule("g", allowAll)}}},
		{Change: &Change{Edits: []Edit{{AddRule: &AddRule{KeepDescription: true}}}}},
		{Change: &Change{Edits: []Edit{{RemoveMember: &Member{IfGroup: 1}}}}},
	} {
		equal(t, "the same", reflect.DeepEqual(must(Decode(c.Encode())), c), true)
	}
}
