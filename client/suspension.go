package client

import (
	"context"
	"time"
)

// Suspension cuts a tenant off, keeps its VMs stopped and refuses its tokens' writes. All that the tenant has is kept.
type Suspension struct {
	Since   time.Time `json:"since"`
	Mark    Mark      `json:"mark" doc:"Opaque. It tells this one from a later one, in if_quarantine."`
	Reason  string    `json:"reason,omitempty"`
	Pending bool      `json:"pending,omitempty" doc:"It is not yet enforced on every host, so packets may still pass."`
}

// SuspendTenant is a revocation. Repeating it stops any VM that still runs, and may give a new reason.
type SuspendTenant struct {
	Reason string `json:"reason,omitempty" doc:"The tenant sees it."`
}

// Suspend waits until no packet of the tenant's passes, and its VMs have shut down. It takes an operator's token.
// If a guest ignores its power button the error is CodeVMFailed, and the tenant is suspended all the same.
func (t *TenantClient) Suspend(ctx context.Context, s SuspendTenant, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{SuspendTenant: &s}}, opts...)
}

// ForceSuspend is Suspend, but cuts the VMs' power.
func (t *TenantClient) ForceSuspend(ctx context.Context, s SuspendTenant, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{SuspendTenant: &s, Force: true}}, opts...)
}

// Resume ends the tenant's suspension, and waits until the VMs that it stopped run again. It takes an operator's token.
func (t *TenantClient) Resume(ctx context.Context, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{ResumeTenant: true}}, opts...)
}
