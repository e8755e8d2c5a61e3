package pulls

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// rig is a Server, its Source and its hosts. Every pull has the same answer.
type rig struct {
	*Server
	now     time.Time
	trip    time.Duration
	answer  *wire.Pulled
	answers int
	// rackSize is zero if each host has a rack to itself.
	rackSize id.Host
	witness  id.Host
	// pull is the id that hosts ask under.
	pull wire.PullID
}

func newRig(snapshotSize int) *rig {
	snapshot := make([]byte, snapshotSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(snapshot)
	r := &rig{now: time.Unix(1e9, 0), pull: 1, answer: &wire.Pulled{Tenants: []wire.Catchup{{Snapshot: snapshot, Local: []byte("local")}}}}
	r.Server = New(Config{Source: r, Salts: [Classes]uint64{1, 2, 3}, WantRead: func() {}, WantSend: func(Class) {}})
	return r
}

func (*rig) LinkKey(h id.Host) (wire.Key, error) { return wire.Key{}.ForAsker(h), nil }
func (r *rig) Rack(h id.Host) uint64             { return uint64(h / max(r.rackSize, 1)) }
func (r *rig) ServesRack(h id.Host) bool         { return r.Rack(h)%2 == 0 }
func (r *rig) Seated(h id.Host) bool             { return h == r.witness }
func (r *rig) Trip() time.Duration               { return r.trip }

func (r *rig) Pull(time.Time, id.Host, wire.Key, *wire.Pull) (*wire.Pulled, error) {
	r.answers++
	return r.answer, nil
}

func channelOf(h id.Host) *wire.Channel {
	return new(new(wire.Sender).Channel(h, wire.Key{}.ForAsker(h)))
}

// ask requests a turn. The first names the pull.
func (r *rig) ask(h id.Host, cold bool, turn int, spans ...wire.Span) {
	q := &wire.PullRequest{ID: r.pull, Turn: turn, Spans: spans, Run: 7}
	if turn == 1 {
		q.Pull = &wire.Pull{Cold: cold}
	}
	r.request(h, q)
}

func (r *rig) request(h id.Host, q *wire.PullRequest) {
	r.Receive(r.now, policy.Endpoint{Port: 1}, 0, channelOf(h).Seal(nil, q))
}

type arrival struct {
	host id.Host
	wire.Parts
}

// send runs all senders for a time.
func (r *rig) send(d time.Duration) (got []arrival) {
	post := func(_ policy.Endpoint, b []byte) {
		a := arrival{host: wire.HostOf(b)}
		if body, ok := channelOf(a.host).Open(bytes.Clone(b)); ok && a.Parse(body) == nil {
			got = append(got, a)
		}
	}
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(min(r.Send(r.now, Urgent, post), r.Send(r.now, Warm, post), r.Send(r.now, Cold, post), end.Sub(r.now)))
	}
	return got
}

func (r *rig) readAndSend(d time.Duration) []arrival {
	r.BeginRead()(true)
	return r.send(d)
}

func hostsOf(got []arrival) (hosts []id.Host) {
	for _, a := range got {
		hosts = append(hosts, a.host)
	}
	return slices.Compact(hosts)
}

var fullWindow = wire.Span{End: wire.MaxWindow}

func TestNothingIsSaidBeforeARead(t *testing.T) {
	r := newRig(10)
	earlier := r.BeginRead()
	r.ask(1, false, 1, fullWindow)
	r.ask(1, false, 1, fullWindow)
	earlier(true)
	if got := r.send(timing.Retry); len(got) > 0 {
		t.Fatalf("it sent %v", got)
	}
	if got := r.readAndSend(timing.Retry); len(got) != 1 {
		t.Errorf("after a read it sent %v", got)
	}
}

