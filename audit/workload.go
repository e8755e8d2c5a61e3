package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const (
	tenantCount = 5 // The last is suspended now and then, and the others have VMs that come and go.
	tenantHosts = 3
	fewestVMs   = 4
	mostVMs     = 7
	mostOpen    = 200 // unfinished changes of one tenant
)

var (
	groups       = []client.GroupID{"red", "green", "blue"}
	ruleNetworks = []string{"0.0.0.0/0", "10.64.0.0/28", "10.64.0.16/28", "10.64.0.8/29", "203.0.113.0/31"}
)

type tenant struct {
	index int
	name  string
	id    client.TenantID
	token string
	hosts []*machine

	// Under the audit's lock. view has the accepted changes in the order of their
	// answers, which is close enough to aim the next ones by.
	view    policy
	running map[string]*vm // those that no change is moving or deleting
	vms     int            // those that are, or are being, created
	open    int
}

func (a *audit) addTenant(ctx context.Context, rng *rand.Rand) error {
	t := &tenant{index: len(a.tenants), name: fmt.Sprint("tenant", len(a.tenants)), view: newTenantPolicy(), running: map[string]*vm{}}
	made, err := a.operator.CreateTenant(ctx, client.TenantSpec{Name: t.name})
	if err != nil {
		return err
	}
	token, err := a.operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: made.ID})
	if err != nil {
		return err
	}
	t.id, t.token = made.ID, token.Secret
	for i := range tenantHosts {
		t.hosts = append(t.hosts, a.hosts[(2*t.index+i)%len(a.hosts)])
	}
	a.tenants = append(a.tenants, t)
	a.note(func(r *record) { r.Tenants++ })
	edits := []client.Edit{{CreateGroup: &client.GroupSpec{Name: string(timedGroup), Rules: []client.Rule{timedPortRule(client.Egress)}}}}
	for _, g := range with(groups, "steady") {
		edits = append(edits, client.Edit{CreateGroup: &client.GroupSpec{Name: string(g)}})
	}
	if c := a.write(ctx, t, append(edits, swapSteadyRules(rng), putEdgeList(rng)), nil); c.Confirmed == 0 {
		return fmt.Errorf("cannot make the groups: %s", c.Refused)
	}
	return nil
}

// firstGroups are those of a new VM.
func firstGroups(rng *rand.Rand) []client.GroupID {
	return []client.GroupID{"steady", timedGroup, pick(rng, groups)}
}

func setRules(g client.GroupID, rules []client.Rule) client.Edit {
	return client.Edit{UpdateGroup: &client.UpdateGroup{Group: g, GroupPatch: client.GroupPatch{Rules: &rules}}}
}

// swapSteadyRules keeps the steady port open, by other rules than before.
func swapSteadyRules(rng *rand.Rand) client.Edit {
	var rules []client.Rule
	for _, way := range []client.Direction{client.Ingress, client.Egress} {
		for _, protocol := range []client.Protocol{client.UDP, client.TCP} {
			r := pick(rng, []client.Rule{{PeerGroup: "steady"}, {CIDR: "0.0.0.0/0"}, {CIDR: pool}})
			r.Direction, r.Protocol, r.Ports = way, protocol, pick(rng, []client.Ports{"5000", "4999-5000"})
			rules = append(rules, r)
		}
		if rng.IntN(4) > 0 {
			rules = append(rules, client.Rule{Direction: way, Protocol: client.ICMP, ICMPType: echoType, PeerGroup: "steady"})
		}
	}
	return setRules("steady", rules)
}

func randomRule(rng *rand.Rand) client.Rule {
	r := client.Rule{PeerGroup: pick(rng, groups)}
	if rng.IntN(3) == 0 {
		r = client.Rule{CIDR: pick(rng, ruleNetworks)}
	}
	r.Direction = pick(rng, []client.Direction{client.Ingress, client.Egress})
	if rng.IntN(4) == 0 {
		nameTheOutside(rng, &r)
	}
	r.Protocol = pick(rng, []client.Protocol{client.UDP, client.UDP, client.UDP, client.TCP, client.TCP, client.ICMP})
	r.Ports = pick(rng, []client.Ports{"5001", "5002", "5001-5002"})
	switch {
	case r.Protocol == client.ICMP:
		r.Ports, r.ICMPType = "", echoType
	case r.Protocol == client.TCP && rng.IntN(3) == 0:
		r.Ports = "5002-65535" // That covers a client's port too, so the reverse of a connection is allowed.
	}
	return r
}

func policyEdit(rng *rand.Rand, view policy) client.Edit {
	g, n := pick(rng, groups), rng.IntN(15)
	rules := view.rules[g]
	switch {
	case n == 14:
		return putEdgeList(rng)
	case n >= 12:
		return ruleSetEdit(rng, view, g)
	case n == 10:
		return blockEdit(rng, view)
	case n == 11:
		return addTimedRule(rng, g)
	case n == 0:
		return swapSteadyRules(rng)
	case n == 1:
		rules = nil
		for range 1 + rng.IntN(6) {
			rules = with(rules, randomRule(rng))
		}
		return setRules(g, rules)
	case n < 6 && len(view.vms) > 0:
		name := pick(rng, slices.Sorted(maps.Keys(view.vms)))
		member := &client.Member{Group: g, VM: client.VMID(name)}
		if slices.Contains(view.vms[name].groups, g) {
			return client.Edit{RemoveMember: member}
		}
		return client.Edit{AddMember: member}
	case rng.IntN(9) < len(rules):
		return client.Edit{RemoveRule: &client.RemoveRule{Group: g, Rule: new(pick(rng, rules))}}
	}
	return client.Edit{AddRule: &client.AddRule{Group: g, Rule: randomRule(rng)}}
}

