package api_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

var program = flag.String("palisade", "../../../bin/palisade", "the program that BenchmarkRequestCost runs")

// BenchmarkRequestCost sends one controller each kind of request at a steady rate, over 16 connections, and reports the
// processor time that one takes there and in the client. Run it after `make build`, with -benchtime 2s.
func BenchmarkRequestCost(b *testing.B) {
	ctx := b.Context()
	c := must(local.Start(ctx, local.Config{Dir: b.TempDir(), Binary: *program, Voters: 1, Hosts: 1, Pool: "10.64.0.0/16"}))
	b.Cleanup(func() { _ = c.Stop() })
	type user struct {
		reader        *client.Client
		own, readOnly *client.TenantClient
	}
	users := make([]user, 16)
	var readers []string // of the three tenants whose VMs the host has room for
	for i := range users {
		tenant := must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: fmt.Sprint("t", i)})).ID
		token := func(readOnly bool) string {
			return must(c.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: tenant, ReadOnly: readOnly})).Secret
		}
		own := must(c.Access.WithToken(token(false)).Client())
		if i < 3 {
			must(own.Tenant(client.Self).Change(ctx, groupsAndVMs(20, 15)))
			readers = append(readers, token(true))
		}
		users[i] = user{own.WithToken(readers[i%3]), own.Tenant(client.Self), own.WithToken(token(true)).Tenant(client.Self)}
	}
	get := func(path string, out func() any) func(user) error {
		return func(u user) error { return u.reader.Get(ctx, path, out()) }
	}
	const self = "/v1/tenants/self"
	for _, kind := range []struct {
		name  string
		perMs int
		send  func(user) error
	}{
		{"health", 5, get("/healthz", func() any { return nil })},
		{"refusal", 5, func(u user) error {
			if err := swapRule(ctx, u.readOnly); client.CodeOf(err) != client.CodeForbidden {
				return fmt.Errorf("a read-only token's write: %w", err)
			}
			return nil
		}},
		{"change", 5, func(u user) error { return swapRule(ctx, u.own) }},
		{"vm", 5, get(self+"/vms/vm1", func() any { return new(client.VM) })},
		{"group", 5, get(self+"/groups/g1", func() any { return new(client.Group) })},
		{"20-vms", 2, get(self+"/vms", func() any { return new(client.Page[client.VM]) })},
		{"20-groups", 1, get(self+"/groups", func() any { return new(client.Page[client.Group]) })},
	} {
		b.Run(kind.name, func(b *testing.B) {
			var all sync.WaitGroup
			served, used, due := cpuSeconds(ctx, c), ownCPU(), time.Now()
			for b.Loop() {
				due = due.Add(time.Millisecond / time.Duration(kind.perMs))
				time.Sleep(time.Until(due))
				all.Go(func() {
					if err := kind.send(users[rand.IntN(len(users))]); err != nil {
						b.Error(err)
					}
				})
			}
			all.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64((ownCPU()-used).Microseconds())/float64(b.N), "client-µs")
			b.ReportMetric((cpuSeconds(ctx, c)-served)*1e6/float64(b.N), "controller-µs")
		})
	}
}

func groupsAndVMs(n, rules int) (edits []client.Edit) {
	for i := range n {
		group := &client.GroupSpec{Name: fmt.Sprint("g", i)}
		for port := range rules {
			group.Rules = append(group.Rules, rule(fmt.Sprintf("ingress tcp/%d from %s", 1000+port, [...]string{"default", "192.0.2.0/24"}[port%2])))
		}
		vm := &client.VMSpec{Name: fmt.Sprint("vm", i), Groups: []client.GroupID{client.GroupID(group.Name)}}
		edits = append(edits, client.Edit{CreateGroup: group}, client.Edit{CreateVM: vm})
	}
	return edits
}

func swapRule(ctx context.Context, t *client.TenantClient) error {
	rules := []client.Rule{{Direction: client.Ingress, Protocol: client.TCP, Ports: client.Ports(fmt.Sprint(rand.IntN(1 << 16))), CIDR: "192.0.2.0/24"}}
	_, err := t.Change(ctx, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "default", GroupPatch: client.GroupPatch{Rules: &rules}}}})
	return err
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
