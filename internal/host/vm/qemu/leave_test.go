package qemu

import (
	"encoding/json"
	"net"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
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

func TestAMirrorsBuffersCostAtMostTheMove(t *testing.T) {
	size := vm.Size{CPUs: 2, MemoryMB: 1024} // QEMU is allowed 184 MiB.
	for _, c := range []struct {
		ownMiB           int
		mirrored, moving bool
		want             excess
	}{
		{184, false, false, noExcess}, {368, false, false, toleratedExcess}, {369, false, false, fatalExcess},
		{1100, true, true, toleratedExcess}, {1100, true, false, toleratedExcess},
		{1300, true, true, excessEndsMove}, {9000, true, true, excessEndsMove},
		{1300, true, false, toleratedExcess}, {1400, true, false, fatalExcess},
	} {
		if got := judgeShare(c.ownMiB, &record{Size: size, Mirrored: c.mirrored}, c.moving); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestAStoreThatCannotBeWrittenStillKeepsItsGuest(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0xa3, image, "")
	must(t, h.Start(t.Context(), spec))
	must(t, h.CutPower(t.Context(), spec.ID))
	keep := func(from id.Disk) (vm.Verdict, error) {
		dir := h.disk(spec).Dir
		diskfiletest.Shell(t, dir, "chattr +i .")
		defer diskfiletest.Shell(t, dir, "chattr -i .")
		err := h.Keep(spec.Disk, from)
		return h.Survey(&vm.Assignment{}).Folders[0].Verdict, err
	}
	if verdict, err := keep(9); err != nil || verdict != (vm.Verdict{On: 9}) {
		t.Errorf("the verdict is %+v, %v", verdict, err)
	}
	left := vm.Verdict{On: 11, Left: true}
	must(t, h.store.Decide(h.disk(spec), left))
	if verdict, err := keep(0); err == nil || verdict != left {
		t.Errorf("a guest that has left is taken back with nothing stored: %+v, %v", verdict, err)
	}
}
