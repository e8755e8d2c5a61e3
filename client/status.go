package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Status says whether the cluster is healthy, and what is holding what up.
// A controller answers even without a quorum. It then speaks only of the controllers: see Withheld.
type Status struct {
	Healthy      bool           `json:"healthy"`
	Problems     []string       `json:"problems" doc:"Empty when healthy."`
	Warnings     []string       `json:"warnings,omitempty" doc:"Troubles of single tenants, which leave the cluster healthy."`
	Quorum       bool           `json:"quorum"`
	Withheld     bool           `json:"withheld,omitempty" doc:"Without a quorum the token cannot be checked, so all about tenants, VMs and hosts is empty or absent."`
	Epoch        Epoch          `json:"epoch"`
	Version      Version        `json:"version"`
	Controllers  []Controller   `json:"controllers"`
	Hosts        map[Lease]int  `json:"hosts" doc:"How many hosts are in each lease state."`
	HostReleases map[string]int `json:"host_releases" doc:"How many hosts run each release, or an unknown one."`
	Witnesses    []string       `json:"witnesses" doc:"Names of hosts."`
	Zones        []ZoneStatus   `json:"zones,omitempty" doc:"Absent if no machine has a zone."`
	KeptDisks    map[string]int `json:"kept_disks,omitempty" doc:"How many disks each host has set aside, since the cluster has no VM for them there."`
	FailedVMs    int            `json:"failed_vms,omitempty" doc:"How many VMs have crashed or failed."`
	OldTokens    int            `json:"old_tokens,omitempty" doc:"How many working tokens have no recorded maker, and await the operator's review."`
	Tenants      int            `json:"tenants" required:"false"`
	VMs          int            `json:"vms" required:"false"`
	Addresses    AddressCounts  `json:"addresses" required:"false"`
	Pending      int            `json:"pending" required:"false" doc:"Changes that are committed and not yet enforced."`
	Rollouts     []Rollout      `json:"rollouts" doc:"The oldest rollouts in flight."`
}

// MarshalJSON leaves out the counts that are withheld, since zero would be a wrong answer.
func (s Status) MarshalJSON() ([]byte, error) {
	type plain Status
	if !s.Withheld {
		return json.Marshal(plain(s))
	}
	return json.Marshal(struct {
		plain
		Tenants   *int `json:"tenants,omitempty"`
		VMs       *int `json:"vms,omitempty"`
		Addresses *int `json:"addresses,omitempty"`
		Pending   *int `json:"pending,omitempty"`
	}{plain: plain(s)})
}

// AddressCounts covers all pools.
type AddressCounts struct {
	Total   int `json:"total"`
	Free    int `json:"free"`
	Waiting int `json:"waiting" doc:"Addresses of deleted VMs that some host may still allow."`
}

// Rollout is a tenant's oldest change that is not yet enforced.
type Rollout struct {
	Tenant   TenantID `json:"tenant,omitempty" doc:"Absent for a change to the fleet."`
	Name     string   `json:"name" doc:"The tenant's name or, once it is deleted, its id."`
	Version  Version  `json:"version"`
	AgeMS    int64    `json:"age_ms"`
	Pending  int      `json:"pending" doc:"How many of the tenant's changes are not yet enforced."`
	Progress Progress `json:"progress"`
}

// statusTime covers a controller's wait for a quorum, after which it answers without one.
const statusTime = 2 * time.Second

// Status reads the cluster's health. Operators only.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return fetch[Status](ctx, c, call{method: http.MethodGet, path: "/v1/status", slow: statusTime})
}

// Latency is the recent time to enforced of the writes that one controller served.
type Latency struct {
	Since  time.Time      `json:"since" doc:"The points cover the time from then: ten minutes ago, or the controller's start."`
	Points []LatencyPoint `json:"points" doc:"Oldest first. A second with no write has no point."`
}

// LatencyPoint covers the changes that were enforced in one second.
type LatencyPoint struct {
	At    time.Time `json:"at"`
	Count int       `json:"count"`
	P50MS float64   `json:"p50_ms"`
	P99MS float64   `json:"p99_ms"`
	MaxMS float64   `json:"max_ms"`
}

// Latency reads the recent time to enforced. Operators only.
func (c *Client) Latency(ctx context.Context) (*Latency, error) {
	return get[Latency](ctx, c, "/v1/latency")
}

// Digest is a hash of one controller's whole replicated state. Two controllers
// at the same epoch and version have the same hash, or one of them is wrong.
type Digest struct {
	Epoch   Epoch   `json:"epoch"`
	Version Version `json:"version"`
	SHA256  string  `json:"sha256"`
}

// snapshotTime is how long a controller may take to begin encoding its state.
const snapshotTime = 30 * time.Second

// Digest hashes the state of whichever controller answers, once it has applied
// atLeast. To compare controllers, give each its own Client. Operators only.
func (c *Client) Digest(ctx context.Context, atLeast Version) (*Digest, error) {
	path := withQuery("/v1/digest", url.Values{"at_least": {strconv.FormatUint(uint64(atLeast), 10)}})
	return fetch[Digest](ctx, c, call{method: http.MethodGet, path: path, slow: snapshotTime})
}

// Backup writes a consistent copy of the cluster's state to w. Operators only.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	return c.do(ctx, call{method: http.MethodGet, path: "/v1/backup", out: w, slow: snapshotTime})
}

// Ready returns nil once some controller has a quorum and is up to date. It needs no token.
func (c *Client) Ready(ctx context.Context) error {
	return c.do(ctx, call{method: http.MethodGet, path: "/readyz"})
}
