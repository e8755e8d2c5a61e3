package replica

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Other replicas step in before a long back-off ends, so no further chase would ever leave a witness that is cut off.
func TestAHostThatAnotherReplicaHasReachedIsTriedDirectlyAgain(t *testing.T) {
	s := racked(t, 1, 12)
	ledger, l := s.state.Ledger(), s.lanes[0]
	var silent id.Host
	for _, host := range s.up {
		if !ledger.Panel().Has(host) {
			silent = host
		}
	}
	// change is acknowledged by all the others.
	change := func(pool policy.Addr) id.Version {
		v := s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: pool, Bits: 24}}}).Version
		for _, host := range s.up {
			if host != silent {
				l.hearHeads(s.now, []knownHead{{host, 77, v}})
			}
		}
		return v
	}
	relays := func() bool {
		out := new(Outbox)
		l.Turn(s.now, out)
		s.now = s.now.Add(timing.MaxRetry)
		return len(out.bundles) > 0 && len(out.parcels) == 1
	}
	v := change(10 << 24)
	for range earlyChases {
		relays()
	}
	if !relays() {
		t.Fatal("the last chase did not go through a witness")
	}
	l.hearHeads(s.now, []knownHead{{silent, 77, v}})
	s.Call(silent)
	if relays() {
		t.Error("the next update goes through that witness too")
	}
}

func TestASilentRackIsOnlyAskedUntilItAnswers(t *testing.T) {
	const hosts, rules = 40, 30
	s := rackedIn(t, Config{SmallTenant: 1}, 1, hosts)
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	s.run(timing.Retry)
	tenant := s.apply(&apply.Command{Actor: s.operator(), CreateTenant: &apply.CreateTenant{Name: "wide"}}).Tenant
	change := func(e statechange.Edit) {
		s.apply(&apply.Command{Actor: s.operator(), Change: &statechange.Change{Tenant: tenant, Edits: []statechange.Edit{e}}})
	}
	for _, host := range s.up {
		change(statechange.Edit{CreateVM: &statechange.CreateVM{Host: host}})
	}
	s.run(timing.Renew)
	l, head := s.lanes[0], s.state.Ledger().Version()
	var datagrams [][]byte
	turn := func() (bytes int) {
		out := new(Outbox)
		l.Turn(s.now, out)
		for _, d := range out.Seal() {
			bytes, datagrams = bytes+len(d.Data), append(datagrams, slices.Clone(d.Data))
		}
		s.now = s.now.Add(timing.Beat)
		return bytes
	}
	sent := 0
	for beat := range int(timing.Fence / timing.Beat) {
		set := &statechange.SetRules{Group: model.GroupRef{Name: model.DefaultGroupName}}
		for i := range rules {
			port := uint16(1 + i + beat%2*rules)
			set.Rules = append(set.Rules, model.RuleSpec{Rule: policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: port, Hi: port}})
		}
		change(statechange.Edit{SetRules: set})
		sent += turn()
		if beat == int(timing.Renew/timing.Beat) {
			sent = 0 // until now they may only have lost datagrams
		}
	}
	slot, _ := l.slots.Of(s.up[0])
	lacks := l.logs[l.rounds.links[slot].indexes()[0]].bytesFor(slot, head, id.Forever)
	if sent/hosts > 2*onePacket {
		t.Errorf("each dead host was sent %d bytes, as it came to lack %d", sent/hosts, lacks)
	}

	channel := l.channelTo(l.rounds.links[slot].host)
	s.Receive(Datagram{Data: channel.Seal(nil, &wire.Ack{Token: 77, Head: head, Leased: true, Stamp: stamp(l.rounds.clock(s.now))})})
	datagrams = nil
	turn()
	turn()
	promptsPull := func(datagram []byte) bool {
		var u wire.Update
		body, own := channel.Open(datagram)
		return own && u.Parse(body) == nil && u.Omitted && u.From == head && u.To == s.state.Ledger().Version()
	}
	if !slices.ContainsFunc(datagrams, promptsPull) {
		t.Errorf("a host that has answered is not told to pull the %d bytes that it lacks", lacks)
	}
}
