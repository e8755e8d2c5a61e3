package main

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/client"
)

func (r *record) lookUp(at instant, name string, code int, addresses ...string) {
	l := lookup{Guest: web, Name: name, Asked: at, Answered: at + ms, Got: resolution{Code: code}}
	for _, a := range addresses {
		l.Got.Addresses = append(l.Got.Addresses, netip.MustParseAddr(a))
	}
	r.Lookups = append(r.Lookups, l)
}

func TestNamesFollowTheModel(t *testing.T) {
	gives := func(name string, code int, addresses ...string) func(*record) {
		return func(r *record) { r.lookUp(45*second, name, code, addresses...) }
	}
	failsInOutage := func(name string) func(*record) {
		return func(r *record) {
			r.lookUp(45*second, "db.internal.", dns.RcodeSuccess, "10.0.0.2")
			r.powerCut(61 * second)
			r.lookUp(55*second, name, dns.RcodeServerFailure)
		}
	}
	killedAt := func(at instant) func(*record) {
		return func(r *record) {
			failsInOutage("db.internal.")(r)
			r.Faults = append(r.Faults, &fault{Kind: "agent-restarted", Harmless: true, Hosts: []string{"host0"}, Start: at, Begun: at, End: at + ms, Recovered: at + ms})
		}
	}
	listedUnder := func(target client.QuarantineTarget) func(*record) {
		return func(r *record) {
			r.edit(42*second, client.RoleOperator, client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: target}})
			r.lookUp(45*second, "default.group.internal.", dns.RcodeSuccess, "10.0.0.1", "10.0.0.2")
		}
	}
	staleAfterRename := func(host string) func(*record) {
		return func(r *record) {
			r.Renamings = []renaming{{span{20 * second, 25 * second}, host, r.Guests[db].Address, []netip.Addr{r.Guests[web].Address}}}
		}
	}
	tryDoctorings(t, sample, doctorings{
		"a VM":                      {gives("db.internal.", dns.RcodeSuccess, "10.0.0.2"), nil},
		"a deleted VM":              {gives("old.internal.", dns.RcodeSuccess, "10.0.0.3"), []string{namesHold}},
		"another tenant's VM":       {gives("stranger.internal.", dns.RcodeSuccess, "10.0.0.3"), []string{namesHold}},
		"a VM is denied":            {gives("db.internal.", dns.RcodeNameError), []string{namesHold}},
		"no answer":                 {gives("db.internal.", unanswered), []string{namesHold}},
		"a group":                   {gives("default.group.internal.", dns.RcodeSuccess, "10.0.0.2", "10.0.0.1"), nil},
		"a part of a group":         {gives("default.group.internal.", dns.RcodeSuccess, "10.0.0.2"), []string{namesHold}},
		"a used name in an outage":  {failsInOutage("db.internal."), []string{namesInOutage}},
		"a new name in an outage":   {failsInOutage("web.internal."), nil},
		"a name just used is lost":  {killedAt(46 * second), []string{namesInOutage}},
		"a saved name is lost":      {killedAt(48 * second), []string{namesInOutage}},
		"a rename is missed":        {staleAfterRename("host0"), []string{namesHold}},
		"the same on a faulty host": {staleAfterRename("host1"), []string{namesHold}},
		"a name whose users have left": {func(r *record) {
			failsInOutage("db.internal.")(r)
			for i, host := range []client.HostID{"host2", "host0"} {
				r.edit(46*second+instant(i)*second, client.RoleOperator, client.Edit{MoveVM: &client.MoveVM{VM: "web", Host: host}}, client.Edit{MoveVM: &client.MoveVM{VM: "db", Host: host}})
			}
		}, nil},
		"a member in quarantine": {listedUnder(client.QuarantineTarget{VM: "db"}), []string{namesHold}},
		"a tenant in quarantine": {listedUnder(client.QuarantineTarget{WholeTenant: true}), []string{namesHold}},
		"a member whose quarantine was just confirmed": {func(r *record) {
			listedUnder(client.QuarantineTarget{VM: "db"})(r)
			r.Lookups[0].Asked = r.Changes[len(r.Changes)-1].Confirmed + ms
		}, []string{namesHold}},
		"a member that was just deleted": {func(r *record) {
			r.lookUp(39*second+ms, "default.group.internal.", dns.RcodeSuccess, "10.0.0.1", "10.0.0.2", "10.0.0.3")
		}, []string{namesHold}},
		"an answer that lasts": {func(r *record) {
			r.lookUp(45*second, "db.internal.", dns.RcodeSuccess, "10.0.0.2")
			r.Lookups[0].Got.TTL = 1
		}, []string{namesHold}},
	})
}

