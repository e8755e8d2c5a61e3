package kerneltest

import (
	"encoding/json"

	"github.com/palisade-cloud/palisade/client"
)

// A ping that goes unanswered for a moment may only be late, so these helpers also read the filter's counters.

// echoesSent is how many noEcho sends.
const echoesSent = 2

// dropped sums a VM's counters of one reason, or with none of all but that for its own IPv6 chatter.
func (u user) dropped(tenant, vm, reason string) (n uint64) {
	u.Helper()
	var drops client.Drops
	u.ok(json.Unmarshal([]byte(u.run("-t %s vm drops %s -o json", tenant, vm)), &drops))
	for _, c := range drops.Counts {
		if c.Reason == reason || reason == "" && c.Reason != "not_ipv4" {
			n += c.From + c.To
		}
	}
	return n
}

// pingIsDropped has a VM ping an address. The drops must be counted for the VM whose host judges that flow.
func (u user) pingIsDropped(tenant, from string, to any, judged string) {
	u.Helper()
	u.countsDrops(tenant, judged, echoesSent, func() { u.fails(allLost, "-t %s "+noEcho, tenant, from, to) })
}

// call has a VM open a connection that must not be answered.
func (u user) call(tenant, from, to string) func() {
	return func() {
		u.fails(curlTimeout, "-t %s vm exec %s curl -sS --noproxy * -m 0.3 http://%s", tenant, from, to)
	}
}

// countsDrops waits until so many packets have been dropped for a VM, since the sending began.
func (u user) countsDrops(tenant, vm string, n uint64, send func()) {
	u.Helper()
	before := u.dropped(tenant, vm, "")
	send()
	for u.dropped(tenant, vm, "") < before+n {
		// A packet that has leaked is never counted, and the test then runs out of time.
	}
}

// expectDropped is for a ping that was the VM's only one to be dropped for a reason, while its agent could not be asked.
func (u user) expectDropped(vm, reason string) {
	u.Helper()
	if n := u.dropped("acme", vm, reason); n < echoesSent {
		u.Errorf("%d packets of %s were dropped as %s, want %d", n, vm, reason, echoesSent)
	}
}
