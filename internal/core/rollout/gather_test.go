package rollout

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// bystander returns a host that is no witness.
func (w *world) bystander() id.Host {
	h := id.Host(1)
	for w.Panel().Has(h) {
		h++
	}
	return h
}

func TestAReachConfirmsAChangeAndNoLaterOne(t *testing.T) {
	w := newWorld(t, 12)
	h := w.bystander()
	w.place(1, h)
	w.silent[h] = true
	first, second := w.rule(1, policy.RemoveRule), w.rule(1, policy.RemoveRule)
	w.stillPending(1, first, atOnce)
	w.tracker.HearReaches([]Reach{{h, first}, {h, first - 1}, {999, second}})
	w.enforcedAfter(1, first, 0, atOnce)
	w.stillPending(1, second, atOnce)
}

func TestOnlyAPlainAcknowledgementBecomesAReach(t *testing.T) {
	w := newWorld(t, 12)
	h, witness := w.bystander(), w.witnesses()[0]
	gathered := func(a Ack) bool {
		a.Head = w.Version()
		reaches, whole := w.tracker.Gather([]Ack{a})
		if len(reaches)+len(whole) != 1 {
			t.Fatalf("one acknowledgement became %v and %v", reaches, whole)
		}
		return slices.Equal(reaches, []Reach{{a.Host, a.Head}})
	}
	if !gathered(Ack{Host: h, Token: id.Token(h), Routine: true}) {
		t.Error("a plain acknowledgement was kept whole")
	}
	for name, a := range map[string]Ack{
		"a renewal":       {Host: h, Token: id.Token(h)},
		"a load":          {Host: h, Token: id.Token(h), Routine: true, Loading: []id.Tenant{1}},
		"another filter":  {Host: h, Token: 77, Routine: true},
		"a witness":       {Host: witness, Token: id.Token(witness), Routine: true},
		"an unknown host": {Host: 999, Token: 1, Routine: true},
	} {
		if gathered(a) {
			t.Errorf("%s became a Reach", name)
		}
	}
	w.join(h, 77)
	if gathered(Ack{Host: h, Token: 77, Routine: true}) {
		t.Error("a rebooted host spoke for the lease of its former filter")
	}
}

// BenchmarkHearReaches is a leader's step at 20,000 hosts. The commands that are applied between two steps empty the cache.
func BenchmarkHearReaches(b *testing.B) {
	const hosts, batch = 20_000, 1200
	rng, l := rand.New(rand.NewPCG(1, 1)), NewLedger()
	reaches := make([]Reach, hosts)
	for i := range reaches {
		reaches[i].Host = id.Host(rng.Uint32() | 1)
		l.AddHost(reaches[i].Host, "")
	}
	rng.Shuffle(hosts, func(i, j int) { reaches[i], reaches[j] = reaches[j], reaches[i] })
	tracker, commands := NewTracker(time.Time{}, l, DefaultTiming), make([]byte, 64<<20)
	var spent time.Duration
	for step := 0; b.Loop(); step++ {
		for i := 0; i < len(commands); i += 64 {
			commands[i]++
		}
		some := reaches[step*batch%(hosts-batch):][:batch]
		for i := range some {
			some[i].Version++
		}
		began := time.Now()
		tracker.HearReaches(some)
		spent += time.Since(began)
	}
	b.ReportMetric(float64(spent)/float64(b.N*batch), "ns/reach")
}
