package client

import (
	"context"
	"iter"
	"net/http"
	"time"
)

// Tenant owns VMs and groups. No packet passes between two tenants.
type Tenant struct {
	ID      TenantID  `json:"id"`
	Name    string    `json:"name"`
	Quota   Quota     `json:"quota"`
	Usage   Usage     `json:"usage"`
	Created time.Time `json:"created"`
	Mark    Mark      `json:"mark" doc:"Opaque. It tells the tenant from one that has the same id in another cluster."`

	Labels      map[string]string `json:"labels,omitempty" doc:"The operator sets them, and usage reports them."`
	Ranges      []string          `json:"ranges,omitempty" doc:"Its own networks. If it has any, its new VMs get their addresses from them."`
	QuotaETag   string            `json:"quota_etag" doc:"Send this in If-Match, to alter the quota only if it is still the same."`
	Quarantines []Quarantine      `json:"quarantines,omitempty" doc:"Those of the whole tenant."`
	Suspension  *Suspension       `json:"suspension,omitempty" doc:"It is listed among the quarantines too."`
}

// Quota caps what a tenant may hold. In a request, a nil field keeps its present value or the default.
type Quota struct {
	VMs             *int `json:"vms,omitempty"`
	CPUs            *int `json:"cpus,omitempty"`
	MemoryMiB       *int `json:"memory_mib,omitempty"`
	DiskMiB         *int `json:"disk_mib,omitempty" doc:"The sizes of all its VMs' disks."`
	Snapshots       *int `json:"snapshots,omitempty"`
	SnapshotMiB     *int `json:"snapshot_mib,omitempty" doc:"The stored data of all its snapshots, each counted whole. One that is being taken counts for its disk's size."`
	Groups          *int `json:"groups,omitempty"`
	Rules           *int `json:"rules,omitempty" doc:"In all its groups together."`
	RulesPerGroup   *int `json:"rules_per_group,omitempty" doc:"Each way."`
	GroupsPerVM     *int `json:"groups_per_vm,omitempty"`
	MembersPerGroup *int `json:"members_per_group,omitempty"`
	Blocks          *int `json:"blocks,omitempty" doc:"The operator's do not count."`
	AddressLists    *int `json:"address_lists,omitempty"`
	ListEntries     *int `json:"list_entries,omitempty" doc:"In all its address lists together."`
	DNSNames        *int `json:"dns_names,omitempty" doc:"The different names and wildcards in all its rules."`
	Ranges          *int `json:"ranges,omitempty"`
	Floating        *int `json:"floating_addresses,omitempty"`
	TextMiB         *int `json:"text_mib,omitempty" doc:"The labels, SSH keys and user data of all its VMs."`
}

// Usage is what a tenant holds.
type Usage struct {
	VMs       int `json:"vms"`
	CPUs      int `json:"cpus"`
	MemoryMiB int `json:"memory_mib"`
	DiskMiB   int `json:"disk_mib"`
	Groups    int `json:"groups"`
	Rules     int `json:"rules"`
	Blocks    int `json:"blocks"`
	Floating  int `json:"floating_addresses"`
	TextMiB   int `json:"text_mib"`

	Snapshots   int `json:"snapshots"`
	SnapshotMiB int `json:"snapshot_mib"`

	AddressLists int `json:"address_lists"`
	ListEntries  int `json:"list_entries"`
	DNSNames     int `json:"dns_names"`
	Ranges       int `json:"ranges"`
}

// TenantSpec describes a new tenant.
type TenantSpec struct {
	Name   string            `json:"name"`
	Quota  Quota             `json:"quota,omitzero"`
	Labels map[string]string `json:"labels,omitempty"`
	Ranges []string          `json:"ranges,omitempty" doc:"Private networks for its own VMs. With none, they get their addresses from the pools."`
}

// TenantPatch alters a tenant's labels, and keeps those that it does not name.
type TenantPatch struct {
	SetLabels    map[string]string `json:"set_labels,omitempty"`
	RemoveLabels []string          `json:"remove_labels,omitempty" doc:"Keys, in any letter case."`
}

// CreateTenant makes a tenant that is closed to ingress and open to egress.
func (c *Client) CreateTenant(ctx context.Context, spec TenantSpec) (*Tenant, error) {
	return post[Tenant](ctx, c, "/v1/tenants", spec)
}

