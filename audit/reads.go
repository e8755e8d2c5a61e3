package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func (p *policy) readVMs(ctx context.Context, operator *client.Client, tenant client.TenantID) (client.Version, error) {
	var page client.Page[client.VM]
	err := operator.Do(ctx, http.MethodGet, "/v1/tenants/"+string(tenant)+"/vms", nil, &page)
	for _, vm := range page.Items {
		seen := modelVM{host: vm.HostName, quarantined: len(vm.Quarantines) > 0}
		if vm.FloatingAddress != "" {
			p.holder += vm.Name // Two holders make a name that no VM has.
			p.floating, _ = netip.ParseAddr(vm.FloatingAddress)
		}
		seen.address, _ = netip.ParseAddr(vm.Address) // a bad one will not match the model's
		for _, g := range vm.GroupNames {
			seen.groups = append(seen.groups, client.GroupID(g))
		}
		p.vms[vm.Name] = seen
	}
	return page.Version, err
}

func (p *policy) readGroups(ctx context.Context, tenant *client.Client) (client.Version, error) {
	var page client.Page[client.Group]
	err := tenant.Do(ctx, http.MethodGet, "/v1/tenants/self/groups", nil, &page)
	for _, g := range page.Items {
		g.Rules = slices.DeleteFunc(g.Rules, func(r client.Rule) bool { return r.Term != client.Term{} })
		for i, r := range g.Rules {
			g.Rules[i].PeerGroup = client.GroupID(r.PeerName)
		}
		for _, set := range g.Sets() {
			p.sets[ruleSet{client.GroupID(g.Name), set.ID}] = slices.DeleteFunc(slices.Clone(g.Rules), func(r client.Rule) bool { return !slices.Contains(set.Rules, r.ID) })
		}
		p.rules[client.GroupID(g.Name)] = g.Rules
		if g.Name == "default" {
			p.stamp = g.Description
		}
	}
	return page.Version, err
}

func (p *policy) readBlocks(ctx context.Context, tenant *client.Client) (client.Version, error) {
	var page client.Page[client.Block]
	err := tenant.Do(ctx, http.MethodGet, "/v1/tenants/self/blocks", nil, &page)
	for _, b := range page.Items {
		if b.Term == (client.Term{}) {
			p.blocks[b] = span{forever, forever}
		}
	}
	return page.Version, err
}

// compareControllers reads everything from each controller, once nothing changes any more.
func (a *audit) compareControllers(ctx context.Context) error {
	digests := map[client.Version]string{}
	for i, direct := range a.direct {
		for _, t := range a.tenants {
			for _, list := range listKinds {
				if err := a.readOnce(ctx, t, i, list); err != nil {
					return err
				}
			}
		}
		d, err := direct.Digest(ctx, 0)
		if err != nil {
			return err
		}
		if other, ok := digests[d.Version]; ok {
			a.answer(oneOrder, fmt.Sprint("the digest of version ", d.Version), other, d.SHA256)
		}
		digests[d.Version] = d.SHA256
	}
	return nil
}

// readOnce reads one of a tenant's lists at one controller.
func (a *audit) readOnce(ctx context.Context, t *tenant, controller int, list listKind) error {
	r := read{Tenant: t.index, Controller: a.controllers[controller].name, List: list, Asked: now()}
	seen := policy{rules: map[client.GroupID][]client.Rule{}, sets: map[ruleSet][]client.Rule{}, vms: map[string]modelVM{}, blocks: map[client.Block]span{}}
	var err error
	switch list {
	case vmList:
		r.Version, err = seen.readVMs(ctx, a.direct[controller], t.id)
	case blockList:
		r.Version, err = seen.readBlocks(ctx, a.direct[controller].WithToken(t.token))
	case groupList:
		r.Version, err = seen.readGroups(ctx, a.direct[controller].WithToken(t.token))
	}
	r.Answered, r.Text = now(), seen.text(list)
	if err == nil {
		a.note(func(all *record) { all.Reads = append(all.Reads, r) })
	} else if !transient(client.CodeOf(err)) && !errors.Is(err, context.Canceled) {
		a.answer(nothingLost, fmt.Sprintf("a read at %s at %v", r.Controller, r.Asked), "a list", err.Error())
	}
	return err
}

func (a *audit) keepReading(load context.Context, controller int, rng *rand.Rand) {
	for sleep(load, 30*time.Millisecond) {
		t, list := pick(rng, a.tenants), pick(rng, listKinds)
		a.work.Go(func() { _ = a.readOnce(load, t, controller, list) }) // it may be down
	}
}
