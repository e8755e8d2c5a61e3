package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// watch looks at the tenant after each of the provider's writes, and lets no other come between. It returns a way to get all that it has seen.
func (w *workspace) watch(look func() any) (seen func() []any) {
	var mu sync.Mutex
	var all []any
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if !isWrite(r) {
				return next.RoundTrip(r)
			}
			mu.Lock()
			defer mu.Unlock()
			answer, err := next.RoundTrip(r.WithContext(context.WithoutCancel(r.Context())))
			all = append(all, look())
			return answer, err
		})
	})
	return func() []any {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

// cutter sends Ctrl-C at one of an apply's writes or waits. That call is never answered.
type cutter struct {
	mu      sync.Mutex
	process *os.Process
	// left counts the calls until the one that is cut, which is then named by cut. It arrives at once, or only when deliver is called.
	left    int
	cut     string
	arrives bool
	deliver func()
}

func (c *cutter) through(next http.RoundTripper) http.RoundTripper {
	return roundTripper(func(r *http.Request) (*http.Response, error) {
		call := r.Header.Get("Idempotency-Key")
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/changes/") {
			call = r.URL.Path
		}
		c.mu.Lock()
		if call != "" && c.process != nil {
			if c.left--; c.left == 0 {
				c.cut = call
				held := r.Clone(context.Background())
				held.Body = io.NopCloser(bytes.NewReader(nil))
				if r.Body != nil {
					held.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
				}
				c.deliver = sync.OnceFunc(func() {
					answer, err := next.RoundTrip(held)
					check(err)
					check(answer.Body.Close())
				})
				if c.arrives {
					c.deliver()
				}
				check(c.process.Signal(os.Interrupt))
			}
		}
		isCut := c.process != nil && call != "" && call == c.cut
		c.mu.Unlock()
		if isCut {
			return nil, io.ErrUnexpectedEOF
		}
		return next.RoundTrip(r)
	})
}

// apply returns nil if the apply has fewer calls, and so has succeeded.
func (c *cutter) apply(w *workspace, config string, call int, arrives bool) (deliver func()) {
	w.write(config)
	var out bytes.Buffer
	cmd := w.command("apply", "-parallelism=1")
	cmd.Stdout, cmd.Stderr = &out, &out
	c.mu.Lock()
	check(cmd.Start())
	c.process, c.left, c.cut, c.arrives, c.deliver = cmd.Process, call, "", arrives, nil
	c.mu.Unlock()
	err := cmd.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.process = nil; (err == nil) != (c.deliver == nil) || strings.Contains(out.String(), leaks) {
		w.t.Fatalf("the apply that is cut at call %d ends with %v:\n%s", call, err, &out)
	}
	return c.deliver
}

// wholeConfiguration has a policy, a list of blocks and a VM's limits, each of which may be left out. The VM c comes and goes.
func (d drawer) wholeConfiguration() string {
	config, members := vmWith("a", noGroups)+vmWith("b", noGroups), []string{"palisade_vm.a.id", "palisade_vm.b.id"}
	if d.IntN(2) == 0 {
		config, members = config+vmWith("c", noGroups), append(members, "palisade_vm.c.id")
	}
	names, groups := []string{"g", d.of("h", "i")}, ""
	for _, name := range names {
		rules := d.someOf(`"ingress tcp/1 from 0.0.0.0/0" = ""`, `"ingress tcp/1-2 from `+d.of(names...)+`" = ""`, `"egress tcp/1-2 to `+d.of(names...)+`" = ""`, `"egress tcp/2 to 0.0.0.0/0" = ""`)
		groups += fmt.Sprintf("%s = { rules = { %s }, members = [%s] }\n", name, rules, d.someOf(slices.Clone(members)...))
	}
	blocks := func() string {
		return d.of("null", "{"+d.someOf(`"ingress udp/1" = ""`, `"ingress udp/2" = ""`)+"}", `{ "ingress udp/1" = "" }`)
	}
	for _, resource := range []string{
		policyWith(groups),
		fmt.Sprintf("\nresource \"palisade_blocklist\" \"b\" {\n blocks = %s\n operator_blocks = %s\n}", blocks(), blocks()),
		fmt.Sprintf("\nresource \"palisade_vm_limits\" \"l\" {\n vm = %s\n %s = 70\n}", d.of(members[:2]...), d.of("disk_iops", "bandwidth_mbit")),
	} {
		if d.IntN(6) > 0 {
			config += resource
		}
	}
	return config
}

// openings has the flows that pass, and the ports that no block has. Each is left out if it is closed.
type openings map[string]bool

func (w *workspace) openings() openings {
	open, ctx := openings{"udp/1": true, "udp/2": true}, w.t.Context()
	for _, b := range must(client.All(w.Blocks(ctx, client.BlockFilter{}))) {
		delete(open, "udp/"+string(b.Ports))
	}
	ends := []string{"a", "b", "c", "198.51.100.1"}
	for _, from := range ends {
		for _, to := range ends {
			for _, traffic := range []string{"tcp/1", "tcp/2"} {
				if e, err := w.Explain(ctx, from, to, traffic); from != to && err == nil && e.Allowed {
					open[fmt.Sprint(traffic, " from ", from, " to ", to)] = true
				} else if from != to && err != nil && !isMissing(err) {
					w.t.Error(err)
				}
			}
		}
	}
	return open
}

func TestNoInterruptedApplyIsMoreOpenThanBothItsEnds(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, d, cuts := newWorkspace(t), drawer{rand.New(rand.NewPCG(seed, 1))}, new(cutter)
			provider := w.asOperator()
			first, second := provider+d.wholeConfiguration(), provider+d.wholeConfiguration()
			w.apply(first)
			before, seen := w.openings(), w.watch(func() any { return w.openings() })
			w.reroute(cuts.through)
			for call := 1; ; call++ {
				deliver := cuts.apply(w, second, call, d.IntN(3) > 0)
				if deliver == nil {
					break
				}
				w.apply(first)
				deliver()
				w.tofu("plan", "-detailed-exitcode")
			}
			w.tofu("plan", "-detailed-exitcode")
			after := w.openings()
			for _, between := range seen() {
				for flow := range between.(openings) {
					if !before[flow] && !after[flow] {
						t.Fatalf("%s was open between\n%s\nand\n%s", flow, first, second)
					}
				}
				for flow := range before {
					if after[flow] && !between.(openings)[flow] {
						t.Fatalf("%s was closed between\n%s\nand\n%s", flow, first, second)
					}
				}
			}

			deliver := cuts.apply(w, first, 1+d.IntN(3), d.IntN(2) == 0)
			w.tofu("destroy")
			if deliver != nil {
				deliver()
			}
			w.isBare()
			w.blocks()
		})
	}
}

func TestAnInterruptedCreateOfAPolicyOrAListIsFinishedInPlace(t *testing.T) {
	for name, config := range map[string]string{"policy": policyWith(`g = { rules = { "` + openRule + `" = "" } }`), "list": blocksOf("192.0.2.1")} {
		for _, arrives := range []bool{true, false} {
			t.Run(fmt.Sprint(name, arrives), func(t *testing.T) {
				w, cuts := newWorkspace(t), new(cutter)
				w.reroute(cuts.through)
				deliver := cuts.apply(w, config, 1, arrives)
				w.apply(config, "0 added", "0 destroyed")
				w.tofu("destroy")
				deliver()
				w.isBare()
			})
		}
	}
}
