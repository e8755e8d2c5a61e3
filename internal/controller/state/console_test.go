package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestEachConsoleSessionEndsOnceInTheTrail(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	db, token := f.vm("db"), f.tenantToken(f.tenant)
	open := apply.Command{Actor: token, OpenConsole: &apply.OpenConsole{Tenant: f.tenant, VM: db.ID, Relay: model.ConsoleRelay{Controller: "one", Run: 1}}}
	entries := func(opened id.Version) int {
		return len(f.must(apply.Command{CloseConsole: &model.CloseConsole{Tenant: f.tenant, VM: db.ID, Opened: opened}}).Records)
	}
	first, second := f.must(open), f.must(open)
	equal(t, "who opened it", first.Records[0].Actor, token)
	equal(t, "the VM's version", f.vm("db").Version, db.Version)
	equal(t, "entries for the end that the second has told of", entries(first.Version), 0)

	f.Live = reload(t, f.Live)
	equal(t, "lost by this run, or by another controller", len(f.LostConsoles("one", 1))+len(f.LostConsoles("two", 2)), 0)
	equal(t, "lost by an earlier run", f.LostConsoles("one", 2)[0].Opened, second.Version)
	equal(t, "entries for an end that is sent twice", entries(second.Version)+entries(second.Version), 1)

	open.Actor = f.tenantToken(f.newTenant("other"))
	f.refused(open, model.CodeNotFound)
}
