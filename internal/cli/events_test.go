package cli_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// watch starts a command that has no end. It returns what requires some words in the next line of either output.
func (u user) watch(command string) (next func(words string)) {
	ctx, cancel := context.WithTimeout(u.t.Context(), 2*time.Minute)
	out, in := io.Pipe()
	root, ended := cli.New(), make(chan struct{})
	root.SetOut(in)
	root.SetErr(in)
	root.SetArgs(append([]string{"--config", u.config}, strings.Fields(command)...))
	go func() { defer close(ended); in.CloseWithError(root.ExecuteContext(ctx)) }()
	u.t.Cleanup(func() { cancel(); _ = out.Close(); <-ended })
	lines := bufio.NewReader(out)
	return func(words string) {
		u.t.Helper()
		if line, err := lines.ReadString('\n'); !strings.Contains(line, words) {
			u.t.Fatalf("palisade %s printed %q (%v), and not %q", command, line, err, words)
		}
	}
}

func TestFollowingGoesOnAfterAnOutage(t *testing.T) {
	c, _, acme := setUp(t)
	var down atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(apitest.Must(url.Parse(c.HTTP.URL)))
	proxy.Transport = c.HTTP.Client().Transport
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	after := apitest.Must(c.Operator.Status(t.Context())).Version
	acme.sees("group create before", "")
	var watchers []func(string)
	for _, command := range []string{"events", "audit --follow"} {
		watchers = append(watchers, acme.watch(fmt.Sprint(command, " --endpoint ", server.URL, " --after ", after)))
	}
	allSay := func(words string) {
		t.Helper()
		for _, next := range watchers {
			next(words)
		}
	}
	allSay("create group before")
	down.Store(true)
	server.CloseClientConnections()
	allSay("waiting for a controller")
	acme.sees("group create during", "")
	down.Store(false)
	allSay("create group during")
}
