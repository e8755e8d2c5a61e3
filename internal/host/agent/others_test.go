package agent

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	openbug "github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAddressesThatFlapCostFewReports(t *testing.T) {
	const steady, minutes = 1000, 10
	for name, at := range map[string]func(second int) []policy.Addr{
		"one comes and goes": func(second int) []policy.Addr { return []policy.Addr{steady, 1}[:1+second%2] },
		"each is new":        func(second int) []policy.Addr { return []policy.Addr{steady, policy.Addr(1 + second)} },
	} {
		var o others
		changes, now := 0, time.Unix(1e9, 0)
		for second := range 60 * minutes {
			was := o.reported
			if o.follow(now.Add(time.Duration(second)*time.Second), at(second)); o.reported != was {
				changes++
			}
			if !slices.Contains(o.reported[:], steady) || !o.tooMany && slices.ContainsFunc(at(second), func(a policy.Addr) bool { return !slices.Contains(o.reported[:], a) }) {
				t.Fatalf("%s: the host has %v, and reports %v", name, at(second), o.reported)
			}
		}
		if changes > (1+minutes)*policy.MaxOthers {
			t.Errorf("%s: %d changes", name, changes)
		}
		if o.follow(now.Add(time.Hour), nil); o.reported != (policy.Others{}) {
			t.Errorf("%s: %v are left", name, o.reported)
		}
	}
}

// Bug 20.
func TestKnownAHostsNinthOtherAddressStaysOpen(t *testing.T) {
	var o others
	o.follow(time.Unix(1e9, 0), []policy.Addr{1, 2, 3, 4, 5, 6, 7, 8, 9})
	openbug.Issue(t, !slices.Contains(o.reported[:], 9))
}

// The filter has all versions, from an agent that knew nothing of other addresses. One host's change while the directory is on its way.
func TestANewAgentClosesWhatRelease030LeftOpen(t *testing.T) {
	f := &lasting{memo: wire.Marshal(memo{Epoch: 1, At: 10})}
	if err := f.set.Apply(&policy.Update{Epoch: 1, To: 10, Reset: true}); err != nil {
		t.Fatal(err)
	}
	entry := func(b []byte, host id.Host, other policy.Addr) []byte {
		return wire.AppendEntry(b, wire.Entry{Route: policy.Route{Host: host, Tunnel: policy.Endpoint{Addr: policy.Addr(host), Port: 1}, Others: policy.Others{other}}})
	}
	now := time.Unix(1e9, 0)
	c, err := NewCore(now, CoreConfig{Host: 1, Saved: Saved{Epochs: []id.Epoch{1}}, Filter: f, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		err = c.apply(now, &wire.Update{From: 10, To: 11, Directory: entry(nil, 3, 31)}, nil, nil)
	}
	if err == nil {
		answer := &wire.Pulled{Epoch: 1, Update: wire.Update{From: 10, To: 10, Profile: &wire.Profile{}}, Directory: entry(entry(nil, 2, 20), 3, 30)}
		err = c.pulled(now, &Pull{Pull: wire.Pull{Directory: true}}, &Pulled{Pulled: answer})
	}
	for addr, want := range map[policy.Addr]bool{20: true, 30: false, 31: true} {
		if err != nil || f.set.Fleet.Reserved(addr) != want {
			t.Errorf("%s should be closed: %v, %v", addr, want, err)
		}
	}
}
