package flows

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/flows/portlog"
)

const (
	natAddr policy.Addr = 0xc0000201
	// hostBehind is how far the host's clock is from the controllers'.
	hostBehind = 1000 * time.Hour
)

// A host has one VM, whose notes the test writes.
type host struct {
	filter.Flows
	t      *testing.T
	dir    string
	notes  chan nat.Notes
	server *Server
	stop   func()
}

func onHost(t *testing.T, test func(*host)) {
	synctest.Test(t, func(t *testing.T) {
		h := &host{t: t, dir: filepath.Join(t.TempDir(), "log"), notes: make(chan nat.Notes, 10)}
		h.start()
		defer func() { h.stop() }()
		time.Sleep(time.Minute)
		test(h)
	})
}

func (h *host) start() {
	h.server = New(Config{Filter: h, Ports: portlog.Open(h.dir, portlog.Standard), NATAddr: natAddr, Now: time.Now, Log: slog.New(slog.DiscardHandler)})
	var served sync.WaitGroup
	ctx, cancel := context.WithCancel(h.t.Context())
	served.Go(func() { h.server.Serve(ctx, func() (time.Duration, bool) { return hostBehind, true }) })
	h.stop = func() { cancel(); served.Wait() }
}

func (*host) Running() ([]nat.Owner, error) { return nil, nil }

func (h *host) TakeNotes(take func(nat.Notes)) error {
	for len(h.notes) > 0 {
		n := <-h.notes
		n.Now = time.Duration(time.Now().UnixNano())
		take(n)
	}
	return nil
}

// send returns the agreed time, and lets a minute pass.
func (h *host) send(port uint16, afterLoss bool) policy.Time {
	defer time.Sleep(time.Minute)
	at := time.Duration(time.Now().UnixNano())
	note := nat.Note{Use: nat.Use{Public: policy.Endpoint{Addr: natAddr, Port: port}}, Since: at, At: at}
	h.notes <- nat.Notes{Owner: nat.Owner{Tenant: 1, End: policy.End{VM: 2}}, List: []nat.Note{note}, Lost: afterLoss}
	return policy.Time(time.Now().Add(hostBehind).UnixMilli())
}

type finding struct{ flow, gap, unlogged bool }

func (h *host) expect(addr policy.Addr, port uint16, at policy.Time, want finding) {
	h.t.Helper()
	q := vm.PortQuery{Public: policy.Endpoint{Addr: addr, Port: port}, During: vm.Period{From: at - 1000, Until: at + 1000}}
	a, err := h.server.Call(h.t.Context(), vm.Call{Port: &q})
	h.ok(err)
	if got := (finding{len(a.Port.Flows) == 1, len(q.During.Without(a.Port.Covered)) > 0, len(a.Port.Unlogged) > 0}); got != want {
		h.t.Errorf("it finds %+v, want %+v", a.Port, want)
	}
}

func (h *host) ok(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func TestTheLogOutlastsItsAgentAndNamesItsAbsence(t *testing.T) {
	onHost(t, func(h *host) {
		before := h.send(1, false)
		h.stop()
		time.Sleep(3 * time.Second)
		during := h.send(2, false)
		h.start()
		time.Sleep(3 * time.Second)
		after := h.send(3, false)
		h.expect(natAddr, 1, before, finding{flow: true})
		h.expect(natAddr, 2, during, finding{flow: true, gap: true})
		h.expect(natAddr, 3, after, finding{flow: true})
		h.expect(natAddr, 1, after, finding{})
		h.expect(natAddr+1, 3, after+60_000, finding{gap: true})
	})
}

func TestAFullRingIsNamed(t *testing.T) {
	onHost(t, func(h *host) { h.expect(natAddr, 2, h.send(1, true), finding{unlogged: true}) })
}

func TestADiskThatFailsLeavesAGap(t *testing.T) {
	onHost(t, func(h *host) {
		synctest.Wait()
		h.ok(os.Rename(h.dir, h.dir+".away"))
		h.ok(os.WriteFile(h.dir, nil, 0o600))
		lost := h.send(1, false)
		synctest.Wait()
		h.ok(os.Remove(h.dir))
		h.ok(os.Rename(h.dir+".away", h.dir))
		time.Sleep(time.Minute)
		h.expect(natAddr, 2, h.send(2, false), finding{flow: true})
		h.expect(natAddr, 1, lost, finding{gap: true})
		h.expect(natAddr, 1, lost+portlog.Shadow, finding{gap: true})
	})
}