func TestATurnIsSentOnceAndItsRepeatsGetItsState(t *testing.T) {
	r := newRig(50_000)
	want := append(wire.AppendCopies(nil, nil), slices.Concat(r.answer.Encode()...)...)
	got := make([]byte, len(want))
	r.ask(1, false, 1, wire.Span{First: -3, End: 5}, wire.Span{First: 5, End: 1 << 40})
	sent := 0
	for _, a := range r.readAndSend(timing.Retry) {
		sent += copy(got[a.First*wire.PartSize:], a.Bytes)
	}
	if sent != len(want) || !bytes.Equal(got, want) {
		t.Fatalf("%d bytes were sent, and are not the answer's %d", sent, len(want))
	}
	r.ask(1, false, 1, fullWindow)
	if got := r.send(timing.Retry); len(got) != 1 || got[0].State != wire.Sent {
		t.Errorf("a repeat got %d datagrams", len(got))
	}
	r.send(2 * timing.Lease)
	r.ask(1, false, 2, fullWindow)
	if got := r.send(timing.Retry); len(got) != 1 || got[0].State != wire.Forgotten || r.held != 0 || len(r.open) != 0 {
		t.Errorf("after its host's silence, a pull got %d datagrams, and %d bytes are held", len(got), r.held)
	}
}

func TestPullsLeaveAtOneWindowARoundTrip(t *testing.T) {
	const trips = 4
	r := newRig(1 << 20)
	r.trip = 40 * time.Millisecond
	for h := range id.Host(200) {
		r.ask(h+1, true, 1, fullWindow)
	}
	sent := 0
	for _, a := range r.readAndSend(trips * r.trip) {
		sent += len(a.Bytes)
	}
	if sent < trips*window || sent > trips*window*21/20 {
		t.Errorf("%d bytes left in %d round trips", sent, trips)
	}
}

func TestWarmPullsGoFirstAndSmallOnesBeforeLarge(t *testing.T) {
	const firstCold, firstLarge, small, each = 100, 200, 300, 20
	r := newRig(1 << 20)
	for h := range id.Host(each) {
		r.ask(firstLarge+h, false, 1, wire.Span{End: 1})
	}
	r.readAndSend(timing.Retry)
	r.trip = timing.Beat
	for h := range id.Host(each) {
		r.ask(firstCold+h, true, 1, fullWindow)
		r.ask(firstLarge+h, false, 2, fullWindow)
	}
	r.ask(small, false, 1, fullWindow)
	want := []id.Host{small}
	for _, first := range []id.Host{firstLarge, firstCold} {
		for h := range id.Host(each) {
			want = append(want, first+h)
		}
	}
	if got := hostsOf(r.readAndSend(timing.Renew)); !slices.Equal(got, want) {
		t.Errorf("hosts were served in the order %v", got)
	}
}

func TestColdAnswersLeaveMemoryForWarmOnes(t *testing.T) {
	const size, hosts, warm = memory / 32, 20, 100
	r := newRig(0)
	r.answer.Update.Amendment = make([]byte, size)
	for h := range id.Host(hosts) {
		r.ask(h+1, true, 1, wire.Span{End: 1})
	}
	r.readAndSend(timing.Retry)
	if r.answers != 8 {
		t.Fatalf("%d answers were made", r.answers)
	}
	r.ask(warm, false, 1, wire.Span{End: 1})
	if got := hostsOf(r.readAndSend(timing.Retry)); !slices.Equal(got, []id.Host{warm}) {
		t.Errorf("then %v were served", got)
	}
	r.ask(warm, false, 2)
	r.ask(1, true, 2)
	if got := hostsOf(r.send(timing.Retry)); !slices.Equal(got, []id.Host{9}) {
		t.Errorf("once two were done, %v were served", got)
	}
}

func TestSlowHostsDoNotSetThePaceWhileOneIsQuick(t *testing.T) {
	for cold, hosts := range map[bool]id.Host{false: 100, true: coldAtOnce - 1} {
		r := newRig(1 << 20)
		r.trip = timing.MaxRetry
		r.ask(hosts+1, cold, 1, wire.Span{End: 1})
		r.readAndSend(timing.Step)
		r.ask(hosts+1, cold, 2, wire.Span{End: 1})
		for h := range hosts {
			r.ask(h+1, cold, 1, fullWindow)
		}
		if served := len(hostsOf(r.readAndSend(timing.Beat))); served <= int(hosts) {
			t.Errorf("%d hosts of %d were served", served, hosts+1)
		}
	}
}

// coldAtOnce is how many large cold answers fill the flight.
const coldAtOnce = coldWindow/(wire.MaxWindow*wire.PartSize) + 1

