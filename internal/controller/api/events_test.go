package api_test

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A listener takes a stream's events as the test asks for them.
type listener struct {
	*testing.T
	next func() (client.Event, error, bool)
	last client.Version
}

func listen(t *testing.T, open func(context.Context, client.EventQuery) iter.Seq2[client.Event, error], q client.EventQuery) *listener {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	next, stop := iter.Pull2(open(ctx, q))
	t.Cleanup(func() { cancel(); stop() })
	l := &listener{T: t, next: next}
	if q.After == nil {
		first, err, _ := next()
		l.last = must(first, err).Version
	}
	return l
}

// until words all that comes, up to an event that has some words.
func (l *listener) until(words string) (lines []string) {
	l.Helper()
	for !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, words) }) {
		e, err, more := l.next()
		if err != nil || !more || e.Version <= l.last {
			l.Fatalf("after %q came %+v (%v), and not %q", lines, e, err, words)
		}
		l.last = e.Version
		for _, c := range e.Changes {
			lines = append(lines, fmt.Sprint(c.Summary, c.Awaits))
		}
		for _, o := range e.Outcomes {
			lines = append(lines, strings.TrimSpace(fmt.Sprint(o.Step, " ", o.Failure)))
		}
		for _, v := range e.VMs {
			lines = append(lines, fmt.Sprint(v.Name, " is ", v.State))
		}
		for _, h := range e.Hosts {
			lines = append(lines, fmt.Sprint(h.Name, " is ", h.State))
		}
	}
	return lines
}

func (l *listener) expect(want ...string) {
	l.Helper()
	if got := l.until(want[len(want)-1]); !slices.Equal(got, want) {
		l.Errorf("got %q, want %q", got, want)
	}
}

func (l *listener) failure() error {
	for {
		if _, err, more := l.next(); err != nil || !more {
			return err
		}
	}
}

func TestEventsTellAVMsLifeAlikeAsItHappensAndLater(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, other := c.NewTenant("acme"), c.NewTenant("other")
	live, fleet := listen(t, acme.Events, client.EventQuery{}), listen(t, c.Operator.Events, client.EventQuery{})
	began := live.last
	must(other.CreateVM(ctx, client.VMSpec{Name: "foreign"}))
	must(c.Operator.Tenant(acme.ID).CreateVM(ctx, client.VMSpec{Name: "web", Host: "host-1"}))
	must(acme.CreateGroup(ctx, group("db")))
	c.Fence("host-1")
	c.Fence("host-1")

	create := "create VM web at " + must(acme.VM(ctx, "web")).Address + ": cpus 1, memory_mib 512; add VM web to group default[rollout vms]"
	want := []string{create, "rollout", "vms", "web is running", "create group db[]", "web is unreachable"}
	live.expect(want...)
	listen(t, acme.Events, client.EventQuery{After: &began}).expect(want...)
	listen(t, acme.Events, client.EventQuery{After: &began, VM: "web"}).expect(slices.Delete(want, 4, 5)[:5]...)
	fleet.expect("host-1 is lost")

	if text := send(t, c, acme.Token.Secret, fmt.Sprint("GET /v1/tenants/self/events?after=", began), "").body; strings.Contains(text, "host-1") || !strings.Contains(text, "create_vm") {
		t.Errorf("the tenant is sent %s", text)
	}
}

func TestAStreamResumesWithNoGapOrRepeat(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	l := listen(t, acme.Events, client.EventQuery{})
	for i := range 12 {
		must(acme.CreateGroup(t.Context(), group(fmt.Sprint("g", i))))
		if i%4 == 0 {
			c.HTTP.CloseClientConnections()
		}
		l.expect(fmt.Sprint("create group g", i, "[]"))
	}
}

func TestAStreamEndsWithItsToken(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	l := listen(t, acme.Events, client.EventQuery{})
	must(0, c.Operator.RevokeToken(t.Context(), acme.Token.ID))
	must(c.Operator.Tenant(acme.ID).CreateGroup(t.Context(), group("secret")))
	e, err, _ := l.next()
	if refusal(t, err, client.CodeUnauthorized); e.Version != 0 {
		t.Errorf("a revoked token is sent %+v", e)
	}
}

