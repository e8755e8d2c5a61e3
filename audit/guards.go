package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// tryGuards makes requests that must be refused. That they also changed
// nothing shows in the reads that follow.
func (a *audit) tryGuards(ctx context.Context) error {
	mine, theirs := a.tenants[0], a.tenants[1]
	api := a.operator.WithToken(mine.token)
	group, err1 := a.operator.Tenant(theirs.id).Group(ctx, "steady")
	vms, err2 := client.All(a.operator.Tenant(theirs.id).VMs(ctx, client.VMFilter{}))
	tokens, err3 := client.All(a.operator.Tenant(theirs.id).Tokens(ctx))
	ownVMs, err4 := client.All(api.Tenant(client.Self).VMs(ctx, client.VMFilter{}))
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	if len(vms) == 0 || len(ownVMs) == 0 {
		return errors.New("a tenant has no VMs")
	}
	a.answer(apiIsolation, "a VM's host, as its tenant sees it", "", string(ownVMs[0].Host)+ownVMs[0].HostName)

	// A request is "METHOD PATH [BODY]". SELF is the caller's own path, and ID the thing in question.
	do := func(c *client.Client, request, id string) (client.Code, string) {
		parts := strings.SplitN(strings.NewReplacer("SELF", "/v1/tenants/self", "ID", id).Replace(request), " ", 3)
		var body any
		if len(parts) == 3 {
			body = []byte(parts[2])
		}
		err := c.Do(ctx, parts[0], parts[1], body, nil)
		return client.CodeOf(err), strings.ReplaceAll(fmt.Sprint(err), id, "ID")
	}
	for id, requests := range map[string][]string{
		string(theirs.id): {"GET /v1/tenants/ID", "GET /v1/tenants/ID/vms", "GET /v1/tenants/ID/groups", "GET /v1/tenants/ID/policy",
			"GET /v1/tenants/ID/audit", "GET /v1/tenants/ID/tokens", "GET /v1/tenants/ID/changes/1", `POST /v1/tenants/ID/groups {"name":"x"}`},
		string(group.ID): {"GET SELF/groups/ID", "GET SELF/groups/ID/members", "DELETE SELF/groups/ID", `PATCH SELF/groups/ID {"name":"x"}`,
			`POST SELF/vms {"groups":["ID"]}`, `POST SELF/groups/red/rules {"direction":"ingress","protocol":"any","peer_group":"ID"}`},
		string(group.Rules[0].ID): {"DELETE SELF/groups/steady/rules/ID"},
		string(vms[0].ID): {"GET SELF/vms/ID", "DELETE SELF/vms/ID", "POST SELF/vms/ID/stop", "GET SELF/vms/ID/console-log", "PUT SELF/groups/red/members/ID",
			"GET SELF/explain?from=ID&to=10.64.0.1&traffic=tcp/1", `POST SELF/probe {"from":"ID","to":"10.64.0.1","traffic":"tcp/1"}`},
		string(tokens[0].ID): {"DELETE /v1/tokens/ID"},
	} {
		missing := id[:len(id)-5] + "00000"
		for _, request := range requests {
			code, text := do(api, request, id)
			_, want := do(api, request, missing)
			a.answer(apiIsolation, request, fmt.Sprint(client.CodeNotFound, ": ", want), fmt.Sprint(code, ": ", text))
		}
	}
	expect := func(promise string, want client.Code, c *client.Client, requests ...string) {
		for _, request := range requests {
			code, _ := do(c, request, string(theirs.id))
			a.answer(promise, request, string(want), string(code))
		}
	}
	expect(apiIsolation, client.CodeForbidden, api, "GET /v1/tenants", "GET /v1/hosts", `POST /v1/pools {"cidr":"10.65.0.0/30"}`, "GET /v1/controllers", "GET /v1/status",
		"GET /v1/audit", "GET /v1/digest", "GET /v1/backup", "GET /v1/latency", "GET /metrics", "POST /v1/hosts/host0/cordon",
		`PATCH SELF/quota {"vms":9}`, `POST /v1/tokens {"role":"operator"}`, `POST /v1/tokens {"role":"host-join"}`, `POST SELF/vms {"host":"host0"}`)
	var pools []byte
	err := api.Do(ctx, http.MethodGet, "/v1/pools", nil, &pools)
	a.answer(apiIsolation, "whether a tenant sees the private pool", "false", fmt.Sprint(err == nil && strings.Contains(string(pools), pool)))
	const addRule = `POST SELF/groups/red/rules {"direction":"ingress",`
	expect(badInput, client.CodeInvalid, api, addRule+`"protocol":"tcp","cidr":"10.0.0.1/8"}`, addRule+`"protocol":"any","ports":8080,"cidr":"10.0.0.0/8"}`,
		addRule+`"protocol":"tcp","ports":"9-1","cidr":"10.0.0.0/8"}`, addRule+`"protocol":"tcp","ports":65536,"cidr":"10.0.0.0/8"}`,
		addRule+`"protocol":"tcp","port":80,"cidr":"10.0.0.0/8"}`,
		`PATCH SELF/groups/steady {"rules":[{"direction":"egress","protocol":"any","cidr":"0.0.0.0/0"},{"direction":"egress","protocol":"any","cidr":"x"}]}`)

	_, refused := a.submit(ctx, api.Tenant(client.Self), []client.Edit{{CreateGroup: &client.GroupSpec{Name: "x"}}}, "change-0", client.NoWait())
	a.answer(idempotent, "an old key on another request", string(client.CodeKeyReused), string(refused))

	token, err := api.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: mine.id})
	if err != nil {
		return err
	}
	for _, direct := range a.direct {
		expect(apiIsolation, "", direct.WithToken(token.Secret), http.MethodGet+" SELF")
	}
	if err := api.Do(ctx, http.MethodDelete, "/v1/tokens/"+string(token.ID), nil, nil); err != nil {
		return err
	}
	for _, direct := range a.direct {
		expect(apiIsolation, client.CodeUnauthorized, direct.WithToken(token.Secret), "GET SELF", `POST SELF/groups {"name":"x"}`)
	}
	return nil
}

