package qemu

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

func TestGuestsOfTwoTenantsShareAnAddressThroughALiveMove(t *testing.T) {
	site := namespace.MachineAddr(321)
	c := startMachines(t, 1, 2)
	serveEcho(t, site)
	const answered = `call \d+: \[(\d+)\]`
	var guests []clusterGuest
	for _, twin := range [][2]string{{"red", "host-1"}, {"blue", "host-2"}} {
		c.run("", "tenant create "+twin[0]+" --range 172.20.0.0/24")
		g := c.create(twin[0], "ci", twin[1], `
			echo "address: [$(ip -4 addr show eth0 | awk '/inet/ { print $2 }')]"
			echo finished
			i=0; while sleep 0.2; do echo "call $((i += 1)): [$(echo $i | timeout 2 nc %s 5000)]"; done`, site)
		g.says("address: [172.20.0.1/32]")
		g.awaitMore(answered, 2)
		guests = append(guests, g)
	}
	c.run("", "-t red vm move ci host-2")
	for _, g := range guests {
		g.awaitMore(answered, 3)
	}
}