// changePolicy starts changes until load ends, without waiting for earlier ones.
func (a *audit) changePolicy(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	for sleep(load, time.Duration(rng.ExpFloat64()*float64(80*time.Millisecond))) {
		a.note(func(*record) {
			if t.open >= mostOpen {
				return
			}
			edits := []client.Edit{policyEdit(rng, t.view)}
			if rng.IntN(3) == 0 {
				edits = append(edits, policyEdit(rng, t.view))
			}
			a.work.Go(func() { a.write(ctx, t, edits, nil) })
		})
	}
}

// submit repeats a write under its key until it has a verdict, or ctx ends.
// The manual says that this settles a write that is in doubt.
func (a *audit) submit(ctx context.Context, api *client.TenantClient, edits []client.Edit, key string, how client.WriteOption) (*client.Change, client.Code) {
	for {
		got, err := api.Change(ctx, edits, client.IdempotencyKey(key), how)
		if got != nil {
			return got, ""
		}
		if e, ok := errors.AsType[*client.Error](err); ok && !e.InDoubt && !transient(e.Code) {
			return nil, e.Code
		}
		if client.CodeOf(err) == client.CodeOverloaded {
			a.note(func(r *record) { r.Throttled = append(r.Throttled, throttle{now(), key}) })
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return nil, ""
		}
	}
}

func transient(code client.Code) bool {
	return code == client.CodeUnavailable || code == client.CodeOverloaded || code == client.CodeInternal
}

func (a *audit) callerOf(c *change) *client.Client {
	if c.ByOperator {
		return a.loader
	}
	return a.loader.WithToken(a.tenants[c.Tenant].token)
}

// write makes a change, and waits until it is done. Given committed, it acts as the operator, and calls that if the change is accepted.
func (a *audit) write(ctx context.Context, t *tenant, edits []client.Edit, committed func(*change)) *change {
	c := &change{Tenant: t.index, ByOperator: committed != nil}
	caller := a.callerOf(c)
	var serial int
	a.note(func(r *record) { serial, r.Changes, t.open = len(r.Changes), append(r.Changes, c), t.open+1 })
	defer a.note(func(*record) { t.open-- })
	key := fmt.Sprint("change-", serial)
	c.Key, c.Edits = key, slices.Concat(edits, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "default", GroupPatch: client.GroupPatch{Description: &key}}}})
	progress := func(got *client.Change) {
		at := now()
		a.note(func(*record) {
			c.Answered = cmp.Or(c.Answered, at)
			if got.Stage == client.Enforced {
				c.Confirmed = cmp.Or(c.Confirmed, at)
			}
		})
	}
	var stopAsking func()
	follow := func(got *client.Change) {
		progress(got)
		if stopAsking == nil {
			stopAsking = a.askEveryController(ctx, *got, progress)
		}
	}
	defer func() {
		if stopAsking != nil {
			stopAsking()
		}
	}()
	how := client.NoWait() // the API can wait in the write, or in a request of its own
	if committed == nil && serial%3 == 0 {
		how = client.OnProgress(follow)
	}
	c.Asked = now()
	got, refused := a.submit(ctx, caller.Tenant(t.id), c.Edits, key, how)
	at := now()
	a.note(func(*record) { c.Answered, c.Refused = cmp.Or(c.Answered, at), refused })
	if got != nil {
		c.Version, c.Results = got.Version, got.Results
	}
	if serial%8 == 0 {
		a.work.Go(func() {
			sleep(ctx, time.Duration(serial%11)*time.Second)
			a.repeat(ctx, c)
		})
	}
	if got == nil {
		return c
	}
	a.note(func(*record) { t.view, _ = t.view.apply(c) })
	if committed != nil {
		committed(c)
	}
	follow(got)
	for {
		var err error
		got, err = caller.Wait(ctx, got, client.OnProgress(progress))
		progress(got)
		if !transient(client.CodeOf(err)) {
			c.Finished = now()
			stopAsking()
			c.FailedVM = client.CodeOf(err) == client.CodeVMFailed
			if !c.FailedVM {
				a.succeeds("the wait for "+c.String(), err)
			}
			return c
		}
	}
}

// askEveryController also waits for a slow change at each controller, until stop is called. The time
// that a client gives a frozen one would otherwise be taken for the time that the change needed.
func (a *audit) askEveryController(ctx context.Context, pending client.Change, progress func(*client.Change)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var waits sync.WaitGroup
	for _, direct := range a.direct {
		waits.Go(func() {
			if own := pending; sleep(ctx, slack/5) {
				if got, _ := direct.Wait(ctx, &own, client.OnProgress(progress)); got != nil { // it may be down
					progress(got)
				}
			}
		})
	}
	return func() {
		cancel()
		waits.Wait()
	}
}
