package console_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAnEditOfARuleThatIsGoneGoesOnAsAnAddition(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	ssh := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.2.0/24", Term: client.For(time.Hour)}
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "admin", Rules: []client.Rule{ssh}}))
	b.open(cluster, "/tenants/acme/groups/admin", acme.Token.Secret)
	b.click("Edit")
	b.fill("ports", "2222")
	ssh.Ports = "23"
	apitest.Must(acme.PutRuleSet(ctx, "admin", client.OwnRuleSet, []client.Rule{ssh}))
	b.clickIn("dialog", "Review")
	b.clickIn("dialog", "Load the latest")
	b.see("dialog", "leaves theirs as it is")
	b.clickIn("dialog", "Review")
	b.finish("Apply", "Enforced")
	rules := apitest.Must(acme.Group(ctx, "admin")).Rules
	want(t, "the number of rules", len(rules), 2)
	b.see("td[data-title=Traffic]", "tcp/23", "tcp/2222")
	for _, rule := range rules {
		want(t, "the life of "+string(rule.Ports), time.Until(rule.Expires).Round(time.Hour), time.Hour)
	}
}

func TestWhatIsDeletedIsNamedAndOffersNothing(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	cluster.RunGuests("host-1")
	apitest.Must(cluster.Operator.SetRepository(ctx, client.RepositorySpec{Address: "https://s3.example/bucket", AccessKey: "access", SecretKey: "secret"}))
	cluster.ReachRepository()
	apitest.Must(cluster.Operator.AddImage(ctx, client.Image{Name: "tiny", URL: "https://images.example/tiny", SHA256: strings.Repeat("a", 64)}))
	made := apitest.Must(acme.Change(ctx, []client.Edit{{CreateGroup: &client.GroupSpec{Name: "web"}}, {CreateVM: &client.VMSpec{Name: "db", Image: "tiny"}}}))
	group, db := made.Results[0].Group, made.Results[1].VM
	disk, _ := id.ParseDisk(string(apitest.Must(client.All(acme.Disks(ctx)))[0].ID))
	cluster.ReportDisk("host-1", vm.DiskStatus{ID: disk, Condition: vm.DiskPresent, Generation: 1, SizeMiB: 100})
	cluster.ReportTaken("host-1", apitest.Must(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: db}, client.NoWait())).ID)
	b.open(cluster, "/tenants/acme/snapshots", acme.Token.Secret)
	b.see("tbody button", "Restore")

	apitest.Must(acme.DeleteVM(ctx, db))
	apitest.Must(acme.DeleteGroup(ctx, group))
	b.see("td[data-title=VM]", "db deleted")
	want(t, "an offer to restore", strings.Contains(b.text("tbody button"), "Restore"), false)
	for route, name := range map[string]string{"groups/" + string(group): "web (" + string(group), "vms/" + string(db): "db (" + string(db)} {
		b.visit("/tenants/acme/" + route)
		b.see("main .error", name+") was deleted at")
		want(t, "a word of listing them", strings.Contains(b.text("main"), "there is no"), false)
	}
	b.visit("/search?q=+")
	b.see("main", "Type a name")
}

func TestAStoppedVMOrASilentHostIsToldInPlainWords(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db"}))
	cluster.Set(apitest.Faults{CallTime: 3 * time.Second, CallError: context.DeadlineExceeded})
	b.open(cluster, "/tenants/acme/vms/db", acme.Token.Secret)
	b.see("main .error", "the host of VM db did not answer")
	b.see("main", "so only the VM's calls to VMs on other hosts are listed")
	// The page's clock moves on to the end of the panel's next request, as it would while that waited for the host.
	evaluate[bool](b, `!(Date.now = ((now) => () => now)(Date.now() + 5000))`)
	evaluate[bool](b, `!setTimeout(() => (document.title = "marked"), 600)`)
	b.await("the panels' next look at their age", func() bool { return evaluate[string](b, "document.title") == "marked" })
	want(t, "the flows have faded", b.count(".stale:has(.more)"), 0)

	cluster.Set(apitest.Faults{CallError: vm.ErrNotRunning})
	apitest.Must(acme.Change(ctx, []client.Edit{{StopVM: "db"}}))
	b.await("two panels that say so", func() bool { return strings.Count(b.text("main .empty"), vm.ErrNotRunning.Error()) == 2 })
	want(t, "the errors", strings.TrimSpace(b.text("main .error")), "")
}
