package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestATenantSavesProtectsAndRecoversItsVM(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	cluster.RunGuests("host-1", "host-2")
	apitest.Must(cluster.Operator.SetRepository(ctx, client.RepositorySpec{Address: "/snapshots"}))
	cluster.ReachRepository()
	apitest.Must(cluster.Operator.AddImage(ctx, client.Image{Name: "tiny", URL: "https://images.example/tiny", SHA256: strings.Repeat("a", 64)}))
	apitest.Must(cluster.Operator.Tenant("acme").CreateVM(ctx, client.VMSpec{Name: "db", Image: "tiny", Host: "host-1"}))
	cluster.MakeDisk(apitest.Must(acme.VM(ctx, "db")))
	b.open(cluster, "/tenants/acme/vms/db", acme.Token.Secret)
	b.click("Backups")
	b.fill("every", "90 minutes", "keep", "7", "wait", "10m")
	b.finish("Apply", "Enforced")
	b.see(".facts", "every 90m, keeping 7", "never saved", "by itself after 10m")
	b.click("Protect")
	b.finish("Protect", "Enforced")
	b.see(".facts", "protected")

	cluster.RunSchedules()
	cluster.ReportTaken("host-1", apitest.Must(client.All(acme.Snapshots(ctx, "db")))[0].ID)
	b.see(".facts", "last saved")
	cluster.Fence("host-1")
	cluster.Fence("host-1")
	b.click("Recover")
	b.fill("confirmation", "db")
	b.finish("Recover", "Enforced")
	b.see(".facts", "under way")

	b.click("Backups")
	b.fill("every", "", "wait", "")
	b.finish("Apply", "Enforced")
	b.click("Unprotect")
	b.finish("Unprotect", "Enforced")
	v := apitest.Must(acme.VM(ctx, "db"))
	want(t, "its safeguards", fmt.Sprint(v.SnapshotSchedule, v.RecoverAfterSeconds, v.Protected), "<nil> 0 false")

	b.click("Time to live")
	b.fill("ttl", "2h", "confirmation", "db")
	b.finish("Apply", "Enforced")
	b.see(".facts", "deleted at")
}

func TestAVMsPageShowsWhatARestoreHasPausedUntilItIsAppliedAgain(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	cluster.NewTenant("acme")
	cluster.RunGuests("host-1", "host-2")
	apitest.Must(cluster.Operator.SetRepository(ctx, client.RepositorySpec{Address: "/snapshots"}))
	cluster.ReachRepository()
	apitest.Must(cluster.Operator.AddImage(ctx, client.Image{Name: "tiny", URL: "https://images.example/tiny", SHA256: strings.Repeat("a", 64)}))
	acme := cluster.Operator.Tenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Image: "tiny", Safeguards: client.Safeguards{SnapshotEverySeconds: new(3600), RecoverAfterSeconds: new(600)}}))
	cluster.Restore()
	b.open(cluster, "/tenants/acme/vms/db", cluster.Access.Token)
	b.see(".facts", "pruning paused", "recovery paused", "apply them to resume")
}