// crowd has many cold hosts ask for a large answer, and lets the first be served.
func crowd() *rig {
	r := newRig(1 << 20)
	for h := range id.Host(coldAtOnce + shortQueue) {
		r.ask(h+1, true, 1, wire.Span{End: 1})
	}
	r.readAndSend(timing.Retry)
	return r
}

func TestColdHostsAreServedAsFastAsTheyAnswer(t *testing.T) {
	r := crowd()
	r.ask(coldAtOnce, true, 2, fullWindow)
	r.ask(1, true, 2)
	if got := hostsOf(r.send(timing.Retry)); !slices.Equal(got, []id.Host{coldAtOnce, coldAtOnce + 1}) {
		t.Errorf("once one was done, %v were served", got)
	}
	if got := hostsOf(r.send(timing.Renew)); len(got) != coldAtOnce {
		t.Errorf("once those had fallen silent, %v were served", got)
	}
}

func TestOnlySoManyColdAnswersAreInProgressHoweverSmall(t *testing.T) {
	const most = 128
	r := newRig(10)
	for h := range id.Host(2 * most) {
		r.ask(h+1, true, 1, fullWindow)
	}
	if served := len(hostsOf(r.readAndSend(timing.Retry))); served != most {
		t.Errorf("%d were served before any had answered", served)
	}
}

func TestOnlyAShortQueueTakesAPullThatWaitsElsewhere(t *testing.T) {
	const host = 1000
	for r, takes := range map[*rig]bool{crowd(): false, newRig(10): true} {
		r.request(host, &wire.PullRequest{ID: 1, Turn: 1, Spans: []wire.Span{{End: 1}}, Pull: &wire.Pull{Cold: true}, Elsewhere: true})
		if served := slices.Contains(hostsOf(r.readAndSend(timing.Lease)), host); served != takes {
			t.Errorf("served is %v, and should be %v", served, takes)
		}
	}
}

// A host that waits for changes can use no lease, so they must not wait for the snapshots of a job of new VMs.
func TestChangesWaitForNoSnapshot(t *testing.T) {
	const behind = 1000
	r := newRig(0)
	r.trip, r.answer.Update.Amendment = timing.Beat, make([]byte, memory/32)
	for h := range id.Host(40) {
		r.ask(h+1, false, 1, fullWindow)
	}
	r.readAndSend(timing.Renew)
	for turn := 1; turn <= 3; turn++ {
		r.request(behind, &wire.PullRequest{ID: 1, Turn: turn, Spans: []wire.Span{fullWindow}, Pull: &wire.Pull{Epoch: 1, Tenants: policy.Lags{{Tenant: 1, Head: 5}}}})
		r.ask(1, false, turn+1, wire.Span{End: 1})
		if got := hostsOf(r.readAndSend(timing.Retry)); len(got) == 0 || got[0] != behind {
			t.Fatalf("in turn %d, %v were served", turn, got)
		}
	}
}

func TestOnlyARacksReplicaTakesAPullThatAllAreAskedFor(t *testing.T) {
	r := newRig(10)
	for h := range id.Host(4) {
		r.request(h+1, &wire.PullRequest{ID: 1, Turn: 1, Spans: []wire.Span{fullWindow}, Pull: &wire.Pull{Cold: true}, ForRack: true})
	}
	if got := hostsOf(r.readAndSend(timing.Retry)); !slices.Equal(got, []id.Host{2, 4}) {
		t.Errorf("it served hosts %v", got)
	}
}

func TestColdPullsGetAShareWhileOthersFillTheLink(t *testing.T) {
	const firstCold, each = 1000, 100
	r := newRig(1 << 20)
	r.trip = timing.Retry
	for h := range id.Host(each) {
		r.ask(1+h, false, 1, fullWindow)
		r.ask(firstCold+h, true, 1, fullWindow)
	}
	served := hostsOf(r.readAndSend(timing.Renew))
	cold := len(slices.DeleteFunc(slices.Clone(served), func(h id.Host) bool { return h < firstCold }))
	if warm := len(served) - cold; warm == each || cold < warm/(2*leastShare) || cold > 2*warm/leastShare {
		t.Errorf("%d cold hosts were served beside %d others", cold, warm)
	}
}
