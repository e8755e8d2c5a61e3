package client

import (
	"context"
	"iter"
	"time"
)

// FloatingAddress is an address that a tenant has taken. Towards the outside, it stands for the VM that it is attached to.
type FloatingAddress struct {
	Address string    `json:"address"`
	Pool    string    `json:"pool"`
	VM      VMID      `json:"vm,omitempty" doc:"Absent while it is detached."`
	VMName  string    `json:"vm_name,omitempty"`
	Taken   time.Time `json:"taken"`
	Mark    Mark      `json:"mark" doc:"Opaque. It tells this holding of the address from any other."`
	Pending bool      `json:"pending,omitempty" doc:"Its last attachment or detachment is not yet enforced, so its packets may be dropped, or reach the VM that had it."`

	ReturnsTo VMID `json:"returns_to,omitempty" doc:"The VM that gets it back once it has rested after a restore, unless it is detached meanwhile."`
}

// FloatingSpec asks for a floating address.
type FloatingSpec struct {
	Pool string `json:"pool,omitempty" doc:"A floating pool's CIDR. Needed if there are public and private ones."`
	VM   VMID   `json:"vm,omitempty" doc:"A VM to attach it to."`
}

// AttachAddress gives a floating address to a VM, and takes it from any other. A VM has at most one.
type AttachAddress struct {
	Address string `json:"address"`
	VM      VMID   `json:"vm"`
}

// FloatingAddresses lists the tenant's floating addresses.
func (t *TenantClient) FloatingAddresses(ctx context.Context) iter.Seq2[FloatingAddress, error] {
	return list[FloatingAddress](ctx, t.c, t.path+"/floating-addresses", nil)
}

// FloatingAddress reads one floating address.
func (t *TenantClient) FloatingAddress(ctx context.Context, address string) (*FloatingAddress, error) {
	return get[FloatingAddress](ctx, t.c, t.path+"/floating-addresses"+segment(address))
}

// TakeAddress takes a floating address, which is in Results[0].Address.
func (t *TenantClient) TakeAddress(ctx context.Context, spec FloatingSpec, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{TakeAddress: &spec}}, opts...)
}

// AttachAddress attaches a floating address, or moves it.
func (t *TenantClient) AttachAddress(ctx context.Context, address string, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{AttachAddress: &AttachAddress{Address: address, VM: vm}}}, opts...)
}

// DetachAddress takes a floating address from its VM, if it has one. The tenant keeps it.
func (t *TenantClient) DetachAddress(ctx context.Context, address string, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{DetachAddress: address}}, opts...)
}

// ReleaseAddress gives a detached floating address back to its pool.
func (t *TenantClient) ReleaseAddress(ctx context.Context, address string, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{ReleaseAddress: address}}, opts...)
}

// AddressOwner is who has an address now.
type AddressOwner struct {
	Address    string   `json:"address"`
	Floating   bool     `json:"floating,omitempty"`
	Tenant     TenantID `json:"tenant"`
	TenantName string   `json:"tenant_name"`
	VM         VMID     `json:"vm,omitempty" doc:"Absent for a floating address that is detached."`
	VMName     string   `json:"vm_name,omitempty"`
	Doubt      string   `json:"doubt,omitempty" doc:"Why another VM may have sent from the address at that time."`
}

// AddressOwner finds the tenant and the VM that have an address. Operators only.
func (c *Client) AddressOwner(ctx context.Context, address string) (*AddressOwner, error) {
	return get[AddressOwner](ctx, c, "/v1/addresses"+segment(address))
}
