package client

import (
	"context"
	"iter"
	"net/http"
)

// Zone is a part of the fleet that may lose its power or its network as one.
type Zone struct {
	Name string `json:"name"`
	Open bool   `json:"open" doc:"Some host there takes new VMs, if it has the room."`
}

// Zones lists the zones that a VM can ask for.
func (c *Client) Zones(ctx context.Context) iter.Seq2[Zone, error] {
	return list[Zone](ctx, c, "/v1/zones", nil)
}

// SpreadOver says what the VMs of a spread group never share.
type SpreadOver string

// The ways to spread a group.
const (
	OverHosts SpreadOver = "hosts"
	OverZones SpreadOver = "zones"
)

// Spread is a VM's membership of a spread group. The zero value stands for none.
type Spread struct {
	Group string     `json:"group,omitempty"`
	Over  SpreadOver `json:"over,omitempty" enum:"hosts,zones" doc:"Absent means hosts."`
}

// SpreadGroup is VMs that are kept apart. It exists while a VM names it.
type SpreadGroup struct {
	Name string     `json:"name"`
	Over SpreadOver `json:"over" enum:"hosts,zones"`
	VMs  int        `json:"vms"`
}

// SpreadGroups lists the tenant's.
func (t *TenantClient) SpreadGroups(ctx context.Context) iter.Seq2[SpreadGroup, error] {
	return list[SpreadGroup](ctx, t.c, t.path+"/spread-groups", nil)
}

// ZoneStatus counts what one zone holds.
type ZoneStatus struct {
	Name      string `json:"name" doc:"Empty for the machines that have no zone."`
	Hosts     int    `json:"hosts"`
	Leased    int    `json:"leased" doc:"Of its hosts, those that hold a lease."`
	VMs       int    `json:"vms"`
	Voters    int    `json:"voters"`
	Witnesses int    `json:"witnesses"`
}

// ControllerPatch alters a controller's record.
type ControllerPatch struct {
	Zone string `json:"zone" minLength:"1"`
}

// UpdateController gives a controller a zone.
func (c *Client) UpdateController(ctx context.Context, controller ControllerID, patch ControllerPatch) (*Controller, error) {
	return fetch[Controller](ctx, c, call{method: http.MethodPatch, path: "/v1/controllers" + segment(controller), in: patch})
}
