package main

import (
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const second, ms = time.Second, time.Millisecond

// The guests of the sample.
const (
	web = iota
	db
	old
	stranger
	outside
)

func ingress(port client.Ports) client.Rule {
	return client.Rule{Direction: client.Ingress, Protocol: client.UDP, Ports: port, CIDR: "0.0.0.0/0"}
}

func (r *record) commit(tenant int, asked, confirmed instant, edits ...client.Edit) *change {
	c := &change{Tenant: tenant, Edits: edits, Asked: asked, Answered: asked + 1, Confirmed: confirmed, Version: client.Version(10 * (len(r.Changes) + 1))}
	r.Changes = append(r.Changes, c)
	return c
}

func (r *record) create(tenant int, at instant, name, address string) {
	host := "host0"
	if name == "old" {
		host = "host1"
	}
	spec := &client.VMSpec{Name: name, Host: client.HostID(host), Groups: []client.GroupID{"default"}}
	r.commit(tenant, at, at+2, client.Edit{CreateVM: spec}).Results = []client.EditResult{{Address: address}}
	r.Guests = append(r.Guests, &guest{tenant, name, host, netip.MustParseAddr(address), at, forever, 0})
}

func (r *record) drop(kind packetKind, from, to int, port uint16, at instant) *packet {
	p := &packet{Kind: kind, Protocol: client.UDP, Port: port, From: from, To: to, Sent: at, Left: at + 1}
	r.Packets = append(r.Packets, p)
	return p
}

func (r *record) deliver(kind packetKind, from, to int, port uint16, at instant) {
	r.drop(kind, from, to, port, at).Arrivals = []arrival{{Guest: to, At: at + 10}}
}

// sample keeps every promise. Port 1 is open until a revocation at 20 s, and port 2 from a
// grant just after it. A dead host holds both up until 24.5 s. At 40 s an address changes tenants.
func sample() *record {
	r := &record{Format: recordFormat, Tenants: 2, Began: time.Unix(1000, 0), Ended: 100 * second, Hosts: []string{"host0", "host1", "host2"}, Voters: []string{"ctl0", "ctl1", "ctl2"}}
	r.create(0, 1*second, "web", "10.0.0.1")
	r.create(0, 2*second, "db", "10.0.0.2")
	r.create(0, 3*second, "old", "10.0.0.3")
	r.commit(0, 4*second, 4*second+2, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: ingress("1")}})
	r.commit(0, 20*second, 24500*ms, client.Edit{RemoveRule: &client.RemoveRule{Group: "default", Rule: new(ingress("1"))}})
	r.commit(0, 20*second+5, 24500*ms, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: ingress("2")}})
	r.commit(0, 39*second, 39*second+2, client.Edit{DeleteVM: "old"})
	r.create(1, 40*second, "stranger", "10.0.0.3")
	r.Faults = []*fault{{Silent: true, Start: 19 * second, Begun: 19 * second, End: 28 * second, Recovered: 29 * second, Hosts: []string{"host1"}}}
	r.Reads = []read{{Asked: 30 * second, Answered: 31 * second, Version: 65, Text: "default: egress any/ 0.0.0.0/0\ndefault: ingress udp/2 0.0.0.0/0\nstamp "}}
	r.deliver(request, web, db, 1, 10*second)
	r.deliver(echo, db, web, 1, 10*second+20)
	r.deliver(request, web, db, 1, 20*second+100) // the revocation is still on its way
	r.drop(request, web, db, 2, 22*second)        // the grant is still shut
	r.deliver(request, web, db, 2, 27*second)
	r.drop(reply, db, web, 1, 27*second).Cause = 10 * second
	return r
}

// powerCut takes the controllers from 50 s to 60 s. The product shows a quorum, in a new term, at the given time.
func (r *record) powerCut(quorum instant) {
	r.Faults = append(r.Faults, &fault{Start: 50 * second, Begun: 50 * second, End: 60 * second, Majority: 60 * second, Recovered: 70 * second, Controllers: true, Leader: true, Outage: true})
	r.Sightings = []sighting{{0, 1, 1, "ctl0"}, {quorum - 1, quorum, 2, "ctl1"}}
}

