package api_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// startCluster runs three controllers and some hosts, each a process of the real program.
func startCluster(t testing.TB, hosts int) *local.Cluster {
	binary := filepath.Join(t.TempDir(), "palisade")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "github.com/palisade-cloud/palisade/cmd/palisade").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c, err := local.Start(t.Context(), local.Config{Dir: t.TempDir(), Binary: binary, Voters: 3, Hosts: hosts, Pool: "10.64.0.0/16"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// only returns a client that knows one controller.
func only(c *local.Cluster, controller *local.Controller) *client.Client {
	a := c.Access
	a.Endpoints = []string{controller.Listen.API}
	return must(a.Client())
}

// pause freezes controllers until the test ends or wake is called.
func pause(t *testing.T, controllers ...*local.Controller) (wake func()) {
	for _, c := range controllers {
		if err := c.Freeze(); err != nil {
			t.Error(err)
		}
	}
	wake = func() {
		for _, c := range controllers {
			if err := c.Signal(syscall.SIGCONT); err != nil {
				t.Error(err)
			}
		}
	}
	t.Cleanup(wake)
	return wake
}

func TestOnARealCluster(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 5), t.Context()
	acme := c.Client.Tenant(must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "acme"})).ID)
	for _, host := range must(client.All(c.Client.Hosts(ctx))) {
		must(acme.CreateVM(ctx, client.VMSpec{Host: host.ID}))
	}

	t.Run("a write is read at once from another controller", func(t *testing.T) {
		var each []*client.Client
		for _, controller := range c.Controllers {
			each = append(each, only(c, controller))
		}
		for i := range 30 {
			name := fmt.Sprint("g", i)
			token := must(each[i%3].CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: "acme"})).Secret
			must(each[(i+1)%3].WithToken(token).Tenant(client.Self).CreateGroup(ctx, group(name), client.NoWait()))
			must(each[(i+2)%3].WithToken(token).Tenant(client.Self).Group(ctx, client.GroupID(name)))
		}
	})

	t.Run("ranges that overlap are a union", func(t *testing.T) {
		other := c.Client.Tenant(must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "other"})).ID)
		must(other.CreateGroup(ctx, group("ranges", "ingress tcp/10-30 from ranges", "ingress tcp/20-40 from ranges", "ingress tcp/25 from ranges", "egress any to ranges")))
		for _, name := range []string{"a", "b"} {
			must(other.CreateVM(ctx, client.VMSpec{Name: name, Groups: []client.GroupID{"ranges"}}))
		}
		for port, want := range map[int]int{9: 0, 10: 1, 25: 1, 40: 1, 41: 0} {
			if got := must(other.Probe(ctx, client.ProbeRequest{From: "a", To: "b", Traffic: fmt.Sprint("tcp/", port)})); got.Delivered != want {
				t.Errorf("port %d: %s", port, got.Summary)
			}
		}
	})

	t.Run("a tenant that grows without end meets its quotas and troubles nobody", func(t *testing.T) {
		loud := c.Client.Tenant(must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "loud", Quota: client.Quota{MembersPerGroup: new(20)}})).ID)
		var growing sync.WaitGroup
		for _, add := range []func(int) error{
			func(int) error { return errOf(loud.CreateVM(ctx, client.VMSpec{}, client.NoWait())) },
			func(i int) error {
				return errOf(loud.AddRule(ctx, "default", rule(fmt.Sprintf("ingress tcp/%d from default", i)), client.NoWait()))
			},
		} {
			growing.Go(func() {
				for i, refused := 0, 0; refused < 200; i++ {
					if err := add(i); client.CodeOf(err) == client.CodeQuota {
						refused++
					} else if err != nil || i > 200 {
						t.Errorf("change %d got %v", i, err)
						return
					}
				}
			})
		}
		defer growing.Wait()
		for range 20 {
			must(acme.RemoveRule(ctx, "default", must(acme.AddRule(ctx, "default", rule("ingress udp/1 from default"))).Results[0].Rule))
		}
		growing.Wait()
		if usage, hosts := must(loud.Get(ctx)).Usage, must(c.Client.Status(ctx)).Hosts; usage.VMs != 20 || usage.Rules != 201 || hosts[client.LeaseHeld] != len(c.Hosts) {
			t.Errorf("the tenant has %+v, and the leases are %v", usage, hosts)
		}
	})

	t.Run("no controller lets a live host be declared off", func(t *testing.T) {
		time.Sleep(4 * time.Second) // idle for longer than a host must be silent, so that only renewals can show it alive
		for _, controller := range c.Controllers {
			refusal(t, errOf(only(c, controller).DeclareHostOff(ctx, "host-2")), client.CodeConflict, "heard from")
		}
	})

	t.Run("a frozen leader hangs no caller and doubles no write", func(t *testing.T) {
		members := must(client.All(c.Client.Controllers(ctx)))
		name := members[slices.IndexFunc(members, func(m client.Controller) bool { return m.Leader })].Name
		wake := pause(t, c.Controllers[slices.IndexFunc(c.Controllers, func(m *local.Controller) bool { return m.Name == name })])
		for range c.Controllers { // so that one of them goes to the leader first
			must(acme.CreateVM(ctx, client.VMSpec{Labels: map[string]string{"late": ""}}))
		}
		if problems := must(c.Client.Status(ctx)).Problems; !slices.Contains(problems, "controller "+name+" cannot be reached") {
			t.Errorf("the problems are %q", problems)
		}
		wake()
		for _, controller := range c.Controllers {
			if vms := must(client.All(only(c, controller).Tenant("acme").VMs(ctx, client.VMFilter{Label: "late"}))); len(vms) != 3 {
				t.Errorf("%s has %d VMs from 3 creates", controller.Name, len(vms))
			}
		}
	})

	t.Run("a wait names the host that holds it up", func(t *testing.T) {
		c.Hosts[0].Kill()
		change := must(acme.Apply(ctx, "groups: {default: {}}", client.NoWait()))
		var waits sync.WaitGroup
		for _, controller := range c.Controllers {
			waits.Go(func() {
				var holders []string
				must(only(c, controller).Wait(ctx, change, client.OnProgress(func(change *client.Change) {
					if p := change.Progress; p != nil && len(p.Waiting) > 0 && p.Waiting[0].LosesLeaseInMS > 0 {
						holders = append(holders, p.Waiting[0].Name)
					}
				})))
				if want := filepath.Base(c.Hosts[0].Dir); !slices.Contains(holders, want) {
					t.Errorf("on %s the wait counted down for %q, want %s", controller.Name, holders, want)
				}
			})
		}
		waits.Wait()
	})

	t.Run("a minority refuses, and still gives its status", func(t *testing.T) {
		pause(t, c.Controllers[1:]...)
		alone := only(c, c.Controllers[0])
		if status := must(alone.Status(ctx)); status.Quorum || status.Healthy {
			t.Errorf("the status is %+v", status)
		}
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if e := refusal(t, errOf(alone.Tenant("acme").CreateGroup(ctx, group("x"))), client.CodeUnavailable); !e.InDoubt {
			t.Error("a write that may yet commit is not marked as in doubt")
		}
	})
}
