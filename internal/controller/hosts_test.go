package controller

import (
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/poller"
)

// admitHost connects an enrolled host to a pump. The function has the pump hear a message from it.
func admitHost(t *testing.T, now func() time.Time) (*pump, func(*wire.Up)) {
	t.Helper()
	r := replica.New(time.Now(), replica.Config{Timing: rollout.DefaultTiming, Pacing: replica.DefaultPacing, WantStep: func() {}, WantRead: func() {}})
	apply := func(c state.Command) state.Result {
		results, err := r.Apply(time.Now(), [][]byte{c.Encode()})
		if err != nil || results[0].Err != nil {
			t.Fatal(err, results)
		}
		return results[0].Result
	}
	key := [32]byte{1}
	operator := apply(state.Command{Genesis: &state.Genesis{Epoch: 7, OperatorToken: [32]byte{2}}}).Token
	host := apply(state.Command{Actor: operator, EnrolHost: &state.EnrolHost{Name: "a", Capacity: state.Size{CPUs: 1, MemoryMiB: 1024}, Key: key}}).Host

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = far.Close() })
	near, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	p, err := newPump(&controller{Config: Config{Now: now, Log: slog.New(slog.DiscardHandler)}, replica: r})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.stop)
	raw := &poller.Conn{TCPConn: near.(*net.TCPConn)}
	p.adopt(&hostConn{Conn: wire.NewControllerConn(raw), raw: raw, host: host, link: r.Connect(host, key, func(time.Time) {})})
	p.takeArrivals()

	agent := wire.NewAgentConn(far)
	say := func(m *wire.Up) {
		t.Helper()
		if err := errors.Join(agent.Send(m), p.poller.Wait(time.Minute)); err != nil {
			t.Fatal(err)
		}
	}
	say(&wire.Up{Hello: &wire.Hello{Protocol: wire.Protocol, Token: 1}})
	r.EndRead(r.BeginRead())
	return p, say
}

// A host that is taking its snapshots only acknowledges. To cut it off would make it start again, for ever.
func TestAHostIsCutOffOnlyWhenItFallsSilent(t *testing.T) {
	now := time.Now()
	p, say := admitHost(t, func() time.Time { return now })
	connectedAfter := func(d time.Duration) bool {
		now = now.Add(d)
		p.sweep(now)
		return p.hosts.count() == 1
	}
	for seq, began := uint64(1), now; now.Sub(began) < 3*silenceTimeout; seq++ {
		if !connectedAfter(300 * time.Millisecond) {
			t.Fatalf("cut off after %v of acknowledgements", now.Sub(began))
		}
		say(&wire.Up{Ack: seq})
	}
	if !connectedAfter(silenceTimeout - time.Second) {
		t.Error("cut off before its time")
	}
	if connectedAfter(time.Second + time.Millisecond) {
		t.Error("still connected after its time")
	}
}
