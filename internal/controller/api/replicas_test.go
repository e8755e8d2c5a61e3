package api_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

func TestHistorySurvivesTheLossOfEachControllersDisk(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 1), t.Context()
	acme := c.Client.Tenant(must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "acme"})).ID)
	must(acme.CreateVM(ctx, client.VMSpec{Name: "a"}))
	allowed := must(acme.AddRule(ctx, "default", rule("ingress tcp/22 from 0.0.0.0/0"))).Version
	must(acme.Apply(ctx, "groups: {default: {}}"))
	// Enough of the log, with no effect, that every controller saves a snapshot and drops what came before.
	filler := make([]client.Edit, 200)
	for i := range 100 {
		name := client.VMID(fmt.Sprint("filler", i))
		filler[2*i].CreateVM, filler[2*i+1].DeleteVM = &client.VMSpec{Name: string(name), UserData: strings.Repeat("x", 32<<10)}, name
	}
	for range 12 {
		must(acme.Change(ctx, filler))
	}
	read := func(controller *local.Controller) (trail string, whole bool) {
		whole = true
		entries := only(c, controller).Tenant("acme").Audit(ctx, client.AuditQuery{OnMissing: func(client.HistoryGap) { whole = false }})
		return string(must(json.Marshal(must(client.All(entries))))), whole
	}
	want, _ := read(c.Controllers[0])
	sawGap := false
	for _, controller := range c.Controllers {
		controller.Kill()
		must(0, os.RemoveAll(controller.DataDir()))
		must(0, os.RemoveAll(filepath.Join(controller.Dir, "history")))
		must(0, controller.Start())
		got, whole := read(controller)
		for began := time.Now(); !whole && time.Since(began) < time.Minute; got, whole = read(controller) {
			sawGap = true
			time.Sleep(100 * time.Millisecond)
		}
		if got != want {
			t.Fatalf("%s has the trail\n%s\nwant\n%s", controller.Name, got, want)
		}
		if !must(only(c, controller).Tenant("acme").ExplainAt(ctx, client.AtVersion(allowed), "192.0.2.1", "a", "tcp/22")).Allowed {
			t.Errorf("%s has forgotten the rule", controller.Name)
		}
	}
	if !sawGap {
		t.Error("no controller came back by a snapshot")
	}
	if err := c.Client.Do(ctx, "GET", "/internal/history?after=0&through=99&since=0", nil, nil); err == nil {
		t.Error("a client can read every tenant's records")
	}
}
