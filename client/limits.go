package client

import (
	"context"
	"net/http"
)

// Limits bound what a VM takes of its host's network and disk.
type Limits struct {
	BandwidthMbit    int `json:"bandwidth_mbit" doc:"Mbit/s, for what it sends and again for what it receives."`
	PacketsPerSecond int `json:"packets_per_second" doc:"Each way. It follows from the bandwidth, since a packet counts as at least 512 bytes."`
	DiskIOPS         int `json:"disk_iops" doc:"Reads and writes in a second."`
	DiskMiBPerSecond int `json:"disk_mib_per_second" doc:"Read and written together."`
}

// LimitsPatch alters the limits that are set. Each is at most 1,000,000, and zero goes back to the default.
type LimitsPatch struct {
	BandwidthMbit    *int `json:"bandwidth_mbit,omitempty" doc:"0 goes back to the default."`
	DiskIOPS         *int `json:"disk_iops,omitempty" doc:"0 goes back to the default."`
	DiskMiBPerSecond *int `json:"disk_mib_per_second,omitempty" doc:"0 goes back to the default."`
}

// LimitVM is the edit that gives a VM limits of its own.
type LimitVM struct {
	VM VMID `json:"vm"`
	LimitsPatch
	Mark    *string `json:"mark,omitempty" doc:"Up to 100 bytes of text that the VM then shows as limits_mark, by which a program knows its own limits. Default: the mark stays."`
	IfMatch string  `json:"if_match,omitempty" doc:"The VM's etag. The change is refused if the VM has changed since."`
}

// LimitVM changes a VM's limits with no restart. Its host follows within about a second of the answer. Operators only.
func (t *TenantClient) LimitVM(ctx context.Context, vm VMID, patch LimitsPatch, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{LimitVM: &LimitVM{VM: vm, LimitsPatch: patch}}}, opts...)
}

// DefaultLimits reads those of every VM that has none of its own. Operators only.
func (c *Client) DefaultLimits(ctx context.Context) (*Limits, error) {
	return get[Limits](ctx, c, "/v1/default-limits")
}

// SetDefaultLimits changes them, also for the VMs that run. Operators only.
func (c *Client) SetDefaultLimits(ctx context.Context, patch LimitsPatch) (*Limits, error) {
	return fetch[Limits](ctx, c, call{method: http.MethodPatch, path: "/v1/default-limits", in: patch})
}
