package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

const snapshotOfDB = `
resource "palisade_snapshot" "s" {
  name = "s"
  vm   = palisade_vm.db.name
}`

// feignSnapshot answers for a snapshot of the VM db, since this cluster's VMs have no disks.
// The function that it returns is interruptHeld for that snapshot's writes, and its deliver gives the cluster's answer.
func (w *workspace) feignSnapshot() func(config string) (deliver func() string) {
	var holding atomic.Pointer[chan func() string] // Each apply has a channel of its own, since its retries fill that again.
	ready := must(json.Marshal(client.Snapshot{ID: "snap-0123456789abcdef", Name: "s", State: client.SnapshotReady, VM: w.vm("db").ID, VMName: "db"}))
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if !strings.Contains(r.URL.Path, "/snapshots") {
				return next.RoundTrip(r)
			}
			held := holding.Load()
			if held == nil || !isWrite(r) {
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(ready))}, nil
			}
			late := r.Clone(w.t.Context())
			if r.Body != nil {
				late.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
			}
			select {
			case *held <- func() string {
				answer, err := next.RoundTrip(late)
				check(err)
				defer answer.Body.Close()
				return string(must(io.ReadAll(answer.Body)))
			}:
			default:
			}
			return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}, nil
		})
	})
	return func(config string) func() string {
		held := make(chan func() string, 1)
		holding.Store(&held)
		defer holding.Store(nil)
		w.write(config)
		apply := w.command("apply")
		check(apply.Start())
		deliver := <-held
		check(apply.Process.Signal(os.Interrupt))
		_ = apply.Wait() // it fails
		return deliver
	}
}

func TestASnapshotsWriteThatArrivesAfterALaterApplyIsRefused(t *testing.T) {
	w := newWorkspace(t)
	without := vmCalled("db", "db", "")
	w.apply(without)
	interrupt := w.feignSnapshot()
	for _, configs := range [][2]string{{without + snapshotOfDB, without}, {without, without + snapshotOfDB}} {
		abandoned, kept := configs[0], configs[1]
		w.apply(kept)
		deliver := interrupt(abandoned)
		w.apply(kept)
		w.says(deliver(), string(client.CodeKeyReused))
	}
}

func TestASnapshotLetsItsVMBeRenamed(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmCalled("db", "db", ""))
	w.feignSnapshot()
	w.apply(vmCalled("db", "db", "") + snapshotOfDB)
	w.apply(vmCalled("db", "db2", "") + snapshotOfDB)
	w.fails("apply", vmCalled("db", "db2", "")+vmCalled("other", "other", "")+strings.Replace(snapshotOfDB, ".db.", ".other.", 1), "no longer means")
}

func TestASourceThatIsKnownLateIsNotTakenForNone(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmCalled("db", "db", ""))
	w.intercept(func(r *http.Response) { // as a cluster answers whose hosts all run real guests
		if strings.HasSuffix(r.Request.URL.Path, "/check") {
			r.StatusCode = http.StatusConflict
			replace(r, `{"code": "no_capacity", "field": "edits[1].create_vm.image", "message": "VM db needs an image"}`)
		}
	})
	w.fails("apply", late("snap-0123456789abcdef")+vmCalled("db", "db", "from_snapshot = terraform_data.late.output"), "no snapshot", "The old VM")
}
