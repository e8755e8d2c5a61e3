package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// lossyWriter drops what it is given while its link is cut.
type lossyWriter struct {
	io.Writer
	cut *atomic.Bool
}

func (w lossyWriter) Write(b []byte) (int, error) {
	if w.cut.Load() {
		return len(b), nil
	}
	return w.Writer.Write(b)
}

// relay returns an address that leads to another, until it is cut.
func (r *rig) relay(to string, cut *atomic.Bool) string {
	listener, err := new(net.ListenConfig).Listen(r.ctx, "tcp", "127.0.0.1:0")
	r.ok(err)
	r.Cleanup(func() { _ = listener.Close() })
	pass := func(dst, src net.Conn) {
		_, _ = io.Copy(lossyWriter{dst, cut}, src)
		_ = dst.Close()
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			if back, err := new(net.Dialer).DialContext(r.ctx, "tcp", to); err == nil {
				go pass(back, front)
				go pass(front, back)
			} else {
				_ = front.Close()
			}
		}
	}()
	return listener.Addr().String()
}

// relayPeers restarts each of three controllers with relays for the others' addresses, and returns the switches of those.
func (r *rig) relayPeers() (cut *[3][3]atomic.Bool) {
	cut = new([3][3]atomic.Bool)
	for i, from := range r.Controllers {
		r.ok(from.Stop())
		path := filepath.Join(from.Dir, "controller.json") // it has the members until they first change
		content, err := os.ReadFile(path)
		r.ok(err)
		for j, to := range r.Controllers {
			if j != i {
				content = bytes.ReplaceAll(content, []byte(to.Advertise.Peers), []byte(r.relay(to.Advertise.Peers, &cut[i][j])))
			}
		}
		r.ok(os.WriteFile(path, content, 0o600))
		r.revive(from)
		r.run("status", "--wait", "1m")
	}
	return cut
}

func TestStatusNamesACutBetweenFollowersAndBlamesNoHost(t *testing.T) {
	r := newRig(t, 3, 3)
	cut := r.relayPeers()
	status, err := r.Client.Status(r.ctx)
	r.ok(err)
	all := status.Controllers // in the order of r.Controllers
	leader := slices.IndexFunc(all, func(c client.Controller) bool { return c.Leader })
	a, b := (leader+1)%3, (leader+2)%3
	namesOnly := func(at int, problems ...string) {
		r.eventually(fmt.Sprintf("%s names only %q", all[at].Name, problems), func() bool {
			out, err := r.try("", "--endpoint", all[at].Addresses.API, "status")
			t.Log(out)
			return (err == nil) == (problems == nil) && strings.Count(out, "problem:") == len(problems) && strings.Contains(out, " 3 held\n") &&
				!slices.ContainsFunc(problems, func(p string) bool { return !strings.Contains(out, p) })
		})
	}
	cut[a][b].Store(true)
	cut[b][a].Store(true)
	time.Sleep(timing.Lease + timing.Renew) // from then on, a host that went unheard would be blamed
	namesOnly(leader, all[a].Name+" cannot reach controller "+all[b].Name, all[b].Name+" cannot reach controller "+all[a].Name)
	namesOnly(a, all[b].Name+" cannot be reached")
	namesOnly(b, all[a].Name+" cannot be reached")
	cut[a][b].Store(false)
	namesOnly(leader, all[b].Name+" cannot reach controller "+all[a].Name)
	cut[b][a].Store(false)
	namesOnly(leader)
	r.ok(r.Controllers[a].Stop())
	namesOnly(leader, all[a].Name+" cannot be reached")
}