// DefaultQuota reads the quota that new tenants get. Operators only.
func (c *Client) DefaultQuota(ctx context.Context) (*Quota, error) {
	return get[Quota](ctx, c, "/v1/default-quota")
}

// SetDefaultQuota alters the limits of it that q sets. Existing tenants keep theirs. Operators only.
func (c *Client) SetDefaultQuota(ctx context.Context, q Quota) (*Quota, error) {
	return fetch[Quota](ctx, c, call{method: http.MethodPatch, path: "/v1/default-quota", in: q})
}

// Tenants lists all tenants.
func (c *Client) Tenants(ctx context.Context) iter.Seq2[Tenant, error] {
	return list[Tenant](ctx, c, "/v1/tenants", nil)
}

// TenantClient makes calls about one tenant.
type TenantClient struct {
	c    *Client
	path string
}

// Tenant returns the calls about one tenant. With a tenant's token, pass Self.
func (c *Client) Tenant(tenant TenantID) *TenantClient {
	return &TenantClient{c: c, path: "/v1/tenants" + segment(tenant)}
}

// Get reads the tenant.
func (t *TenantClient) Get(ctx context.Context) (*Tenant, error) {
	return get[Tenant](ctx, t.c, t.path)
}

// Update applies the patch. Operators only.
func (t *TenantClient) Update(ctx context.Context, patch TenantPatch) (*Tenant, error) {
	return fetch[Tenant](ctx, t.c, call{method: http.MethodPatch, path: t.path, in: patch})
}

// SetQuota alters the limits that q sets. IfMatch takes the tenant's QuotaETag. Operators only.
func (t *TenantClient) SetQuota(ctx context.Context, q Quota, opts ...WriteOption) (*Tenant, error) {
	r := call{method: http.MethodPatch, path: t.path + "/quota", in: q}
	optionsOf(opts).applyTo(&r)
	return fetch[Tenant](ctx, t.c, r)
}

// Delete deletes the tenant with its groups and tokens, or fails with CodeInUse if it has a VM or a snapshot. Operators only.
// After a retry, or under the caller's idempotency key, the Change names no tenant.
func (t *TenantClient) Delete(ctx context.Context, opts ...WriteOption) (*Change, error) {
	return t.c.deleteTenant(ctx, t.path, opts)
}

// DeleteWithVMs is Delete, but deletes the tenant's VMs, their disks and its snapshots too.
func (t *TenantClient) DeleteWithVMs(ctx context.Context, opts ...WriteOption) (*Change, error) {
	return t.c.deleteTenant(ctx, t.path+"?with_vms=true", opts)
}

// DeleteIfEmpty is Delete.
//
// Deprecated: Delete no longer deletes VMs.
func (t *TenantClient) DeleteIfEmpty(ctx context.Context, opts ...WriteOption) (*Change, error) {
	return t.Delete(ctx, opts...)
}

// deleteTenant does not take a replay's word that the deletion is enforced. The name may be a new tenant's
// by then, and a controller of release 0.3.0 answers for that one. So it waits for the version in every tenant.
func (c *Client) deleteTenant(ctx context.Context, path string, opts []WriteOption) (*Change, error) {
	t := new(thread)
	change, err := c.write(ctx, call{method: http.MethodDelete, path: path, thread: t}, opts)
	if change == nil || !t.repeated || err != nil && CodeOf(err) != CodeAlreadyApplied {
		return change, err
	}
	deletion := &Change{Epoch: change.Epoch, Version: change.Version, Stage: Committed}
	if o := optionsOf(opts); !o.noWait {
		return c.wait(ctx, deletion, o, t, nil)
	}
	return deletion, nil
}

// Change makes the edits as one atomic change, and waits until it is enforced
// and the VMs that it starts are running. If the change was committed but the
// wait failed, both results are set.
func (t *TenantClient) Change(ctx context.Context, edits []Edit, opts ...WriteOption) (*Change, error) {
	return t.c.write(ctx, call{method: http.MethodPost, path: t.path + "/changes", in: ChangeRequest{Edits: spelledOut(edits)}}, opts)
}
