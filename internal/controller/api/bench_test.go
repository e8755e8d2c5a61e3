package api_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// BenchmarkKestrelReads times what people wait for, with 4,000 hosts, 9,000 tenants and
// 120,000 VMs, of which 24,000 are one tenant's and 20,000 in one group. The log and the hosts are played.
func BenchmarkKestrelReads(b *testing.B) {
	c, ctx := apitest.Start(b), b.Context()
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "10.66.0.0/15"}))
	for i := 4; i <= 4000; i++ {
		c.AddHost(fmt.Sprint("host-", i))
	}
	create := func(t *client.TenantClient, n int, groups func() []client.GroupID) {
		edits := make([]client.Edit, n)
		for i := range edits {
			edits[i].CreateVM = &client.VMSpec{Groups: groups()}
		}
		must(t.Change(ctx, edits, client.NoWait()))
	}
	for i := range 8999 {
		t := must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: fmt.Sprint("tenant", i)}))
		create(c.Operator.Tenant(t.ID), 10+min(i%3, 1), func() []client.GroupID { return nil })
	}
	big := c.NewTenant("big")
	file := func(ports int) string {
		var text strings.Builder
		text.WriteString("groups:\n  large:\n    rules:\n")
		for i := range 100 {
			fmt.Fprintf(&text, "      - ingress tcp/%d from large\n", ports+i)
		}
		for i := range 1200 {
			fmt.Fprintf(&text, "  g%d:\n    rules:\n", i)
			for port := range 5 {
				fmt.Fprintf(&text, "      - ingress tcp/%d from g%d\n", port, i)
			}
		}
		return text.String()
	}
	must(big.Apply(ctx, file(0), client.NoWait()))
	for batch := range 24 {
		create(big.TenantClient, 1000, func() []client.GroupID {
			return []client.GroupID{client.GroupID(fmt.Sprint("g", rand.IntN(1200))), "large"}[:2-batch/20]
		})
	}
	vms := must(client.All(big.Members(ctx, "large")))

	for _, path := range []string{
		"/v1/status", "/metrics", "/v1/hosts?limit=1000", "/v1/tenants?limit=1000", "/v1/tenants/big/vms?limit=1000", "/v1/tenants/big/vms?state=failed",
		"/v1/tenants/big/groups?limit=1000", "/v1/tenants/big/groups/large/members?limit=1000", "/v1/audit?limit=1000", "/v1/tenants/big/policy",
		"/v1/tenants/big/explain?traffic=tcp/99&from=" + vms[0].Address + "&to=" + vms[1].Address,
	} {
		b.Run(strings.ReplaceAll(path[1:min(len(path), 45)], "/", "."), func(b *testing.B) {
			for b.Loop() {
				if err := c.Operator.Do(ctx, http.MethodGet, path, nil, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("apply 100 of 6100 rules", func(b *testing.B) {
		files := [2]string{file(1000), file(0)}
		for i := 0; b.Loop(); i++ {
			must(big.Apply(ctx, files[i%2]))
		}
	})
}

// load is Poisson arrivals of changes, each of which swaps a rule for another.
type load struct {
	perSecond int
	// loops each send a change as soon as the last is answered, and ignore Retry-After.
	loops   int
	tenants []*client.TenantClient

	mu      sync.Mutex
	took    []time.Duration
	refused map[client.Code]int
}

func (l *load) run(ctx context.Context, length time.Duration) {
	l.refused = map[client.Code]int{}
	var all sync.WaitGroup
	start := time.Now()
	for range l.loops {
		all.Go(func() {
			for time.Since(start) < length {
				l.change(ctx, l.tenants[rand.IntN(len(l.tenants))], time.Now())
			}
		})
	}
	for due := start; l.perSecond > 0 && due.Sub(start) < length; due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(l.perSecond))) {
		time.Sleep(time.Until(due))
		all.Go(func() { l.change(ctx, l.tenants[rand.IntN(len(l.tenants))], due) })
	}
	all.Wait()
	slices.Sort(l.took)
}

func (l *load) change(ctx context.Context, t *client.TenantClient, due time.Time) {
	err := swapRule(ctx, t)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.refused[client.CodeOf(err)]++
	} else {
		l.took = append(l.took, time.Since(due))
	}
}

func (l *load) String() string {
	at := func(p int) time.Duration { return l.took[(len(l.took)-1)*p/100].Round(100 * time.Microsecond) }
	return fmt.Sprintf("%d/s and %d loops over %d tenants: %d enforced, p50 %v, p99 %v, max %v; refused %v", l.perSecond, l.loops, len(l.tenants), len(l.took), at(50), at(99), at(100), l.refused)
}

func cpuSeconds(ctx context.Context, c *local.Cluster) (sum float64) {
	for _, controller := range c.Controllers {
		var text []byte
		if err := only(c, controller).Do(ctx, http.MethodGet, "/metrics", nil, &text); err != nil {
			panic(err)
		}
		sum += must(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^process_cpu_seconds_total (.*)`).FindSubmatch(text)[1]), 64))
	}
	return sum
}

// BenchmarkWrites loads three real controllers and five hosts for five seconds. Run it with -benchtime 1x.
// Its CPU figure is for all that the three do: HTTP, the log, applying and the push to hosts.
func BenchmarkWrites(b *testing.B) {
	for _, shape := range []struct {
		name                  string
		rate, runaway, greedy int // changes a second of 100 tenants; loops, and the other tenants that share them
		http1                 bool
	}{
		{name: "peak", rate: 2000},
		{name: "burst", rate: 8000},
		{name: "burst-http1", rate: 8000, http1: true},
		{name: "tenfold", rate: 20_000},
		{name: "runaway", rate: 2000, runaway: 4000, greedy: 1},
		{name: "overload", rate: 2000, runaway: 8000, greedy: 20},
	} {
		b.Run(shape.name, func(b *testing.B) {
			c, ctx := startCluster(b, 5), b.Context()
			roots := x509.NewCertPool()
			roots.AppendCertsFromPEM([]byte(c.Access.CA))
			connect := func(first, tenants int) (clients []*client.TenantClient) {
				cfg := client.Config{Endpoints: c.Access.Endpoints, Token: c.Access.Token, TLS: &tls.Config{RootCAs: roots}, NoRetryOverloaded: true}
				if shape.http1 {
					cfg.HTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: cfg.TLS, MaxConnsPerHost: 2000, MaxIdleConnsPerHost: 2000}}
				}
				operator := must(client.New(cfg))
				for i := range tenants {
					t := operator.Tenant(must(operator.CreateTenant(ctx, client.TenantSpec{Name: fmt.Sprint("t", first+i)})).ID)
					must(t.CreateVM(ctx, client.VMSpec{}, client.NoWait()))
					clients = append(clients, t)
				}
				return clients
			}
			many, runaway := &load{perSecond: shape.rate, tenants: connect(0, 100)}, &load{loops: shape.runaway, tenants: connect(100, shape.greedy)}
			for _, t := range many.tenants {
				for must(client.All(t.VMs(ctx, client.VMFilter{})))[0].State != client.VMRunning {
					time.Sleep(100 * time.Millisecond)
				}
			}
			before := cpuSeconds(ctx, c)
			var all sync.WaitGroup
			if shape.runaway > 0 {
				all.Go(func() { runaway.run(ctx, 5*time.Second); b.Log(runaway) })
			}
			many.run(ctx, 5*time.Second)
			all.Wait()
			b.Log(many)
			b.ReportMetric((cpuSeconds(ctx, c)-before)*1e6/float64(len(many.took)+len(runaway.took)), "cpu-µs/change")
		})
	}
}
