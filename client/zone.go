package client

import (
	"context"
	"net/http"
)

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
