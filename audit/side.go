package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/client"
)

// sideTenant makes a tenant that the model does not follow, with VMs on different hosts that may send each other datagrams, and enters those.
func (a *audit) sideTenant(ctx context.Context, name string, vmNames ...string) ([]*vm, *client.TenantClient, error) {
	return a.sideTenantOf(ctx, client.TenantSpec{Name: name}, vmNames...)
}

func (a *audit) sideTenantOf(ctx context.Context, spec client.TenantSpec, vmNames ...string) ([]*vm, *client.TenantClient, error) {
	made, err := a.operator.CreateTenant(ctx, spec)
	if err != nil {
		return nil, nil, err
	}
	api := a.operator.Tenant(made.ID)
	if _, err := api.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: client.UDP, PeerGroup: "default"}); err != nil {
		return nil, nil, err
	}
	var vms []*vm
	for i, vmName := range vmNames {
		v := &vm{host: a.hosts[(int(*seed)+i)%len(a.hosts)]}
		created, err := api.CreateVM(ctx, client.VMSpec{Name: vmName, Host: client.HostID(v.host.name)})
		if err != nil {
			return nil, nil, err
		}
		// The guest goes by its id, since it may be renamed.
		g := guest{Tenant: unrecorded, VM: string(created.Results[0].VM), Host: v.host.name, Address: netip.MustParseAddr(created.Results[0].Address)}
		attached := make(chan struct{}, 1)
		go a.inhabit(ctx, spec.Name, v, g, attached)
		select {
		case <-attached:
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
		vms = append(vms, v)
	}
	return vms, api, nil
}

func (a *audit) socketsOf(v *vm) (s *sockets) {
	a.note(func(*record) { s = v.sockets })
	return s
}

// enforce makes a change that the model does not follow, and waits for it through any outage. Its error is the change's own.
func (a *audit) enforce(ctx context.Context, api *client.TenantClient, edits ...client.Edit) error {
	got, refused := a.submit(ctx, api, edits, fmt.Sprint("side-", rand.Uint64()), client.NoWait())
	if got == nil {
		return &client.Error{Code: refused, Message: "it was not accepted: " + string(refused)}
	}
	for {
		if _, err := a.operator.Wait(ctx, got); !transient(client.CodeOf(err)) || ctx.Err() != nil {
			return err
		}
	}
}

// keepRenaming passes a name back and forth between two VMs, and has both look it up once that is confirmed.
func (a *audit) keepRenaming(ctx, load context.Context) error {
	names := []string{"primary", "standby"}
	pair, api, err := a.sideTenant(ctx, "renamed", names...)
	if err != nil {
		return err
	}
	rename := func(v *vm, name string) client.Edit {
		return client.Edit{UpdateVM: &client.UpdateVM{VM: client.VMID(a.socketsOf(v).VM), VMPatch: client.VMPatch{Name: &name}}}
	}
	for sleep(load, brief/2) {
		pair[0], pair[1] = pair[1], pair[0]
		asked := now()
		if err := a.enforce(ctx, api, rename(pair[1], "leaving"), rename(pair[0], names[0]), rename(pair[1], names[1])); err != nil {
			return fmt.Errorf("a rename: %w", err)
		}
		for _, v := range pair {
			if got := a.resolve(a.socketsOf(v), names[0]+vmZone); got.Code == dns.RcodeSuccess || got.Code == dns.RcodeNameError {
				seen := renaming{span{asked, now()}, v.host.name, a.socketsOf(pair[0]).Address, got.Addresses}
				a.note(func(r *record) { r.Renamings = append(r.Renamings, seen) })
			}
		}
	}
	return nil
}

// renaming is a confirmed rename, and what a host then gave for the name.
type renaming struct {
	During span
	Host   string
	Want   netip.Addr
	Got    []netip.Addr
}

func (c *checker) renamings() {
	for _, r := range c.Renamings {
		c.expect(namesHold, len(r.Got) == 1 && r.Got[0] == r.Want, func() string { return fmt.Sprintf("after a rename: %+v%s", r, c.during(r.During.To)) })
	}
}
