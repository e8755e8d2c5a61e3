package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestAPlanOutlastsChangesOfMembersAlone(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	plan := func(name string) apply.Command {
		c := f.edits(createGroup(name))
		c.Change.IfPolicy, c.Change.IgnoreMembers = f.TenantEntry(f.tenant).PolicyVersion, true
		return c
	}
	first, second := plan("first"), plan("second")
	f.change(createVM("a"))
	f.must(first)
	f.Live = reload(t, f.Live)
	f.refused(second, model.CodeVersionMismatch)
}

func TestAnOperatorsRemovalOfAControllerMayComeSecond(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(apply.Command{PutController: &model.Controller{Node: 1, Name: "a", APIAddr: "a:1", HostsAddr: "a:2", PeerAddr: "a:3"}})
	f.refused(apply.Command{PutController: &model.Controller{Node: 2, Name: "b", APIAddr: "b:1", HostsAddr: "b:2", PeerAddr: "a:3"}}, model.CodeConflict, "address")
	f.must(apply.Command{RemoveController: &apply.RemoveController{Node: 1}})
	f.must(apply.Command{RemoveController: &apply.RemoveController{Node: 1}})
}