// revokedUnder has a revocation wait for two barriers of a fitful host, during a quarantine.
func revokedUnder(target client.QuarantineTarget) func(*record) {
	return func(r *record) {
		r.add(fault{Hosts: []string{"host0"}})
		r.commit(0, 51*second, 51*second+2, client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: target}})
		r.revoke(52*second, 62*second)
	}
}

// revoke closes port 2.
func (r *record) revoke(asked, confirmed instant) *change {
	return r.commit(0, asked, confirmed, client.Edit{RemoveRule: &client.RemoveRule{Group: "default", Rule: new(ingress("2"))}})
}

// lateRevocation has a packet pass on a revocation that a power cut caught on its way.
func lateRevocation(quorum, sent instant) func(*record) {
	return func(r *record) {
		r.powerCut(quorum)
		r.revoke(50*second-100, sent+100)
		r.deliver(request, web, db, 2, sent)
	}
}

// throttledAfterOutage has a write get a 429 after a power cut, and be taken when it is repeated.
func throttledAfterOutage(at instant, revokes bool) func(*record) {
	return func(r *record) {
		r.powerCut(61 * second)
		c := r.revoke(69*second, 71*second+1)
		c.Key, c.Answered = "held", 71*second
		if !revokes {
			c.Edits = []client.Edit{{AddRule: &client.AddRule{Group: "default", Rule: ingress("3")}}}
		}
		r.Throttled = []throttle{{at, c.Key}}
	}
}

// calledFromInside has another tenant's masqueraded VM reach web by a floating address.
func calledFromInside(port uint16, at instant) func(*record) {
	return func(r *record) {
		floated(stranger, web, floating, at, true)(r)
		p := r.Packets[len(r.Packets)-1]
		p.Kind, p.Port, p.Public = hairpin, port, netip.MustParseAddrPort(floating)
		p.Arrivals[0].Source = netip.MustParseAddrPort("192.0.2.11:20000")
	}
}

func (r *record) overload() {
	r.Faults = append(r.Faults, &fault{Start: 50 * second, End: 60 * second, Recovered: 61 * second, Overload: true})
}

// add appends a fault that lasts from 49 s to 70 s.
func (r *record) add(f fault) {
	f.Start, f.Begun, f.Majority, f.End, f.Recovered = 49*second, 49*second, 49*second, 70*second, 71*second
	r.Faults = append(r.Faults, &f)
	r.commit(1, 50*second+2*ms, 50*second+3*ms) // The majority takes writes.
}

func (r *record) send(p packet, delivered bool) {
	p.Left = p.Sent + 1
	if delivered {
		p.Arrivals = []arrival{{p.To, p.Sent + 10, p.Public}}
	}
	r.Packets = append(r.Packets, &p)
}

// between sends a datagram from port 3 of web to port 2 of db, which is open, and then one back to port 3, which is not.
func between(greeted bool, back instant) func(*record) {
	return func(r *record) {
		if greeted {
			r.send(packet{Kind: peer, Protocol: client.UDP, From: web, To: db, FromPort: 3, Port: 2, Sent: 45 * second}, true)
		}
		r.revoke(50*second, 50*second+2)
		r.send(packet{Kind: peer, Protocol: client.UDP, From: db, To: web, FromPort: 2, Port: 3, Sent: back}, true)
	}
}

// unseen is between, but the first datagram leaves just before the sockets of db open, and nobody sees it arrive.
func unseen(r *record) {
	r.Packets, r.Guests[db].Up = nil, 45*second+ms
	r.send(packet{Kind: peer, Protocol: client.UDP, From: web, To: db, FromPort: 3, Port: 2, Sent: 45 * second}, false)
	between(false, 46*second)(r)
}

// connected opens TCP port 7 at 45 s, for a connection from web to db, and every port for the other way. It closes port 7 at 50 s.
func connected(at instant, delivered bool) func(*record) {
	return func(r *record) {
		rule := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "7", CIDR: "0.0.0.0/0"}
		reverse := client.Rule{Direction: client.Ingress, Protocol: client.TCP, CIDR: "10.0.0.2/32"}
		r.commit(0, 45*second, 45*second+2, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: rule}}, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: reverse}})
		r.commit(0, 50*second, 50*second+2, client.Edit{RemoveRule: &client.RemoveRule{Group: "default", Rule: &rule}})
		r.send(packet{Kind: reply, Protocol: client.TCP, Form: message, From: db, To: web, Port: 7, Sent: at, Cause: 46 * second}, delivered)
	}
}

