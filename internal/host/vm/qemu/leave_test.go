package qemu

import (
	"encoding/json"
	"net"
	"path/filepath"
	"testing"
)

// playMonitor accepts every command, and lists the pauses that those allow, in milliseconds.
func playMonitor(t *testing.T) (_ *qmp, pauses chan int) {
	addr := &net.UnixAddr{Net: "unix", Name: filepath.Join(t.TempDir(), "m")}
	listener, err := net.ListenUnix("unix", addr)
	must(t, err)
	defer listener.Close()
	ours, err := net.DialUnix("unix", nil, addr)
	must(t, err)
	theirs, err := listener.Accept()
	must(t, err)
	t.Cleanup(func() { ours.Close() })
	pauses = make(chan int, 100)
	go func() {
		defer theirs.Close()
		var command struct {
			ID        string
			Arguments map[string]int
		}
		for commands := json.NewDecoder(theirs); commands.Decode(&command) == nil; {
			pauses <- command.Arguments["downtime-limit"]
			_ = json.NewEncoder(theirs).Encode(object{"id": command.ID, "return": object{}})
		}
	}()
	return &qmp{conn: ours, replies: json.NewDecoder(ours)}, pauses
}

func TestTheLongerPauseComesLastAndOnce(t *testing.T) {
	q, pauses := playMonitor(t)
	var pace convergence
	var m migration
	m.RAM.Total = 100
	pass := func(throttle int) (hopeless bool) {
		m.Throttle = throttle
		m.RAM.Passes++
		defer pace.follow(q, m)
		return pace.isHopeless(m)
	}
	for range 2 * mostPasses {
		if pass(mostThrottle-1) || len(pauses) > 0 {
			t.Fatal("the move gave up, or allowed a longer pause, while the guest could be slowed further")
		}
	}
	for range mostPasses {
		if pass(mostThrottle) {
			t.Fatalf("the move gave up at pass %d", m.RAM.Passes)
		}
	}
	if n := len(pauses); n != 1 || <-pauses != 200 || q.failed != nil {
		t.Errorf("the pause was set %d times, and not once to the manual's 200 ms: %v", n, q.failed)
	}
	if !pass(mostThrottle) {
		t.Error("the move does not give up")
	}
}
