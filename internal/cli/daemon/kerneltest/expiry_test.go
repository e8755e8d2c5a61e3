package kerneltest

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// The witnesses would keep the ping going for ever.
func TestARuleExpiresWithNoControllerAndANewAgent(t *testing.T) {
	namespacetest.Needs(t, "nsenter", "ping")
	u := newUser(t)
	cluster, err := local.Start(u.ctx, local.Config{Dir: u.dir, Binary: self, Voters: 1, Hosts: 3, Pool: "10.64.0.0/24", Kernel: true})
	u.ok(err)
	t.Cleanup(func() { u.ok(cluster.Stop()) })
	u.run("tenant create acme")
	u.create("acme", "web", "host-1")
	db := u.create("acme", "db", "host-2")
	u.run("rule add default ingress icmp from default")
	u.ok(cluster.Await(u.ctx, "three witnesses", func(s *client.Status) bool { return len(s.Witnesses) == 3 }))
	ping := u.start("vm exec web ping -n -O -i 0.05 %s", db)
	ping.await("bytes from")

	u.run("rule add default ingress icmp from default --ttl 6s")
	shortened := time.Now()
	cluster.Controllers[0].Kill()
	for _, host := range cluster.Hosts[:2] {
		host.Kill()
		u.ok(host.Start())
	}
	answered := shortened
	for lost := 0; lost < 30; lost++ {
		if strings.Contains(ping.await("icmp_seq"), "bytes from") {
			answered, lost = time.Now(), 0
		}
	}
	t.Logf("the last answer came after %v", answered.Sub(shortened))
}
