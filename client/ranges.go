package client

import "context"

// AddRange gives the tenant a private network for its own VMs. It returns once no packet passes to or from the outside at those addresses.
func (t *TenantClient) AddRange(ctx context.Context, cidr string, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{AddRange: cidr}}, opts...)
}

// RemoveRange removes one that has no VM.
func (t *TenantClient) RemoveRange(ctx context.Context, cidr string, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{RemoveRange: cidr}}, opts...)
}