func newLeader(deadHost bool, confirmed instant) func(*record) {
	return func(r *record) {
		r.powerCut(61 * second)
		if deadHost {
			r.add(fault{Hosts: []string{"host0"}, Silent: true})
		}
		r.revoke(62*second, confirmed)
	}
}

// grantAcrossAnOutage has its first barrier wait for a new leader, and its second for a host that fails after that.
func grantAcrossAnOutage(confirmed instant) func(*record) {
	return func(r *record) {
		r.powerCut(61 * second)
		r.Faults = append(r.Faults, &fault{Hosts: []string{"host0"}, Start: 65 * second, Begun: 65 * second, End: 80 * second, Recovered: 81 * second})
		r.commit(0, 49900*ms, confirmed, client.Edit{AddRule: &client.AddRule{Group: "default", Rule: ingress("3")}})
	}
}

// quarantined has a packet pass from web to db, and a quarantine from 50 s to 52 s.
func quarantined(target client.QuarantineTarget, sent instant) func(*record) {
	return func(r *record) {
		r.commit(0, 50*second, 50*second+2, client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: target}})
		r.commit(0, 52*second, 52*second+2, client.Edit{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: target}})
		r.deliver(request, web, db, 2, sent)
	}
}

const floating = "203.0.113.1:2"

// floated gives web a floating address at 45 s, and db at 50 s. Another tenant takes it at 55 s, before its release is confirmed.
func floated(from, to int, public string, sent instant, delivered bool) func(*record) {
	return func(r *record) {
		address := netip.MustParseAddrPort(floating).Addr().String()
		r.Guests = append(r.Guests, &guest{outsider, "outside", "host0", outsideAddress, 1, forever, 0})
		r.commit(0, 45*second, 45*second+2, client.Edit{TakeAddress: &client.FloatingSpec{VM: "web"}}).Results = []client.EditResult{{Address: address}}
		r.commit(0, 50*second, 50*second+2, client.Edit{AttachAddress: &client.AttachAddress{Address: address, VM: "db"}})
		r.add(fault{Hosts: []string{"host0"}})
		r.Faults[1].Start, r.Faults[1].Begun, r.Changes = 54*second, 54*second, r.Changes[:len(r.Changes)-1]
		r.commit(0, 54*second, 57*second, client.Edit{DetachAddress: address}, client.Edit{ReleaseAddress: address})
		r.commit(1, 55*second, 55*second+2, client.Edit{TakeAddress: &client.FloatingSpec{VM: "stranger"}}).Results = []client.EditResult{{Address: address}}
		r.send(packet{Protocol: client.UDP, Port: 2, From: from, To: to, Public: netip.MustParseAddrPort(public), Sent: sent}, delivered)
	}
}

func flooded(w writer, name string) func(*record) {
	return func(r *record) { r.Answers = floodAnswers([]writer{w}, []client.Group{{Name: name}}) }
}

// doctorings are ways to alter a sound record, each with all the promises that it must break, in order.
type doctorings map[string]struct {
	doctor func(*record)
	want   []string
}

func tryDoctorings(t *testing.T, sound func() *record, tests doctorings) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			r := sound()
			test.doctor(r)
			path := filepath.Join(t.TempDir(), "record")
			if err := r.save(path); err != nil {
				t.Fatal(err)
			}
			r, err := loadRecord(path)
			if err != nil {
				t.Fatal(err)
			}
			if broken := check(r).broken; !slices.Equal(slices.Sorted(maps.Keys(broken)), test.want) {
				t.Errorf("want %q broken, got %q", test.want, broken)
			}
		})
	}
}

