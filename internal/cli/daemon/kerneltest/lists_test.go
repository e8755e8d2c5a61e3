package kerneltest

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

func (u user) startCluster(config local.Config) *local.Cluster {
	config.Dir, config.Binary, config.Pool = u.dir, self, "10.64.0.0/24"
	cluster, err := local.Start(u.ctx, config)
	u.ok(err)
	u.Cleanup(func() { u.ok(cluster.Stop()) })
	return cluster
}

// It is not parallel, since the hub has one place for each host.
func TestAnAddressListAdmitsAndCutsOffTheOutside(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "ping", "curl", "nft", "ip")
	u := newUser(t)
	cluster := u.startCluster(local.Config{Voters: 1, Hosts: 2, Kernel: true})
	hub, err := namespace.OwnHub()
	u.ok(err)
	defer hub.Close()
	caller := namespace.MachineAddr(300)
	outside, err := hub.Add(caller)
	u.ok(err)
	defer outside.Close()

	const site = "203.0.113.0"
	u.run("pool add %s/32 --floating", site)
	u.run("tenant create acme")
	u.run("address-list put office 192.0.2.0/24")
	u.run("rule replace default egress any to 0.0.0.0/0 egress icmp to @office")
	u.run("rule add default ingress tcp/80 from @office")
	web, own := guest{"acme", "web"}, u.create("acme", "web", "host-1")
	u.create("acme", "other", "host-2")
	u.start("vm exec web %s %s", self, webServer).await("listening")
	u.run("floating take web")
	u.ok(exec.Command("ip", "route", "replace", site, "via", cluster.Hosts[0].Address.String()).Run())
	t.Cleanup(func() { u.ok(exec.Command("ip", "route", "del", site).Run()) })
	u.expectReached("an unlisted call", u.callReaches(outside, caller, site, web), "")

	u.run("address-list put office %s", caller)
	var conn net.Conn
	u.ok(outside.Do(func() (err error) { conn, err = net.Dial("tcp", site+":80"); return err }))
	defer conn.Close()
	ping := u.start("vm exec web ping -n -i 0.005 %s", caller)
	ping.await("icmp_seq=1 ttl=")
	began := time.Now()
	for _, entries := range []string{caller.String() + " 192.0.2.0/24", "0.0.0.0/0", caller.String()} {
		u.run("address-list put office %s", entries)
	}
	ping.answeredUpTo(int(time.Since(began)/(5*time.Millisecond)) + 2)
	u.expectReached("a request of a caller who has stayed", u.request(conn, web)(), "acme/web")

	u.run("address-list put office 10.64.0.0/24")
	u.expectReached("a request of a caller who has left", u.request(conn, web)(), "")
	u.expectReached("a new call", u.callReaches(outside, caller, site, web), "")
	u.run("rule add default egress tcp/80 to default")
	if out, err := u.command("vm exec other curl -s --noproxy * -m 1 http://%s", own).CombinedOutput(); err == nil {
		t.Errorf("the list has admitted a VM: %s", out)
	}
}

func TestAnAddressListDecidesASimulatedVMsProbes(t *testing.T) {
	u := newUser(t)
	u.startCluster(local.Config{Voters: 1, Hosts: 1})
	u.run("tenant create acme")
	u.run("address-list put partners 192.0.2.0/24")
	u.run("group create web egress udp/9 to @partners")
	u.run("vm create web -g web")
	for _, listed := range []string{"192.0.2.7", "198.51.100.7"} {
		u.run("address-list put partners %s", listed)
		for _, to := range []string{"192.0.2.7", "198.51.100.7"} {
			if out := u.run("vm probe web %s udp/9", to); strings.Contains(out, "no egress rule") == (to == listed) {
				t.Errorf("with %s in the list, a probe of %s gives %q", listed, to, out)
			}
		}
	}
}

// listEdition shares no entry with the edition before it. Half of its entries are single addresses.
func listEdition(entries, turn int) (spec client.AddressListSpec) {
	for i := range entries {
		at := i * 53
		spec.Entries = append(spec.Entries, fmt.Sprintf("%d.%d.%d.0/%d", 20+turn%2*20+at>>16, at>>8&255, at&255, 24+i%2*8))
	}
	return spec
}

// One tenant swaps a whole list ten times a second, on the hosts of another that revokes a rule every 20 ms.
func BenchmarkRevocationBesideListSwaps(b *testing.B) {
	for _, entries := range []int{1, 10_000, 50_000} {
		b.Run(fmt.Sprint(entries, "Entries"), func(b *testing.B) {
			namespacetest.Needs(b, "nsenter")
			u := newUser(b)
			cluster := u.startCluster(local.Config{Voters: 3, Hosts: 3, Kernel: true})
			for _, tenant := range []string{"acme", "rival"} {
				u.run("tenant create %s", tenant)
				u.run("-t %s address-list put feed --empty", tenant)
				u.run("-t %s rule add default ingress tcp/443 from @feed", tenant)
				for _, h := range cluster.Hosts {
					u.create(tenant, "on-"+h.Name, h.Name)
				}
			}
			acme, rival := cluster.Client.Tenant("acme"), cluster.Client.Tenant("rival")
			editions := [2]client.AddressListSpec{listEdition(entries, 0), listEdition(entries, 1)}
			timed := func(all *[]time.Duration, write func() (*client.Change, error)) {
				began := time.Now()
				if _, err := write(); err != nil {
					b.Error(err)
				}
				*all = append(*all, time.Since(began))
			}
			var swaps, grants, revocations []time.Duration
			var neighbour sync.WaitGroup
			over := make(chan struct{})
			neighbour.Go(func() {
				rule := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.2.0/24"}
				for tick := time.Tick(20 * time.Millisecond); ; {
					timed(&grants, func() (*client.Change, error) { return acme.AddRule(u.ctx, "default", rule) })
					select {
					case <-over:
						return
					case <-tick:
					}
					timed(&revocations, func() (*client.Change, error) {
						return acme.Change(u.ctx, []client.Edit{{RemoveRule: &client.RemoveRule{Group: "default", Rule: &rule}}})
					})
				}
			})
			for turn, tick := 0, time.Tick(100*time.Millisecond); b.Loop(); turn++ {
				<-tick
				timed(&swaps, func() (*client.Change, error) { return rival.PutAddressList(u.ctx, "feed", editions[turn%2]) })
			}
			close(over)
			neighbour.Wait()
			for name, all := range map[string][]time.Duration{"swap": swaps, "neighbour": revocations} {
				slices.Sort(all)
				for unit, percent := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
					if len(all) > 0 {
						b.ReportMetric(all[(len(all)-1)*percent/100].Seconds()*1000, name+"-"+unit+"-ms")
					}
				}
			}
		})
	}
}
