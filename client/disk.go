package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// DiskID identifies one copy of a VM's data. A reset, an import or a move gives the VM another.
type DiskID string

// DiskState is where a disk is in its life.
type DiskState string

// The states of a disk.
const (
	DiskNew      DiskState = "new"      // its host has yet to make it
	DiskReady    DiskState = "ready"    // it holds its VM's data
	DiskStaged   DiskState = "staged"   // it is being filled, to take the place of its VM's disk
	DiskKept     DiskState = "kept"     // no VM has it, and it stays until it is deleted
	DiskDeleting DiskState = "deleting" // its host has yet to say that it is gone
)

// Disk is one copy of a VM's data, on one host.
type Disk struct {
	ID          DiskID    `json:"id"`
	State       DiskState `json:"state" enum:"new,ready,staged,kept,deleting"`
	Problem     string    `json:"problem,omitempty" doc:"Why it cannot boot, as its host last found."`
	Tenant      TenantID  `json:"tenant,omitempty" doc:"That it is for, or was last for."`
	TenantName  string    `json:"tenant_name,omitempty"`
	VM          VMID      `json:"vm,omitempty" doc:"That it is for, or was last for."`
	VMName      string    `json:"vm_name,omitempty"`
	Stray       bool      `json:"stray,omitempty" doc:"Its host found it, and the cluster had no record of it. Its tenant and VM are then only what its folder says."`
	Replaced    bool      `json:"replaced,omitempty" doc:"It is kept for its tenant, since an import that could not be proved whole has taken its place."`
	KeptBecause string    `json:"kept_because,omitempty" doc:"Why it is still there, though no VM has it."`
	SizeMiB     int       `json:"size_mib" doc:"What its guest sees. It is 0 until that is known."`
	Generation  uint64    `json:"generation" doc:"It rises with each boot and each stop. A copy with a lower one does not boot."`
	Host        HostID    `json:"host,omitempty" doc:"Shown to operators only."`
	HostName    string    `json:"host_name,omitempty" doc:"Shown to operators only."`
	Created     time.Time `json:"created"`
}

// Disks lists the disks of the tenant's VMs, and its kept disks.
func (t *TenantClient) Disks(ctx context.Context) iter.Seq2[Disk, error] {
	return list[Disk](ctx, t.c, t.path+"/disks", nil)
}

// ResetDisk deletes the disk of a VM that is stopped or has failed, and gives it a blank one over its image.
func (t *TenantClient) ResetDisk(ctx context.Context, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{ResetDisk: vm}}, opts...)
}

// DeleteDisk has a disk deleted that is Replaced.
func (t *TenantClient) DeleteDisk(ctx context.Context, disk DiskID) error {
	return t.c.do(ctx, call{method: http.MethodDelete, path: t.path + "/disks" + segment(disk)})
}

// DiskFilter narrows a list of disks. The zero value keeps them all.
type DiskFilter struct {
	Host  HostID
	State DiskState
}

// Disks lists the disks of all tenants, and those that no VM has. Operators only.
func (c *Client) Disks(ctx context.Context, f DiskFilter) iter.Seq2[Disk, error] {
	return list[Disk](ctx, c, "/v1/disks", url.Values{"host": {string(f.Host)}, "state": {string(f.State)}})
}

// DeleteDisk has a kept disk deleted. It is listed as deleting until its host has done that. Operators only.
func (c *Client) DeleteDisk(ctx context.Context, disk DiskID) error {
	return c.do(ctx, call{method: http.MethodDelete, path: "/v1/disks" + segment(disk)})
}

// CutPowerOnDisk has a guest ended that still runs on a kept disk, so that the disk can be read. It does not wait for the host. Operators only.
func (c *Client) CutPowerOnDisk(ctx context.Context, disk DiskID) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/disks" + segment(disk) + "/cut-power"})
}

// AcceptDisk lets a VM go on with what its host has of its disk, though that is an old copy or a later disk may have existed.
// The later writes are lost to the VM. It does not wait for the host. Operators only.
func (c *Client) AcceptDisk(ctx context.Context, disk DiskID) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/disks" + segment(disk) + "/accept"})
}

// HostPatch alters the fields that are set. What is in use beyond a new offer stays, and cannot grow.
type HostPatch struct {
	Zone        string `json:"zone,omitempty"`
	CPUs        int    `json:"cpus,omitempty"`
	MemoryMiB   int    `json:"memory_mib,omitempty"`
	DiskMiB     *int   `json:"disk_mib,omitempty" doc:"0 offers nine tenths of what its store holds."`
	Overcommit  bool   `json:"overcommit,omitempty" doc:"With disk_mib: it may be more than the store holds. If the store fills, guests that write are paused."`
	AcceptStore bool   `json:"accept_store,omitempty" doc:"Take what is in the host's qemu/ now as its store, even if that is empty or an old copy. Each old disk in there must then be accepted by itself."`
}

// UpdateHost changes what a host offers, or its zone.
func (c *Client) UpdateHost(ctx context.Context, host HostID, patch HostPatch) (*Host, error) {
	return fetch[Host](ctx, c, call{method: http.MethodPatch, path: hostPath(host), in: patch})
}
