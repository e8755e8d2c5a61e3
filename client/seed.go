package client

import (
	"context"
	"net/http"
)

// Seed is what a tenant gives a new VM's cloud-init. The API never shows it again.
type Seed struct {
	SSHKeys  []string `json:"ssh_keys,omitempty"`
	UserData string   `json:"user_data,omitempty"`
}

// SeedDigests stand for a Seed, and tell nothing else of it. They differ between tenants, and may change with a restore.
type SeedDigests struct {
	SSHKeys  string `json:"ssh_keys,omitempty" doc:"The same for keys that let the same people in. Absent for none."`
	UserData string `json:"user_data,omitempty" doc:"The same for user data that gives the guest the same bytes. Absent for none."`
}

// Digest returns the digests that a VM with this seed would have.
func (t *TenantClient) Digest(ctx context.Context, seed Seed) (*SeedDigests, error) {
	return fetch[SeedDigests](ctx, t.c, call{method: http.MethodPost, path: t.path + "/seed-digests", in: seed, onlyReads: true})
}

// SeedDigests returns the digests of the seed that a VM was given.
func (t *TenantClient) SeedDigests(ctx context.Context, vm VMID) (*SeedDigests, error) {
	return get[SeedDigests](ctx, t.c, t.path+"/vms"+segment(vm)+"/seed-digests")
}
