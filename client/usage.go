package client

import (
	"context"
	"iter"
	"net/url"
	"strconv"
	"time"
)

// UsagePage is a part of a report of usage.
type UsagePage struct {
	From   time.Time  `json:"from"`
	To     time.Time  `json:"to" doc:"The end that was asked for or, if that is earlier, the end of what is recorded so far. That second is not included."`
	Gaps   []UsageGap `json:"gaps" doc:"The times for which nothing is counted. Only the first page has them."`
	Untold []UsageGap `json:"untold,omitempty" doc:"The times that are counted, but for which some rows may be missing or short. Only the first page has them."`
	Items  []VMUsage  `json:"items"`
	Next   string     `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last. A page that has one may still be short, or empty."`
}

// UsageGap is a time that a report lacks.
type UsageGap struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	Reason string    `json:"reason"`
}

// VMUsage is what one VM has used, or one floating address while it was attached to none.
type VMUsage struct {
	Tenant       TenantID          `json:"tenant"`
	TenantName   string            `json:"tenant_name,omitempty"`
	TenantLabels map[string]string `json:"tenant_labels,omitempty" doc:"Those that it has now or, if it is deleted, had then."`
	VM           VMID              `json:"vm,omitempty" doc:"Absent for a floating address."`
	Name         string            `json:"name,omitempty" doc:"The VM's last name in the period, or the floating address."`

	CPUHours             float64 `json:"cpu_hours" doc:"Its CPUs, times the hours for which it ran."`
	MemoryGiBHours       float64 `json:"memory_gib_hours" doc:"While it ran."`
	DiskGiBHours         float64 `json:"disk_gib_hours" doc:"By its disk's size, whether or not it ran."`
	SnapshotGiBHours     float64 `json:"snapshot_gib_hours" doc:"By the stored size of each of its snapshots that is ready, also once the VM is deleted."`
	AddressHours         float64 `json:"address_hours" doc:"Of its private address, and so the hours for which it existed."`
	FloatingAddressHours float64 `json:"floating_address_hours"`
	UnknownHours         float64 `json:"unknown_hours,omitempty" doc:"The time for which its host has not said whether it ran. That has no CPU or memory hours until the host does."`

	SentBytes            uint64 `json:"sent_bytes" doc:"Of IP packets, with their headers."`
	ReceivedBytes        uint64 `json:"received_bytes" doc:"Denied packets do not count."`
	SentOutsideBytes     uint64 `json:"sent_outside_bytes" doc:"The part of sent_bytes that was not for a private address of the tenant's."`
	ReceivedOutsideBytes uint64 `json:"received_outside_bytes" doc:"The same part of received_bytes."`
	BytesIncomplete      bool   `json:"bytes_incomplete,omitempty" doc:"Its host lost a count, or was not heard, so some of this period's bytes may be counted later or never."`
}

// Usage reports on the tenant's VMs, deleted ones included. A zero from is the start of this month in UTC, and a zero to is now.
func (t *TenantClient) Usage(ctx context.Context, from, to time.Time) iter.Seq2[*UsagePage, error] {
	return t.c.usagePages(ctx, t.path+"/usage", "", from, to)
}

// Usage is TenantClient.Usage for all tenants or, unless tenant is empty, for one, which may have been deleted. Operators only.
func (c *Client) Usage(ctx context.Context, tenant TenantID, from, to time.Time) iter.Seq2[*UsagePage, error] {
	return c.usagePages(ctx, "/v1/usage", tenant, from, to)
}

func (c *Client) usagePages(ctx context.Context, path string, tenant TenantID, from, to time.Time) iter.Seq2[*UsagePage, error] {
	return func(yield func(*UsagePage, error) bool) {
		query := url.Values{"limit": {strconv.Itoa(MaxPage)}, "tenant": {string(tenant)}}
		for name, t := range map[string]time.Time{"from": from, "to": to} {
			if !t.IsZero() {
				query.Set(name, t.UTC().Format(time.RFC3339))
			}
		}
		for {
			page, err := get[UsagePage](ctx, c, withQuery(path, query))
			if !yield(page, err) || err != nil || page.Next == "" {
				return
			}
			query.Set("cursor", page.Next)
		}
	}
}
