package api_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// outgrowTheLog writes enough, with no effect, that every controller saves a snapshot and drops what came before.
func outgrowTheLog(t *testing.T, tenant *client.TenantClient) {
	filler := make([]client.Edit, 200)
	for i := range 100 {
		name := client.VMID(fmt.Sprint("filler", i))
		filler[2*i].CreateVM, filler[2*i+1].DeleteVM = &client.VMSpec{Name: string(name), UserData: strings.Repeat("x", 32<<10)}, name
	}
	for range 12 {
		must(tenant.Change(t.Context(), filler))
	}
}

func TestIdleConnectionsLeaveAControllerItsDescriptors(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 1), t.Context()
	must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "acme"}))
	short := c.Controllers[0]
	must(0, short.Stop())
	short.Binary, short.Args = "sh", append([]string{"-c", `ulimit -n 256 && exec "$0" "$@"`, short.Binary}, short.Args...)
	must(0, short.Start())
	acme := only(c, short).Tenant("acme")
	must(acme.Get(ctx))
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: local.LoopbackBlock().Next().AsSlice()}}
	for _, addr := range []string{short.Listen.API, short.Listen.Hosts, short.Listen.Peers} {
		for range 500 {
			defer must(stranger.DialContext(ctx, "tcp", addr)).Close()
		}
	}
	// It needs files for its log and a snapshot, its peers to commit, and a new connection from a client.
	outgrowTheLog(t, acme)
	must(only(c, short).Tenant("acme").CreateVM(ctx, client.VMSpec{}))
	if log := string(must(os.ReadFile(short.LogPath()))); short.Err() != nil || strings.Contains(log, "too many open files") {
		t.Errorf("the controller ran out: %v\n%s", short.Err(), log)
	}
}

func TestHistorySurvivesTheLossOfEachControllersDisk(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 1), t.Context()
	acme := c.Client.Tenant(must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "acme"})).ID)
	must(acme.CreateVM(ctx, client.VMSpec{Name: "a"}))
	allowed := must(acme.AddRule(ctx, "default", rule("ingress tcp/22 from 0.0.0.0/0"))).Version
	must(acme.Apply(ctx, "groups: {default: {}}"))
	outgrowTheLog(t, acme)
	read := func(controller *local.Controller) (trail string, whole bool) {
		whole = true
		entries := only(c, controller).Tenant("acme").Audit(ctx, client.AuditQuery{OnMissing: func(client.HistoryGap) { whole = false }})
		return string(must(json.Marshal(must(client.All(entries))))), whole
	}
	want, _ := read(c.Controllers[0])
	bySnapshot := false
	for _, controller := range c.Controllers {
		controller.Kill()
		must(0, os.RemoveAll(controller.DataDir()))
		must(0, os.RemoveAll(filepath.Join(controller.Dir, "history")))
		must(0, os.Remove(controller.LogPath())) // It may tell of a snapshot from before the loss.
		must(0, controller.Start())
		got, whole := read(controller)
		for began := time.Now(); !whole && time.Since(began) < time.Minute; got, whole = read(controller) {
			time.Sleep(100 * time.Millisecond)
		}
		if got != want {
			t.Fatalf("%s has the trail\n%s\nwant\n%s", controller.Name, got, want)
		}
		if !must(only(c, controller).Tenant("acme").ExplainAt(ctx, client.AtVersion(allowed), "192.0.2.1", "a", "tcp/22")).Allowed {
			t.Errorf("%s has forgotten the rule", controller.Name)
		}
		bySnapshot = bySnapshot || strings.Contains(string(must(os.ReadFile(controller.LogPath()))), "loading the leader's snapshot")
	}
	if !bySnapshot {
		t.Error("no controller came back by a snapshot")
	}
	if err := c.Client.Do(ctx, "GET", "/internal/history?after=0&through=99&since=0", nil, nil); err == nil {
		t.Error("a client can read every tenant's records")
	}
}