func TestFlowsAndOwnersFollowThePackets(t *testing.T) {
	flow := func(traffic, peer string) client.FlowEnds {
		return client.FlowEnds{Direction: client.Egress, Traffic: traffic, Peer: "10.0.0.2", PeerName: peer, SourcePort: clientPort}
	}
	lists := func(gaps []string, flows ...client.FlowEnds) func(*record) {
		return func(r *record) { r.FlowLists = []flowList{{web, 11 * second, 12 * second, flows, gaps}} }
	}
	traces := func(faulty bool, gaps []string, vms ...string) func(*record) {
		return func(r *record) {
			r.Guests = append(r.Guests, &guest{outsider, "outside", "host0", outsideAddress, 1, forever, 0})
			r.send(packet{Protocol: client.UDP, Port: 2, From: web, To: outside, Public: netip.MustParseAddrPort("192.0.2.11:9"), Sent: 45 * second}, true)
			r.Tracings = []tracing{{len(r.Packets) - 1, vms, gaps}}
			if faulty {
				r.add(fault{Hosts: []string{"host0"}})
			}
		}
	}
	tracesFloating := func(sent instant, vm string) func(*record) {
		return func(r *record) {
			floated(web, outside, floating, sent, true)(r)
			handover := slices.IndexFunc(r.Changes, func(c *change) bool { return len(c.Edits) > 0 && c.Edits[0].AttachAddress != nil })
			r.Changes[handover].Confirmed = max(r.Changes[handover].Confirmed, sent) + 100*ms
			r.Tracings = []tracing{{Packet: len(r.Packets) - 1, VMs: []string{vm}}}
		}
	}
	gap := []string{"a host did not answer"}
	tryDoctorings(t, sample, doctorings{
		"a flow":                  {lists(nil, flow("udp/1", "db")), nil},
		"a missing flow":          {lists(nil), []string{flowsTold}},
		"the same with a gap":     {lists(gap), nil},
		"an invented flow":        {lists(nil, flow("udp/1", "db"), flow("udp/9", "db")), []string{flowsTold}},
		"another tenant's name":   {lists(nil, flow("udp/1", "stranger")), []string{flowsTold}},
		"the sender":              {traces(false, nil, "web"), nil},
		"a floating address's VM": {tracesFloating(46*second, "web"), nil},
		"its next VM":             {tracesFloating(46*second, "db"), []string{ownersTold}},
		"the same at a handover":  {tracesFloating(50*second+10*ms, "db"), []string{ownersTold}},
		"the same at a slow one": {func(r *record) {
			tracesFloating(53*second, "db")(r)
			r.Faults = append(r.Faults, &fault{Kind: "host-cut", Silent: true, Hosts: []string{"host0"}, Start: 49 * second, Begun: 49 * second, End: 55 * second, Recovered: 55 * second, Healthy: 55 * second})
		}, []string{ownersTold}},
		"nobody":                  {traces(true, nil), []string{ownersTold}},
		"nobody, with a gap":      {traces(true, gap), nil},
		"a gap with no cause":     {traces(false, gap), []string{ownersTold}},
		"another tenant's VM too": {traces(false, nil, "web", "stranger"), []string{ownersTold}},
	})
}

// billed has two controllers report the sample's first 100 s, in which web sent 10 metered datagrams and got 8.
func billed(doctor func(b *bill, row *client.VMUsage)) func(*record) {
	return func(r *record) {
		b := bill{Period: span{0, 100 * second}, VMs: map[string]client.VMUsage{}}
		for name, life := range map[string]time.Duration{"web": 99 * second, "db": 98 * second, "old": 36 * second, "stranger": 60 * second} {
			b.VMs[name] = client.VMUsage{AddressHours: life.Hours(), CPUHours: life.Hours() / 2}
		}
		row := b.VMs["web"]
		row.SentBytes, row.ReceivedBytes = 10*meteredPacket, 8*meteredPacket
		doctor(&b, &row)
		b.VMs["web"] = row
		r.Bills, r.PartBills, r.Meters = []bill{b, b}, []bill{b}, map[string]meter{"web": {Sent: 10, Received: 8, Delivered: 9}}
	}
}