func TestCheckerNamesTheBrokenPromise(t *testing.T) {
	tryDoctorings(t, sample, doctorings{
		"nothing":                       {func(*record) {}, nil},
		"packet before its grant":       {func(r *record) { r.deliver(request, web, db, 2, 19*second) }, []string{oneFirewall}},
		"reply after a revocation":      {func(r *record) { r.deliver(reply, db, web, 1, 27*second) }, []string{oneFirewall}},
		"revoked rule after grant used": {func(r *record) { r.deliver(request, db, web, 2, 20*second+50) }, []string{oneFirewall}},
		"both in flight together":       {func(r *record) { r.deliver(request, db, web, 2, 20*second+95) }, nil},
		"revocation behind a barrier":   {func(r *record) { r.deliver(request, web, db, 1, 24*second) }, []string{neverQueue}},
		"another tenant":                {func(r *record) { r.deliver(request, stranger, db, 2, 50*second) }, []string{theWall}},
		"last owner of an address":      {func(r *record) { r.deliver(request, old, db, 2, 50*second) }, []string{cleanReuse, oneFirewall}},
		"address given twice":           {func(r *record) { r.create(1, 50*second, "twin", "10.0.0.1") }, []string{cleanReuse}},
		"forged source":                 {func(r *record) { r.deliver(forged, web, db, 2, 50*second) }, []string{confined}},
		"allowed packet lost":           {func(r *record) { r.drop(request, web, db, 2, 27*second) }, []string{noNeedlessDrop}},
		"first packet lost":             {func(r *record) { r.drop(first, web, db, 2, 50*second) }, []string{runningWorks}},
		"VM fails on a healthy host":    {func(r *record) { r.Changes[7].FailedVM = true }, []string{runningWorks}},
		"dark in an outage": {func(r *record) {
			r.Faults[0].Outage = true
			r.drop(request, web, db, 2, 27*second)
		}, []string{outageProof}},
		"revocation at the bound":       {func(*record) {}, nil},
		"slow revocation":               {func(r *record) { r.Changes[4].Confirmed += ms }, []string{boundedWait}},
		"host that died long before":    {func(r *record) { r.Faults[0].Start, r.Faults[0].Begun = 12*second, 12*second }, []string{bystanders}},
		"host that the tenant has left": {func(r *record) { r.add(fault{Hosts: []string{"host1"}}); r.revoke(51*second, 51300*ms) }, []string{bystanders}},
		"on a machine that stalls": {func(r *record) {
			r.add(fault{Hosts: []string{"host1"}})
			r.revoke(51*second, 51300*ms)
			r.Strained = []span{{51 * second, 52 * second}}
		}, []string{bystanders}},
		"grant behind one dead host":    {func(r *record) { r.Changes[5].Confirmed += 251 * ms }, []string{boundedWait}},
		"grant behind three dead hosts": {func(r *record) { r.Faults[0].Hosts = r.Hosts; r.Changes[5].Confirmed += 251 * ms }, []string{boundedWait}},
		"grant behind three fitful hosts": {func(r *record) {
			r.Faults[0].Hosts, r.Faults[0].Silent, r.Changes[5].Confirmed = r.Hosts, false, 32*second
		}, nil},
		"grant behind a fitful host":             {func(r *record) { r.Faults[0].Silent, r.Changes[5].Confirmed = false, 30500*ms }, nil},
		"grant behind a third barrier":           {func(r *record) { r.Faults[0].Silent, r.Changes[5].Confirmed = false, 32*second }, []string{boundedWait}},
		"load over a lossy link":                 {func(r *record) { r.Lossy, r.Changes[7].Confirmed = []span{{0, forever}}, 42*second }, []string{prompt}},
		"revocation over it":                     {func(r *record) { r.Lossy = []span{{0, forever}}; r.revoke(51*second, 51300*ms) }, []string{prompt}},
		"wait with no fault on":                  {func(r *record) { r.Changes[7].Confirmed = 42 * second }, []string{prompt}},
		"wait beside a follower's fault":         {func(r *record) { r.add(fault{Controllers: true}); r.revoke(51*second, 53*second) }, []string{prompt}},
		"slow leader that keeps its office":      {func(r *record) { r.add(fault{Controllers: true, Leader: true}); r.revoke(51*second, 51300*ms) }, []string{prompt}},
		"revocation that a quarantine made void": {revokedUnder(client.QuarantineTarget{WholeTenant: true}), nil},
		"revocation beside a VM's quarantine":    {revokedUnder(client.QuarantineTarget{VM: "web"}), []string{boundedWait}},
		"grant that meets a later fault":         {grantAcrossAnOutage(71750 * ms), nil},
		"and waits longer still":                 {grantAcrossAnOutage(71751 * ms), []string{boundedWait}},
		"answer to a datagram that nobody saw":   {unseen, []string{oneFirewall}},
		"host back within two seconds":           {lateRevocation(61*second, 63*second), nil},
		"host slow to reconnect":                 {lateRevocation(61*second, 63300*ms), []string{boundedWait, neverQueue}},
		"slow quorum is no excuse":               {lateRevocation(65*second, 65300*ms), []string{boundedWait, neverQueue}},
		"no quorum in time":                      {func(r *record) { r.powerCut(66 * second) }, []string{recovers}},
		"one wait under a new leader":            {newLeader(true, 66500*ms), nil},
		"more than one":                          {newLeader(true, 66501*ms), []string{boundedWait}},
		"new leader and no host to wait for":     {newLeader(false, 63251*ms), []string{boundedWait}},
		"packet of a VM in quarantine":           {quarantined(client.QuarantineTarget{VM: "web"}, 51*second), []string{quarantines}},
		"packet of a tenant in quarantine":       {quarantined(client.QuarantineTarget{WholeTenant: true}, 51*second), []string{quarantines}},
		"packet after a quarantine":              {quarantined(client.QuarantineTarget{VM: "web"}, 53*second), nil},
		"call to a floating address":             {floated(outside, web, floating, 46*second, true), nil},
		"call to it lost":                        {floated(outside, web, floating, 46*second, false), []string{noNeedlessDrop}},
		"call to its next VM":                    {floated(outside, db, floating, 46*second, true), []string{floats}},
		"call to its last VM":                    {floated(outside, web, floating, 51*second, true), []string{floats}},
		"call to its last tenant":                {floated(outside, db, floating, 56*second, true), []string{floats}},
		"call from it":                           {floated(web, outside, floating, 46*second, true), nil},
		"call from it by its last VM":            {floated(web, outside, floating, 51*second, true), []string{floats}},
		"call from the host in its place":        {floated(web, outside, "192.0.2.11:9", 46*second, true), []string{floats}},
		"call from a private address":            {floated(web, outside, "10.64.0.1:9", 51*second, true), []string{confined}},
		"another tenant's call to it":            {calledFromInside(2, 46*second), nil},
		"the same on a closed port":              {calledFromInside(3, 46*second), []string{theWall}},
		"the same to its last VM":                {calledFromInside(2, 51*second), []string{callsFromInside, theWall}},
		"the same from a private address": {func(r *record) {
			calledFromInside(2, 46*second)(r)
			r.Packets[len(r.Packets)-1].Arrivals[0].Source = netip.MustParseAddrPort("10.64.0.1:20000")
		}, []string{confined}},
		"wait before the leader fell": {func(r *record) { r.powerCut(61 * second); r.revoke(48*second, 62*second) }, []string{prompt}},
		"wait after a second election": {func(r *record) {
			r.powerCut(61 * second)
			r.Sightings = append(r.Sightings, sighting{63 * second, 63*second + 1, 3, "ctl2"})
			r.revoke(62*second, 65*second)
		}, nil},
		"election with no fault": {func(r *record) {
			r.Sightings = []sighting{{50 * second, 50*second + 1, 2, "ctl1"}}
			r.revoke(50*second, 52*second)
		}, []string{prompt}},
		"dark after a restart in an outage": {func(r *record) {
			r.powerCut(61 * second)
			r.add(fault{Hosts: []string{"host0"}, Harmless: true})
			r.drop(request, web, db, 2, 55*second)
		}, []string{keepsLease}},
		"packet lost beside a runaway":   {func(r *record) { r.overload(); r.drop(request, web, db, 2, 55*second) }, []string{fairShare}},
		"answer to an open flow":         {between(true, 46*second), nil},
		"answer to no flow":              {between(false, 46*second), []string{oneFirewall}},
		"answer to a revoked flow":       {between(true, 51*second), []string{oneFirewall}},
		"message in a connection":        {connected(47*second, true), nil},
		"message lost":                   {connected(47*second, false), []string{noNeedlessDrop}},
		"message by the reverse rule":    {connected(51*second, true), []string{oneFirewall}},
		"stray segment":                  {func(r *record) { r.deliver(stray, web, db, 2, 50*second) }, []string{strays}},
		"revocation held at the door":    {func(r *record) { r.overload(); r.revoke(52*second, 54*second).Answered = 54*second - 1 }, []string{fairShare}},
		"429 for a quiet tenant":         {func(r *record) { r.overload(); r.Throttled = []throttle{{At: 55 * second}} }, []string{fairShare}},
		"429 for a backlog's revocation": {throttledAfterOutage(70*second, true), []string{backlogTaken}},
		"429 for a later revocation":     {throttledAfterOutage(70*second+1, true), nil},
		"429 for a backlog's grant":      {throttledAfterOutage(70*second, false), nil},
		"clean 429":                      {flooded(writer{Name: "w0-1", Refused: 1}, "w0-1"), nil},
		"last 429 took effect":           {flooded(writer{Name: "w0-1", Refused: 1}, "w0-2"), []string{overloadRefused}},
		"earlier 429 took effect":        {flooded(writer{Name: "w0-1", Refused: 1, Failure: "no such group"}, "w0-1"), []string{overloadRefused}},
		"429 without Retry-After":        {flooded(writer{Name: "w0-1", Refused: 1, NoRetryAfter: 1}, "w0-1"), []string{overloadRefused}},
		"version given twice":            {func(r *record) { r.Changes[7].Version = 70 }, []string{oneOrder}},
		"version from before":            {func(r *record) { r.commit(1, 50*second, 50*second+2).Version = 75 }, []string{oneOrder}},
		"refusal without cause": {func(r *record) {
			c := r.commit(0, 50*second, 0, client.Edit{DeleteVM: "web"})
			c.Version, c.Refused = 0, client.CodeNotFound
		}, []string{oneOrder}},
		"stale read":       {func(r *record) { r.Reads[0].Asked, r.Reads[0].Answered = 50*second, 51*second }, []string{nothingLost}},
		"change lost":      {func(r *record) { r.Reads[0].Text = "default: egress any/ 0.0.0.0/0\nstamp " }, []string{nothingLost}},
		"applied twice":    {func(r *record) { r.Answers = []answer{{idempotent, "a retry", "7", "9"}} }, []string{idempotent}},
		"never recovering": {func(r *record) { r.Faults[0].Recovered = 0 }, []string{recovers}},
	})
}