// tryInfrastructure has a VM whose rules allow everything send to each machine of the cluster.
func (a *audit) tryInfrastructure(ctx context.Context) error {
	t := a.tenants[0]
	spec := &client.VMSpec{Name: "open", Host: client.HostID(t.hosts[0].name), Groups: []client.GroupID{"default"}}
	var address netip.Addr
	if c := a.write(ctx, t, []client.Edit{{CreateVM: spec}}, func(c *change) { address = c.address(0) }); c.Confirmed == 0 {
		return fmt.Errorf("cannot make a VM: %s", c.Refused)
	}
	s := a.attach(a.linkTo(t.hosts[0].name), t.name, guest{Tenant: t.index, VM: spec.Name, Host: t.hosts[0].name, Address: address})
	if s == nil {
		return errors.New("cannot enter a VM")
	}
	return each(slices.Concat(a.hosts, a.controllers), func(m *machine) error {
		var to *net.UDPConn
		err := within(func() (err error) {
			to, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(m.address)})
			return err
		}, m.boot.Load().net)
		if err != nil {
			return err
		}
		defer to.Close()
		o := a.prepare(s, packet{Kind: forged, Protocol: client.UDP, To: s.index})
		o.Verb, o.To = sendDatagram, to.LocalAddr().(*net.UDPAddr).AddrPort()
		s.link.post(o)
		_ = to.SetDeadline(time.Now().Add(flight / 5))
		_, err = to.Read(make([]byte, 1))
		a.answer(confined, "a VM on "+t.hosts[0].name+" reaches "+m.name, "false", fmt.Sprint(err == nil))
		return nil
	})
}

// tryQuarantine has a tenant try to lift the operator's quarantine, and a read-only token try to place one.
func (a *audit) tryQuarantine(ctx context.Context) error {
	made, err := a.operator.CreateTenant(ctx, client.TenantSpec{Name: "unpaid"})
	if err != nil {
		return err
	}
	whole := client.QuarantineTarget{WholeTenant: true}
	_, err1 := a.operator.Tenant(made.ID).Quarantine(ctx, client.AddQuarantine{QuarantineTarget: whole})
	writer, err2 := a.operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: made.ID})
	reader, err3 := a.operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: made.ID, ReadOnly: true})
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	_, err = a.operator.WithToken(reader.Secret).Tenant(client.Self).Quarantine(ctx, client.AddQuarantine{QuarantineTarget: whole})
	a.answer(apiIsolation, "a write with a read-only token", string(client.CodeForbidden), string(client.CodeOf(err)))
	for _, all := range []bool{false, true} {
		_, refusal := a.operator.WithToken(writer.Secret).Tenant(client.Self).LiftQuarantine(ctx, client.LiftQuarantine{QuarantineTarget: whole, All: all})
		after, err := a.operator.Tenant(made.ID).Get(ctx)
		if err != nil {
			return err
		}
		a.answer(quarantines, "whether a tenant's lift is refused, and the quarantines left", "true 1", fmt.Sprint(refusal != nil, len(after.Quarantines)))
	}
	return nil
}
