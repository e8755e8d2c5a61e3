package controller

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/replica"
	"github.com/palisade-cloud/palisade/internal/rollout"
	"github.com/palisade-cloud/palisade/internal/state"
	"github.com/palisade-cloud/palisade/internal/wire"
)

// admitHost connects an enrolled host. The channel tells why the controller stopped listening to it.
func admitHost(t *testing.T) (*wire.Conn[wire.Down, wire.Up], <-chan error) {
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

	near, far := net.Pipe()
	t.Cleanup(func() { _ = far.Close() })
	c := &controller{Config: Config{Now: time.Now}, replica: r}
	ended := make(chan error, 1)
	go func() {
		defer near.Close()
		ended <- c.receive(&hostConn{Conn: wire.NewControllerConn(near), link: r.Connect(host, key, func(time.Time) {})})
	}()
	agent := wire.NewAgentConn(far)
	if err := agent.Send(&wire.Up{Hello: &wire.Hello{Protocol: wire.Protocol, Token: 1}}); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	r.EndRead(r.BeginRead())
	return agent, ended
}

// A host that is taking its snapshots only acknowledges. To cut it off would make it start again, for ever.
func TestAHostIsCutOffOnlyWhenItFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent, ended := admitHost(t)
		for seq, began := uint64(1), time.Now(); time.Since(began) < 3*silenceTimeout; seq++ {
			time.Sleep(300 * time.Millisecond)
			if agent.Send(&wire.Up{Ack: seq}) != nil {
				t.Fatalf("cut off after %v of acknowledgements: %v", time.Since(began), <-ended)
			}
		}
		silent := time.Now()
		if err := <-ended; time.Since(silent) > silenceTimeout || time.Since(silent) < silenceTimeout-time.Second {
			t.Errorf("cut off after %v of silence: %v", time.Since(silent), err)
		}
	})
}
