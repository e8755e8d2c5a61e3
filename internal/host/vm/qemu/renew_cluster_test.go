package qemu

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"
	"time"
)

var renewalKills = flag.Int("renewal-kills", 6, "how often to kill an agent that is renewing a guest")

// The stand-in makes each successor an older QEMU too, so each new agent begins a renewal.
func TestAnAgentThatIsKilledAgainAndAgainRenewsItsGuestsUnderTraffic(t *testing.T) {
	c, older := startCluster(t), newOlderRelease(t)
	host := c.Hosts[0]
	host.Kill()
	host.Env = append(host.Env, "PATH="+older.dir+":"+os.Getenv("PATH"))
	must(t, host.Start())
	c.run("", "tenant create red")
	c.run("", "-t red rule add default ingress tcp/6000 from default")
	l := c.startLedger("host-1", "host-2")
	g := l.scribe.guestOn(host)
	c.awaitOutput("status", "guests have yet to be renewed on host-1")

	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	for range *renewalKills {
		host.Kill()
		must(t, host.Start())
		spin(c, func() bool { return !g.isRenewing() })
		spin(c, g.isRenewing)
		if random.IntN(2) == 0 {
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		} else {
			spin(c, func() bool { return missing(g.runPath(successorFile)) })
		}
	}
	older.set("older", false)
	host.Kill()
	must(t, host.Start())
	c.run("", "status --wait "+patience.String())
	if boots := l.goesOn(); boots != 1 || g.awaitOneQEMU(t).edition() != edition {
		t.Errorf("with the seed %d, the guest has booted %d times, or is not renewed", seed, boots)
	}
	l.scribe.do("move")
	l.goesOn()
}