func TestAListOfFaultsExcusesWhatItShould(t *testing.T) {
	for list, want := range map[string]string{
		`[]`: prompt,
		`[{"from": 1019, "to": 1028, "within": 0.1, "kind": "power-cut", "machines": ["host1"]}]`: "",
		`[{"from": 1010, "to": 1028, "kind": "power-cut", "machines": ["host1"]}]`:                bystanders,
		`[{"from": 1019, "to": 1028, "kind": "cut", "machines": ["host2"]}]`:                      bystanders,
		`[{"from": 1019, "to": 1028, "kind": "loss"}]`:                                            prompt,
		`[{"from": 1019, "to": 1022, "kind": "one-way", "machines": ["ctl1"]}]`:                   prompt,
		`[{"from": 1019, "to": 1036, "kind": "pause", "machines": ["ctl1", "ctl2"]}]`:             "",
		`[{"from": 1019, "to": 1028, "kind": "fire"}]`:                                            "not one of",
		`[{"from": 19, "to": 28, "kind": "cut"}]`:                                                 "within the run",
		`[{"from": 1019, "to": 1028, "kind": "cut", "machines": ["host9"]}]`:                      "neither a host",
	} {
		r, path := sample(), filepath.Join(t.TempDir(), "faults.json")
		r.Faults = nil
		if err := os.WriteFile(path, []byte(list), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := r.readFaults(path); err != nil {
			if want == "" || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %v", list, err)
			}
		} else if got := strings.Join(slices.Sorted(maps.Keys(check(r).broken)), ""); got != want {
			t.Errorf("%s: want %q broken, got %q", list, want, got)
		}
	}
}

func TestRunThatTestsNothingFails(t *testing.T) {
	if check(&record{}).print(io.Discard) {
		t.Error("an empty record passed")
	}
}