func TestAStreamSaysWhyItCannotBeginAtAVersion(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	from := func(v client.Version) *listener { return listen(t, acme.Events, client.EventQuery{After: &v}) }
	backup := must(acme.Change(ctx, []client.Edit{{CreateGroup: &client.GroupSpec{Name: "old"}}})).Version
	refusal(t, from(backup+500).failure(), client.CodeInvalid, "has only reached version")
	if got := send(t, c, acme.Token.Secret, "GET /v1/tenants/self/events?after=-1", ""); got.err.Field != "after" {
		t.Errorf("a negative version gives %d %s", got.status, got.body)
	}
	refusal(t, acme.Client.Get(ctx, "/v1/tenants/self/events", new([]byte)), client.CodeInvalid, "palisade events")

	c.RestoreAt(model.BackupPoint{Version: id.Version(backup)})
	refusal(t, from(backup+500).failure(), client.CodeNoHistory, "a restore from a backup has undone version")
	from(backup).until("restore from a backup")
}

// stalledWriter takes nothing after the first line, until it is told how that write ends.
type stalledWriter struct {
	*httptest.ResponseRecorder
	deadline time.Time
	stalls   chan bool
	verdict  chan error
	wrote    func(all []byte)
}

func (w *stalledWriter) SetWriteDeadline(t time.Time) error { w.deadline = t; return nil }

func (w *stalledWriter) Write(p []byte) (int, error) {
	if w.Body.Len() > 0 && w.stalls != nil {
		w.stalls <- !w.deadline.IsZero()
		w.stalls = nil
		if err := <-w.verdict; err != nil {
			return 0, err
		}
	}
	n, err := w.ResponseRecorder.Write(p)
	w.wrote(w.Body.Bytes())
	return n, err
}

func TestAReaderThatStallsMissesNothingOrIsCutOff(t *testing.T) {
	t.Parallel()
	for _, verdict := range []error{nil, os.ErrDeadlineExceeded} {
		c := apitest.Start(t)
		acme, stalls, ended := c.NewTenant("acme"), make(chan bool), make(chan struct{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		w := &stalledWriter{ResponseRecorder: httptest.NewRecorder(), stalls: stalls, verdict: make(chan error), wrote: func(all []byte) {
			if bytes.HasSuffix(all, []byte("\n")) && bytes.Contains(all[max(0, len(all)-1000):], []byte("group last")) {
				cancel()
			}
		}}
		// A stream that stayed open unread would be cut off too, on a machine that takes over 10 s for this.
		began := must(acme.CreateGroup(ctx, group("before"))).Version
		r := httptest.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("/v1/tenants/self/events?after=", began), nil)
		r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
		go func() { defer close(ended); c.API.ServeHTTP(w, r) }()
		for i, stalled := 0, false; !stalled; i++ {
			must(acme.CreateGroup(ctx, group(fmt.Sprint("first", i))))
			select {
			case stalled = <-stalls:
				if !stalled {
					t.Fatal("a write has no deadline")
				}
			case <-time.After(100 * time.Millisecond):
			}
		}
		big := group("big")
		for port := range 150 {
			big.Rules = append(big.Rules, rule(fmt.Sprint("ingress tcp/", port+1, " from 0.0.0.0/0")))
			big.Rules[port].Description = new(strings.Repeat("x", 250))
		}
		const rounds = 60 // They weigh more than the feed keeps.
		for range rounds {
			must(acme.CreateGroup(ctx, big))
			must(acme.Change(ctx, []client.Edit{{DeleteGroup: "big"}}))
		}
		must(acme.CreateGroup(ctx, group("last")))
		listen(t, acme.Events, client.EventQuery{After: &began, Group: "last"}).until("group last")
		w.verdict <- verdict
		<-ended
		cancel()
		sent, cut := strings.Count(w.Body.String(), `"create_group","text":"create group big"`), strings.Contains(send(t, c, c.Access.Token, "GET /metrics", "").body, "palisade_event_readers_cut_total 1")
		if verdict == nil && sent != rounds || cut != (verdict != nil) {
			t.Errorf("when the write ends with %v, %d of %d changes are sent, and whether it is cut off is %v", verdict, sent, rounds, cut)
		}
	}
}

func TestAFollowedEntrySaysWhenItWasEnforcedAndOutlastsARestore(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first := must(acme.Change(ctx, []client.Edit{{CreateGroup: &client.GroupSpec{Name: "a"}}})).Version
	for e, err := range acme.Audit(ctx, client.AuditQuery{After: first - 1, Follow: true}) {
		switch must(0, err); {
		case e.Version == first:
			must(acme.CreateVM(ctx, client.VMSpec{Name: "web"}))
		case strings.Contains(e.Summary, "create VM"):
			if e.Pending || e.EnforcedAt == nil {
				t.Errorf("its outcome came with it, and it is %+v", e)
			}
			c.RestoreAt(model.BackupPoint{Version: id.Version(e.Version)})
		case strings.Contains(e.Summary, "restore"):
			return
		}
	}
	t.Error("the restore was missed")
}
