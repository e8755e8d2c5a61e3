package kerneltest

import (
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// The backup gives an address to its old tenant, whose host finds the restored controller first.
// The new tenant's host keeps its lease through the witnesses meanwhile. The test is not parallel, since the hub has one place for each host.
func TestARestoreGivesNoFloatingAddressToTwoTenants(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "curl", "nft", "ip")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 7, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	u.ok(cluster.Await(u.ctx, "five witnesses", func(s *client.Status) bool { return len(s.Witnesses) == 5 }))
	status, err := cluster.Client.Status(u.ctx)
	u.ok(err)
	ordinary := slices.DeleteFunc(slices.Clone(cluster.Hosts), func(h *local.Host) bool { return slices.Contains(status.Witnesses, h.Name) })
	hosts := map[string]*local.Host{"old": ordinary[0], "new": ordinary[1]}

	const site = "203.0.113.0"
	u.run("pool add %s/32 --floating", site)
	u.run("network set --floating-rest 0s")
	for tenant, host := range hosts {
		u.run("tenant create %s", tenant)
		u.run("-t %s rule add default ingress tcp/80 from 0.0.0.0/0", tenant)
		u.create(tenant, "web", host.Name)
		u.start("-t %s vm exec web %s %s", tenant, self, webServer).await("listening")
	}
	backup, restored := filepath.Join(u.dir, "backup"), filepath.Join(u.dir, "restored")
	u.run("-t old floating take web")
	u.run("backup %s", backup)
	u.run("-t old floating detach %s", site)
	u.run("-t old floating release %s", site)
	for u.command("-t new floating take web").Run() != nil {
		u.ok(u.ctx.Err())
	}

	routeTo := func(tenant string) {
		u.ok(exec.Command("ip", "route", "replace", site, "via", hosts[tenant].Address.String()).Run())
	}
	hub, err := namespace.Current()
	u.ok(err)
	defer hub.Close()
	// gets reports whether a tenant's VM gets a call to the address when the router sends that to its host, and answers whether it serves one.
	gets := func(tenant string) bool {
		routeTo(tenant)
		return u.callReaches(hub, namespace.HubAddr(200), site, guest{tenant, "web"}) != ""
	}
	answers := func(tenant string) bool {
		routeTo(tenant)
		return exec.Command("curl", "-s", "--noproxy", "*", "-m", "20", "--interface", namespace.HubAddr(200).String(), "http://"+site).Run() == nil
	}
	t.Cleanup(func() { u.ok(exec.Command("ip", "route", "del", site).Run()) })
	announces := func(tenant string) (found bool) {
		u.ok(hosts[tenant].Net.Do(func() error {
			out, _ := exec.Command("ip", "route", "show", "table", "7703").Output() // An empty table is an error.
			found = strings.Contains(string(out), site)
			return nil
		}))
		return found
	}
	holdsAlone := func(t *testing.T, holder, other string) {
		t.Helper()
		if gets(other) || announces(other) || !answers(holder) || !gets(holder) || !announces(holder) {
			t.Fatalf("the %s tenant does not hold the address alone", holder)
		}
	}

	t.Run("InTheHold", func(t *testing.T) {
		u := user{t, u.ctx, u.dir}
		holdsAlone(t, "new", "old")
		first := cluster.Controllers[0]
		first.Kill()
		door := netip.MustParseAddrPort(first.Advertise.Hosts)
		u.atTheHub("type filter hook input priority 0", "ip saddr != %s th dport %d drop", hosts["old"].Address, door.Port())
		u.run("restore %s --dir %s --address %s:%d --old-cluster-is-off --resume-all", backup, restored, door.Addr(), door.Port()-1)
		first.Process = local.NewController(self, restored)
		u.ok(first.Start())
		for !u.hasLease(hosts["old"].Name) {
			holdsAlone(t, "new", "old")
		}
		for end := time.Now().Add(timing.Lease + time.Second); time.Now().Before(end); {
			holdsAlone(t, "new", "old")
		}
	})
	u.run("status --wait 1m")
	for !announces("old") {
		u.ok(u.ctx.Err())
	}
	holdsAlone(t, "old", "new")
}

func (u user) hasLease(host string) bool {
	u.ok(u.ctx.Err())
	out, _ := u.command("host show %s -o json", host).Output() // It fails until the controller serves.
	return strings.Contains(string(out), `"lease": "held"`)
}
