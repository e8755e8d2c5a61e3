package kerneltest

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

func decoded[T any](u user, line string, args ...any) (out T) {
	u.Helper()
	u.ok(json.Unmarshal([]byte(u.run(line+" -o json", args...)), &out))
	return out
}

// wholeFlows asks again while a slow host leaves a gap. It leaves out what a late lease has refused.
func (u user) wholeFlows(tenant, args string) client.Flows {
	u.Helper()
	for {
		if flows := decoded[client.Flows](u, "-t %s vm flows %s", tenant, args); len(flows.Gaps) == 0 {
			flows.Refusals = slices.DeleteFunc(flows.Refusals, func(r client.RefusedPacket) bool { return r.Reason == "no_lease" })
			return flows
		}
	}
}

func TestFlowsAndTheOwnersOfPorts(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "ping", "curl")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 2, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	outside := netip.AddrPortFrom(namespace.HubAddr(200), 8054)
	u.ok(serveWeb(t, outside.String()))
	u.run("tenant create acme")
	u.run("tenant create rival")
	u.create("acme", "web", "host-1")
	db := u.create("acme", "db", "host-2")
	u.create("rival", "spy", "host-1")
	u.run("rule add default ingress icmp from default")

	u.run("vm exec web ping -c 1 -w 20 %s", db)
	u.countsDrops("acme", "db", 1, u.call("acme", "web", db))
	u.pingIsDropped("rival", "spy", db, "spy")
	for name, want := range map[string]client.FlowEnds{"web": {Direction: client.Egress, PeerName: "db"}, "db --peer web": {Direction: client.Ingress, PeerName: "web"}} {
		flows := u.wholeFlows("acme", name)
		if len(flows.Connections) != 1 || len(flows.Refusals) != 1 {
			t.Fatalf("%s has %+v, want one connection and one refusal", name, flows)
		}
		c, r := flows.Connections[0], flows.Refusals[0]
		if c.Direction != want.Direction || c.PeerName != want.PeerName || c.Traffic != "icmp/8/0" || c.Egress == nil || c.Ingress == nil || c.Ingress.Rule.Protocol != "icmp" {
			t.Errorf("%s has the connection %+v", name, c)
		}
		if r.Direction != want.Direction || r.PeerName != want.PeerName || r.Traffic != "tcp/80" || r.Reason != "no_ingress_rule" {
			t.Errorf("%s has the refusal %+v", name, r)
		}
	}
	if flows := u.wholeFlows("rival", "spy"); len(flows.Connections) != 0 || len(flows.Refusals) != 1 || flows.Refusals[0].PeerVM != "" {
		t.Errorf("the other tenant sees %+v", flows)
	}

	seen := strings.Fields(u.run("-t rival vm exec spy curl -s --noproxy * -m 20 http://%s", outside))[1]
	at := time.Now().Format(time.RFC3339)
	u.run("pool add 203.0.113.0/31 --floating")
	u.run("-t rival floating take spy")
	u.run("-t rival vm delete spy")
	u.run("-t rival floating release 203.0.113.0")
	u.run("tenant delete rival")
	u.ok(cluster.Hosts[0].Stop())
	u.awaitOutput("the host of web (host-1) did not answer", "vm flows db")
	u.ok(cluster.Hosts[0].Start())
	u.awaitOutput("spy", "owner "+seen+" --at "+at)
	owners := decoded[client.PortOwners](u, "owner %s --at %s --peer %s", seen, at, outside).Masqueraded
	if len(owners) != 1 || owners[0].TenantName != "rival" || owners[0].VMName != "spy" {
		t.Errorf("%s was %+v", seen, owners)
	}
	// Most reports have no source port, and some have only a date.
	source, port, _ := strings.Cut(seen, ":")
	if all := decoded[client.PortOwners](u, "owner %s --at %s --within 12h1m --peer %s", source, at[:len(time.DateOnly)], outside).Masqueraded; len(all) != 1 || all[0].VMName != "spy" || strconv.Itoa(all[0].Port) != port {
		t.Errorf("%s was used by %+v", source, all)
	}
	u.fails("sent", "owner %s --at %s --peer 198.51.100.7", seen, at)
	u.fails("not known", "owner %s --at 2d", seen)
	holders := decoded[client.PortOwners](u, "owner 203.0.113.0:25 --within 10m").Holders
	if !slices.ContainsFunc(holders, func(h client.AddressTenure) bool { return h.TenantName == "rival" && h.VMName == "spy" }) {
		t.Errorf("the floating address was %+v", holders)
	}
}
