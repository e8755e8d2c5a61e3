package console_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// openVM shows the page of a VM that has a disk.
func openVM(t *testing.T) (*browser, *apitest.Cluster, *apitest.Tenant) {
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	cluster.RunGuests("host-1", "host-2")
	apitest.Must(cluster.Operator.SetRepository(ctx, client.RepositorySpec{Address: "/snapshots"}))
	cluster.ReachRepository()
	apitest.Must(cluster.Operator.AddImage(ctx, client.Image{Name: "tiny", URL: "https://images.example/tiny", SHA256: strings.Repeat("a", 64)}))
	apitest.Must(cluster.Operator.Tenant("acme").CreateVM(ctx, client.VMSpec{Name: "db", Image: "tiny", Host: "host-1"}))
	cluster.MakeDisk(apitest.Must(acme.VM(ctx, "db")))
	b.open(cluster, "/tenants/acme/vms/db", acme.Token.Secret)
	return b, cluster, acme
}

func TestAnActionIsAskedAgainOfTheSubjectThatIsLoaded(t *testing.T) {
	t.Parallel()
	b, cluster, acme := openVM(t)
	ctx := t.Context()
	cluster.Fence("host-1")
	cluster.Fence("host-1")
	apitest.Must(cluster.Operator.DrainHost(ctx, "host-1", client.DrainRequest{DiscardDisks: true}, client.NoWait()))
	b.click("Blank disk")
	b.see("dialog", "Give db a blank disk")
	evaluate[bool](b, `!!(window.stale = [...document.querySelectorAll("main button")].find((e) => e.innerText === "Blank disk"))`)

	apitest.Must(acme.ResetDisk(ctx, "db", client.NoWait()))
	b.clickIn("dialog", "Blank disk")
	b.clickIn("dialog", "Load the latest")
	b.see("dialog", "no longer applies")
	b.clickIn("dialog", "Cancel")

	// A page that has yet to refresh still has the button.
	evaluate[bool](b, "!stale.click()")
	b.see("dialog", "no longer applies")
	b.seeCount("dialog .primary", 0)
}

func TestATimeToLiveOrALowerKeepNeedsTheName(t *testing.T) {
	t.Parallel()
	b, _, acme := openVM(t)
	db := func() *client.VM { return apitest.Must(acme.VM(t.Context(), "db")) }
	needsName := func() {
		b.clickIn("dialog", "Apply")
		b.see("#field-confirmation-notes", "This is needed")
		b.fill("confirmation", "db")
		b.finish("Apply", "Enforced")
	}
	b.click("Backups")
	b.fill("every", "1h", "keep", "7")
	b.finish("Apply", "Enforced")
	b.click("Backups")
	b.fill("keep", "2")
	needsName()
	want(t, "what it keeps", db().SnapshotSchedule.Keep, 2)

	b.click("Time to live")
	b.fill("ttl", "2h")
	needsName()
	b.click("Time to live")
	b.clickIn("dialog", "Apply")
	b.see("#field-ttl-notes", "has that time already")
	want(t, "it has no end", db().Expires.IsZero(), false)
	b.fill("ttl", "Never")
	b.finish("Apply", "Enforced")
	want(t, "it has no end after never", db().Expires.IsZero(), true)
}
