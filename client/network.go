package client

import (
	"context"
	"net/http"
	"time"
)

// Network is what the operator has said of the network around the VMs.
type Network struct {
	Networks            []OutsideNetwork `json:"networks" doc:"In order of address. Of those that hold an address, the smallest decides. An address in none is open."`
	Resolvers           []string         `json:"resolvers" doc:"Those that hosts tell their guests of. Port 53 of each is open, even in a closed network."`
	MTU                 int              `json:"mtu" doc:"Of the network between hosts."`
	GuestMTU            int              `json:"guest_mtu"`
	FloatingRestSeconds int              `json:"floating_rest_seconds" doc:"How long a released floating address is kept from other tenants."`
	Enforced            bool             `json:"enforced" doc:"Every host enforces all of this."`
	ReplacingSecret     bool             `json:"replacing_secret" doc:"Hosts are moving to a new secret for the tunnel, after a host's revocation or removal, or a restore."`

	DNSZones  []string   `json:"dns_zones" doc:"The zones under .internal for which hosts ask those resolvers. No VM can take a name in one."`
	KeptNames []KeptName `json:"kept_names,omitempty" doc:"Those that VMs had in the zones when these were last set. Each stays its tenant's."`
}

// KeptName is a VM's name in a zone of the operator's.
type KeptName struct {
	Tenant TenantID `json:"tenant"`
	Name   string   `json:"name"`
}

// OutsideNetwork is a block of addresses, beyond the pools, that rules can reach or cannot.
type OutsideNetwork struct {
	CIDR      string `json:"cidr"`
	Open      bool   `json:"open"`
	Default   bool   `json:"default,omitempty" doc:"It is a private block, of which the operator has said nothing."`
	Suspended bool   `json:"suspended,omitempty" doc:"A restore has closed it, until the operator resumes it."`
}

// NetworkSpec names a network to open, close or forget.
type NetworkSpec struct {
	CIDR string `json:"cidr" example:"10.20.0.0/16"`
}

// NetworkSettings changes the settings that are not nil.
type NetworkSettings struct {
	MTU                 *int `json:"mtu,omitempty" doc:"Of the network between hosts, from 1280 to 9000. VMs get 50 less. It changes only while no VM runs."`
	FloatingRestSeconds *int `json:"floating_rest_seconds,omitempty" minimum:"0" maximum:"31536000"`

	DNSZones *[]string `json:"dns_zones,omitempty" maxItems:"32" doc:"All of the operator's own zones under .internal, such as corp.internal. An empty list ends every delegation."`
}

// FloatingRest is FloatingRestSeconds as a duration.
func (n *Network) FloatingRest() time.Duration {
	return time.Duration(n.FloatingRestSeconds) * time.Second
}

// Network reads the open and closed networks, and the network's settings.
func (c *Client) Network(ctx context.Context) (*Network, error) {
	return fetch[Network](ctx, c, call{method: http.MethodGet, path: "/v1/network"})
}

// OpenNetwork lets tenants' rules reach a network, but for any smaller one in it that has been closed.
func (c *Client) OpenNetwork(ctx context.Context, cidr string, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: "/v1/network/open", in: NetworkSpec{cidr}}, opts)
}

// CloseNetwork keeps every VM from all of a network, whatever the rules say. That cuts open connections too.
func (c *Client) CloseNetwork(ctx context.Context, cidr string, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: "/v1/network/close", in: NetworkSpec{cidr}}, opts)
}

// ForgetNetwork takes a network off the list, so that the one around it decides again.
func (c *Client) ForgetNetwork(ctx context.Context, cidr string, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: "/v1/network/forget", in: NetworkSpec{cidr}}, opts)
}

// SetNetwork changes the network's settings.
func (c *Client) SetNetwork(ctx context.Context, settings NetworkSettings, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPatch, path: "/v1/network", in: settings}, opts)
}
