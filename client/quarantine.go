package client

import (
	"context"
	"time"
)

// Quarantine cuts a VM off from everything, whatever the rules say. Its groups and rules are kept.
type Quarantine struct {
	By          Role      `json:"by" enum:"tenant,operator" doc:"A tenant cannot lift the operator's."`
	WholeTenant bool      `json:"whole_tenant,omitempty" doc:"It covers all the tenant's VMs, new ones too."`
	ByRestore   bool      `json:"by_restore,omitempty" doc:"A restore has closed the tenant. No lift ends that: the operator resumes the tenant."`
	Suspends    bool      `json:"suspends,omitempty" doc:"This is the tenant's suspension. No lift ends that either."`
	Since       time.Time `json:"since"`
	Mark        Mark      `json:"mark" doc:"Opaque. It tells this one from a later one, in if_quarantine."`
	Reason      string    `json:"reason,omitempty"`
	Pending     bool      `json:"pending,omitempty" doc:"It is not yet enforced on every host, so packets may still pass."`
}

// SeenQuarantine tells a quarantine from a later one, and from itself with a new reason.
type SeenQuarantine struct {
	Mark   Mark      `json:"mark,omitempty"`
	Since  time.Time `json:"since,omitzero" doc:"In place of mark. It ceases to match if the cluster's date is corrected."`
	Reason string    `json:"reason,omitempty"`
}

// QuarantineTarget is a VM or the whole tenant. Exactly one field is set.
type QuarantineTarget struct {
	VM          VMID `json:"vm,omitempty" doc:"An id, a name, or an address of the VM."`
	WholeTenant bool `json:"whole_tenant,omitempty"`
}

// AddQuarantine cuts its target off, in the name of the token's role. It is a revocation.
type AddQuarantine struct {
	QuarantineTarget
	Reason string `json:"reason,omitempty" doc:"The tenant sees it."`
}

// LiftQuarantine ends the quarantine that the token's role placed.
type LiftQuarantine struct {
	QuarantineTarget
	All bool `json:"all,omitempty" doc:"With an operator's token, end the tenant's own too."`
}

// Quarantine cuts a VM or the tenant off, and waits until that is enforced.
func (t *TenantClient) Quarantine(ctx context.Context, q AddQuarantine, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{Quarantine: &q}}, opts...)
}

// LiftQuarantine ends a quarantine. A VM is cut off for as long as any other remains: see VM.Quarantines.
func (t *TenantClient) LiftQuarantine(ctx context.Context, l LiftQuarantine, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{LiftQuarantine: &l}}, opts...)
}

// String reads as "the operator's quarantine of the whole tenant (unpaid)".
func (q Quarantine) String() string {
	text := "the " + string(q.By) + "'s quarantine"
	if q.WholeTenant {
		text += " of the whole tenant"
	}
	if q.Suspends {
		text = "the operator's suspension of the tenant"
	}
	if q.Reason != "" {
		text += " (" + q.Reason + ")"
	}
	if q.Pending {
		text += ", which is not yet enforced on every host"
	}
	return text
}