func TestUsageFollowsLivesAndBytes(t *testing.T) {
	sound := billed(func(*bill, *client.VMUsage) {})
	lacksDB := func(bills []bill) {
		bills[0].VMs = maps.Clone(bills[0].VMs)
		delete(bills[0].VMs, "db")
	}
	// The VM old lives from 3 s to 39 s, and an outage leaves the time from 30 s to 60 s untold.
	untold := func(name string, life time.Duration) func(*record) {
		return func(r *record) {
			billed(func(b *bill, _ *client.VMUsage) {
				b.Untold, b.VMs[name] = []span{{30 * second, 60 * second}}, client.VMUsage{AddressHours: life.Hours()}
			})(r)
			r.powerCut(61 * second)
		}
	}
	broken := []string{usageTold}
	tryDoctorings(t, sample, doctorings{
		"sound":                {sound, nil},
		"too long":             {billed(func(_ *bill, row *client.VMUsage) { row.AddressHours *= 1.03 }), broken},
		"too short":            {billed(func(_ *bill, row *client.VMUsage) { row.AddressHours *= 0.96 }), broken},
		"more CPU than life":   {billed(func(_ *bill, row *client.VMUsage) { row.CPUHours *= 3 }), broken},
		"no deleted VM":        {billed(func(b *bill, _ *client.VMUsage) { delete(b.VMs, "old") }), broken},
		"a gap with no cause":  {billed(func(b *bill, _ *client.VMUsage) { b.Gaps = []span{{second / 2, second / 2}} }), broken},
		"untold with no cause": {billed(func(b *bill, _ *client.VMUsage) { b.Untold = []span{{0, 100 * second}} }), broken},
		"an untold end":        {untold("old", 27*second), nil},
		"an untold beginning":  {untold("stranger", 40*second), nil},
		"lost before it":       {untold("old", 20*second), broken},
		"billed once deleted":  {untold("old", 57*second), broken},
		"billed before asked":  {untold("stranger", 70*second), broken},
		"bytes counted twice":  {billed(func(_ *bill, row *client.VMUsage) { row.SentBytes++ }), broken},
		"bytes as the outside": {billed(func(_ *bill, row *client.VMUsage) { row.SentOutsideBytes++ }), broken},
		"bytes lost":           {billed(func(_ *bill, row *client.VMUsage) { row.ReceivedBytes-- }), broken},
		"and said to be":       {billed(func(_ *bill, row *client.VMUsage) { row.ReceivedBytes, row.BytesIncomplete = 0, true }), nil},
		"controllers differ":   {func(r *record) { sound(r); lacksDB(r.Bills[1:]) }, broken},
		"parts do not add up":  {func(r *record) { sound(r); lacksDB(r.PartBills) }, broken},
	})
}

func TestPlacementKeepsItsConstraints(t *testing.T) {
	placed := func(asked client.VMSpec, hosts ...string) func(*record) {
		return func(r *record) {
			r.Zones, r.Placements = map[string]string{"host0": "east", "host1": "east", "host2": "west"}, [][]placement{nil}
			for _, host := range hosts {
				r.Placements[0] = append(r.Placements[0], placement{asked, host, r.Zones[host]})
			}
		}
	}
	overHosts, overZones := client.VMSpec{SpreadGroup: "web"}, client.VMSpec{SpreadGroup: "db", SpreadOver: client.OverZones}
	tryDoctorings(t, sample, doctorings{
		"two hosts":      {placed(overHosts, "host0", "host1"), nil},
		"one host":       {placed(overHosts, "host0", "host0"), []string{spreadKept}},
		"two zones":      {placed(overZones, "host0", "host2"), nil},
		"one zone":       {placed(overZones, "host0", "host1"), []string{spreadKept}},
		"the wrong zone": {placed(client.VMSpec{Zone: "west"}, "host0"), []string{spreadKept}},
	})
}

func TestAnOutcomeIsTheSameEverywhere(t *testing.T) {
	later := func(failedThen, trailFailed bool, waits ...client.Code) func(*record) {
		return func(r *record) { r.Outcomes = []outcome{{10, failedThen, waits, trailFailed}} }
	}
	tryDoctorings(t, sample, doctorings{
		"a failure stays":            {later(true, true, client.CodeVMFailed), nil},
		"the VM has started since":   {later(true, false, ""), nil},
		"a controller forgets it":    {later(true, true, client.CodeVMFailed, ""), []string{outcomesKept}},
		"the trail forgets it":       {later(true, false, client.CodeVMFailed), []string{outcomesKept}},
		"a success turns to failure": {later(false, true, client.CodeVMFailed), []string{outcomesKept}},
	})
}
