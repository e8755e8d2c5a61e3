package kerneltest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// crowdedPolicy has so many rules, in groups that are as full as a quota can allow. Each turn has other rules.
func crowdedPolicy(rules, turn int) string {
	var file strings.Builder
	file.WriteString("groups:\n")
	for i := range rules {
		if i%2000 == 0 {
			fmt.Fprintf(&file, "  g%d:\n    rules:\n", i/2000)
		}
		way := []string{"ingress tcp/%d from", "egress tcp/%d to"}[i%2]
		fmt.Fprintf(&file, "      - "+way+" 10.%d.%d.0/24\n", 1+i*7919%60000+turn, i/256, i%256)
	}
	return file.String()
}

// besideLargestChanges has one tenant replace all its rules again and again, on the hosts of another, which
// must lose no packet. It returns how long the other's revocations took, of which one starts every 10 ms during each change.
func besideLargestChanges(u user, vms, rules int, again func() bool) (waits []time.Duration) {
	namespacetest.Needs(u, "nsenter", "ping")
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 3, Hosts: 3, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	u.Cleanup(func() { u.ok(cluster.Stop()) })
	u.run("tenant create acme")
	u.run("tenant create rival")
	acme, rival := cluster.Client.Tenant("acme"), cluster.Client.Tenant("rival")
	done := func(c *client.Change, err error) *client.Change { u.Helper(); u.ok(err); return c }
	for _, t := range []*client.TenantClient{acme, rival} {
		_, err = t.SetQuota(u.ctx, client.Quota{Rules: new(rules + 1000), RulesPerGroup: new(1000)})
		u.ok(err)
	}
	done(rival.Apply(u.ctx, crowdedPolicy(rules, 0)))
	var groups []client.GroupID
	for g := range (rules + 1999) / 2000 {
		groups = append(groups, client.GroupID(fmt.Sprint("g", g)))
	}
	var edits []client.Edit
	for i := range vms {
		edits = append(edits, client.Edit{CreateVM: &client.VMSpec{Groups: groups, MemoryMiB: 64, Host: client.HostID(fmt.Sprint("host-", 1+i%3))}})
	}
	done(rival.Change(u.ctx, edits))
	u.create("acme", "web", "host-1")
	u.create("acme", "cache", "host-3")
	db := u.create("acme", "db", "host-2")
	u.run("rule add default ingress icmp from default")

	for turn := 1; again(); turn++ {
		edits = nil
		for port := range 900 {
			rule := client.Rule{Direction: "ingress", Protocol: "tcp", Ports: client.Ports(fmt.Sprint(port + 1)), PeerGroup: "default"}
			edits = append(edits, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: rule}})
		}
		granted, file := done(acme.Change(u.ctx, edits)).Results, crowdedPolicy(rules, turn)
		ping := u.start("vm exec web ping -n -i 0.005 %s", db)
		ping.await("icmp_seq=1 ttl=")
		began := time.Now()

		var mu sync.Mutex
		var calls sync.WaitGroup
		applying, applied := context.WithCancel(u.ctx)
		calls.Go(func() {
			defer applied()
			if _, err := rival.Apply(u.ctx, file); err != nil {
				u.Error(err)
			}
		})
		for tick := time.Tick(10 * time.Millisecond); applying.Err() == nil && len(granted) > 0; granted = granted[1:] {
			rule, due := granted[0].Rule, <-tick
			calls.Go(func() {
				if _, err := acme.RemoveRule(u.ctx, "default", rule); err != nil {
					u.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(due))
			})
		}
		calls.Wait()
		// Ping has sent no more than these by now.
		ping.answeredUpTo(int(time.Since(began)/(5*time.Millisecond)) + 2)
	}
	return waits
}

// It is not parallel, since the hub has one place for each host.
func TestALargeChangeCostsAnotherTenantNoPacket(t *testing.T) {
	turns := 0
	besideLargestChanges(newUser(t), 3, 6400, func() bool { turns++; return turns <= 2 })
}

// Replacing 25,000 rules makes 50,000 edits, which is the most that a change may.
func BenchmarkRevocationBesideTheLargestChange(b *testing.B) {
	for _, rules := range []int{6400, 25_000} {
		b.Run(fmt.Sprint(rules, "Rules"), func(b *testing.B) {
			waits := besideLargestChanges(newUser(b), 180, rules, b.Loop)
			slices.Sort(waits)
			b.ReportMetric(float64(len(waits)), "revocations")
			for unit, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
				b.ReportMetric(waits[(len(waits)-1)*percent/100].Seconds()*1000, unit)
			}
		})
	}
}
