package main

import (
	"os"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// logged counts the times that a process has logged a text.
func (r *rig) logged(p *local.Process, text string) int {
	r.Helper()
	log, err := os.ReadFile(p.LogPath())
	r.ok(err)
	return strings.Count(string(log), text)
}

func TestAHostGivesItsLeaseBackOnlyAsItShutsDown(t *testing.T) {
	r := newRig(t, 1, 3)
	controller, host := r.Controllers[0].Process, r.Hosts[1]
	r.run("agent", "stop-guests", "--dir", host.Dir)
	r.ok(host.Stop())
	r.eventually("the lease is given back", func() bool { return r.logged(controller, "given their lease back") == 1 })
	r.run("-t", "acme", "rule", "add", "default", "ingress tcp/22 from default")

	r.run("agent", "resume-guests", "--dir", host.Dir)
	r.ok(host.Start())
	r.run("status", "--wait", "1m")
	r.run("-t", "acme", "vm", "start", "db") // which waits until it runs
	r.eventually("the host passes traffic again", func() bool { return r.answered("tcp/22") })

	r.ok(host.Stop())
	if n := r.logged(host.Process, "the host is shutting down"); n != 1 {
		t.Errorf("its agents took %d of two stops for the host's shutdown", n)
	}
}
