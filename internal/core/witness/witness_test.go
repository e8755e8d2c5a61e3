package witness

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const asker id.Host = 9

var secret = wire.Key{1}

// ask has a panel of hosts 1 to 3, who know session 10 to be live at version 20, answer one poll.
func ask(epoch id.Epoch, host id.Host, session id.Session, nonce wire.Nonce) (poll *Poll, vouches [][]byte) {
	var panel wire.Panel
	for w := id.Host(1); w <= 3; w++ {
		panel.Seats = append(panel.Seats, wire.Seat{Host: w, Addr: policy.Endpoint{Port: uint16(w)}, Key: KeyFor(KeyFor(secret, w), asker)})
	}
	poll = Ask(epoch, host, session, nonce, panel, func(to policy.Endpoint, b []byte) {
		if v := roster().Answer(id.Host(to.Port), KeyFor(secret, id.Host(to.Port)), b); v != nil {
			vouches = append(vouches, v)
		}
	})
	return poll, vouches
}

func roster() *Roster {
	r := NewRoster(1)
	r.Update(20, []wire.Entry{{Route: policy.Route{Host: asker}, Session: 10}, {Route: policy.Route{Host: 8}, Session: 11}})
	return r
}

func TestWhomAWitnessVouchesFor(t *testing.T) {
	for name, c := range map[string]struct {
		epoch   id.Epoch
		host    id.Host
		session id.Session
		want    int
	}{
		"the live session":         {1, asker, 10, 3},
		"one newer than its head":  {1, asker, 21, 3},
		"a fenced one":             {1, asker, 5, 0},
		"another epoch":            {2, asker, 10, 0},
		"a host in another's name": {1, 8, 11, 0},
	} {
		if _, vouches := ask(c.epoch, c.host, c.session, 1); len(vouches) != c.want {
			t.Errorf("%s: %d vouches, want %d", name, len(vouches), c.want)
		}
	}
}

func TestOnlyDistinctTrueAnswersToOneRequestMakeAMajority(t *testing.T) {
	poll, vouches := ask(1, asker, 10, 1)
	_, earlier := ask(1, asker, 10, 2)
	forged := append([]byte(nil), vouches[1]...)
	forged[len(forged)-1] ^= 1
	for i, datagram := range [][]byte{vouches[0], vouches[0], earlier[1], forged} {
		if poll.Count(datagram) {
			t.Fatalf("datagram %d made a majority", i)
		}
	}
	if !poll.Count(vouches[1]) {
		t.Error("two of three made no majority")
	}
}

func FuzzAnswer(f *testing.F) {
	_, vouches := ask(1, asker, 10, 1)
	f.Add(vouches[0])
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if roster().Answer(1, wire.Key{2}, datagram) != nil {
			t.Error("vouched for a request that was not sealed with its key")
		}
	})
}

func BenchmarkAnswer(b *testing.B) {
	own, r := KeyFor(secret, 1), roster()
	datagram := (&message{Kind: request, Epoch: 1, Host: asker, Witness: 1, Session: 10}).seal(KeyFor(own, asker))
	for b.Loop() {
		r.Answer(1, own, datagram)
	}
}
