package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"net/http"
	"time"
)

// Lease is the state of a host's right to pass traffic.
type Lease string

// The states of a lease.
const (
	LeaseNone   Lease = "none"   // it has not joined, or has lost its lease
	LeaseOff    Lease = "off"    // the operator has declared it off
	LeaseHeld   Lease = "held"   // it is heard from and renews
	LeaseQuiet  Lease = "quiet"  // it has not been heard from lately
	LeaseFenced Lease = "fenced" // it can no longer renew, and is being waited out
	// LeaseUnknown means that the controller has no fresh evidence either way, as when it has just started or has no quorum.
	LeaseUnknown Lease = "unknown"
)

// Host is a server that runs VMs.
type Host struct {
	ID            HostID   `json:"id"`
	Name          string   `json:"name"`
	Zone          string   `json:"zone,omitempty"`
	Rack          string   `json:"rack,omitempty"`
	CPUs          int      `json:"cpus"`
	MemoryMiB     int      `json:"memory_mib"`
	UsedCPUs      int      `json:"used_cpus"`
	UsedMemoryMiB int      `json:"used_memory_mib" doc:"With what its guests' QEMUs take."`
	Kind          string   `json:"kind,omitempty" enum:"process,netns,qemu" doc:"What it runs VMs as. Absent until its agent has said."`
	DiskMiB       int      `json:"disk_mib" doc:"The room that it offers to disks."`
	UsedDiskMiB   int      `json:"used_disk_mib" doc:"The room that its disks have reserved, with their images."`
	StoreMiB      int      `json:"store_mib,omitempty" doc:"What its store holds, used or free."`
	Overcommit    bool     `json:"overcommit,omitempty" doc:"It may offer more than its store holds."`
	StoreProblem  string   `json:"store_problem,omitempty" doc:"Why it can start no new guest."`
	VMs           int      `json:"vms"`
	Cordoned      bool     `json:"cordoned,omitempty" doc:"It gets no new VM."`
	Maintenance   bool     `json:"maintenance,omitempty" doc:"No tenant can start a VM there until it is uncordoned."`
	Revoked       bool     `json:"revoked,omitempty" doc:"Its certificate is no longer accepted."`
	Suspended     bool     `json:"suspended,omitempty" doc:"It is not served since a restore, until the operator resumes it."`
	Lease         Lease    `json:"lease" enum:"none,off,held,quiet,fenced,unknown"`
	Acked         Version  `json:"acked" doc:"The newest version that it has acknowledged, or 0 if that is unknown."`
	LagMS         *int64   `json:"lag_ms,omitempty" doc:"The age of the oldest change that it has yet to acknowledge. Absent if unknown."`
	HeardAgoMS    *int64   `json:"heard_ago_ms,omitempty" doc:"Absent if unknown."`
	Release       string   `json:"release,omitempty" doc:"Of its agent, when that last joined. Absent if unknown."`
	NATAddress    string   `json:"nat_address,omitempty" doc:"The address that its VMs with no floating address call the outside from. Absent if it has no way there, or has yet to join."`
	Faults        []string `json:"faults,omitempty" doc:"What its agent says that the operator must mend."`
	Witness       bool     `json:"witness,omitempty"`
	Awaited       bool     `json:"awaited,omitempty" doc:"It has not joined since a restore or an upgrade, so nothing can be confirmed."`
	Cloned        bool     `json:"cloned,omitempty" doc:"Two machines have claimed to be this host."`

	Slow               *Slowness  `json:"slow,omitempty" doc:"It has been late with changes for over a minute, and gets no new VM."`
	CertificateExpires *time.Time `json:"certificate_expires,omitempty" doc:"As its agent last said. It renews the certificate eleven months before."`
}

// Slowness is what a slow host costs its tenants.
type Slowness struct {
	Since   time.Time `json:"since" doc:"When it was found slow."`
	DelayMS int64     `json:"delay_ms" doc:"About how long a change waits for it."`
	Tenants int       `json:"tenants" doc:"How many have a VM on it."`
}

// Hosts lists all hosts.
func (c *Client) Hosts(ctx context.Context) iter.Seq2[Host, error] {
	return list[Host](ctx, c, "/v1/hosts", nil)
}

func hostPath(host HostID) string { return "/v1/hosts" + segment(host) }

// Host reads one host.
func (c *Client) Host(ctx context.Context, host HostID) (*Host, error) {
	return get[Host](ctx, c, hostPath(host))
}

// HostVMs lists the VMs on a host.
func (c *Client) HostVMs(ctx context.Context, host HostID) iter.Seq2[VM, error] {
	return list[VM](ctx, c, hostPath(host)+"/vms", nil)
}

// CordonHost keeps new VMs off a host.
func (c *Client) CordonHost(ctx context.Context, host HostID) (*Host, error) {
	return post[Host](ctx, c, hostPath(host)+"/cordon", nil)
}

// UncordonHost lets a host take new VMs again.
func (c *Client) UncordonHost(ctx context.Context, host HostID) (*Host, error) {
	return post[Host](ctx, c, hostPath(host)+"/uncordon", nil)
}

// RevokeHost stops the controllers from accepting a host's certificate, and returns once the host passes no traffic.
// That takes about 5 s. After MaxHold the error has CodeWaitTimeout, and the revocation stands.
func (c *Client) RevokeHost(ctx context.Context, host HostID, opts ...WriteOption) (*Host, error) {
	o, path, r := optionsOf(opts), hostPath(host)+"/revoke", call{method: http.MethodPost}
	o.applyTo(&r)
	if o.noWait {
		r.path = path + "?wait=committed"
		return fetch[Host](ctx, c, r)
	}
	r.key = cmp.Or(r.key, rand.Text()) // A repeat only waits, even if the host has been enrolled again.
	r.path = path + "?timeout=" + firstHold.String()
	var waiting error
	for began := time.Now(); time.Since(began) < MaxHold; {
		revoked, err := fetch[Host](ctx, c, r)
		switch {
		case CodeOf(err) == CodeWaitTimeout:
			waiting = err
		case err != nil && waiting != nil && ctx.Err() != nil:
			return nil, waiting
		default:
			return revoked, err
		}
	}
	return nil, waiting
}

// DeclareHostOff vouches that a host is powered off, so that nothing waits for
// it. If it is not, it may pass traffic that has been revoked.
func (c *Client) DeclareHostOff(ctx context.Context, host HostID) (*Host, error) {
	return post[Host](ctx, c, hostPath(host)+"/declare-off", nil)
}

// RemoveHost forgets a host that has no VMs.
func (c *Client) RemoveHost(ctx context.Context, host HostID) error {
	return c.do(ctx, call{method: http.MethodDelete, path: hostPath(host)})
}

// DrainRequest says how to drain a host.
type DrainRequest struct {
	DiscardDisks  bool `json:"discard_disks,omitempty" doc:"Leave the VMs' disks behind. Each then stays off until its disk is restored, imported or reset."`
	FromSnapshots bool `json:"from_snapshots,omitempty" doc:"For a dead host: recover each VM from its newest sound snapshot. One that has none stays, and the drain then fails."`
	Cold          bool `json:"cold,omitempty" doc:"Shut each guest down for its move, instead of moving it live."`
	Force         bool `json:"force,omitempty" doc:"Move each guest cold, and cut its power instead of asking it to shut down."`
	Maintenance   bool `json:"maintenance,omitempty" doc:"Also keep tenants from starting a VM there, until the host is uncordoned."`
}

// DrainHost cordons a host and moves its VMs elsewhere, each as MoveVM would. To repeat it resumes it.
func (c *Client) DrainHost(ctx context.Context, host HostID, r DrainRequest, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: hostPath(host) + "/drain", in: r}, opts)
}

// Pool is a range of addresses that all tenants draw from.
type Pool struct {
	CIDR     string `json:"cidr"`
	Size     int    `json:"size"`
	Ready    bool   `json:"ready" doc:"Every host knows of it, so its addresses are handed out."`
	Floating bool   `json:"floating,omitempty"`
	Free     *int   `json:"free,omitempty" doc:"Of a floating pool. Shown to operators only."`
	Resting  int    `json:"resting,omitempty" doc:"Of the free ones, those that were in use lately, or may have been before a restore. Only a tenant that has just released one can take it."`
}

// PoolSpec describes a new pool.
type PoolSpec struct {
	CIDR     string `json:"cidr" example:"10.64.0.0/16"`
	Floating bool   `json:"floating,omitempty" doc:"Tenants take floating addresses from it, and new VMs get none."`
}

// Pools lists the address pools. A tenant sees only the floating ones.
func (c *Client) Pools(ctx context.Context) iter.Seq2[Pool, error] {
	return list[Pool](ctx, c, "/v1/pools", nil)
}

// AddPool adds a pool. Its addresses are handed out once every host knows of it.
func (c *Client) AddPool(ctx context.Context, spec PoolSpec, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: "/v1/pools", in: spec}, opts)
}

// RemovePool removes a pool of which no address is in use. Its addresses then count as the outside.
func (c *Client) RemovePool(ctx context.Context, cidr string, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodDelete, path: "/v1/pools" + segment(cidr)}, opts)
}

// Image is a disk image that hosts fetch and verify.
type Image struct {
	Name   ImageID `json:"name"`
	URL    string  `json:"url,omitempty" doc:"Shown to operators only."`
	SHA256 string  `json:"sha256" doc:"In hex."`
}

// Images lists the images that VMs can boot from.
func (c *Client) Images(ctx context.Context) iter.Seq2[Image, error] {
	return list[Image](ctx, c, "/v1/images", nil)
}

// AddImage registers an image, or gives a new URL to the one with that name and checksum. Operators only.
func (c *Client) AddImage(ctx context.Context, image Image) (*Image, error) {
	return post[Image](ctx, c, "/v1/images", image)
}

// RemoveImage forgets an image that no VM uses. Operators only.
func (c *Client) RemoveImage(ctx context.Context, image ImageID) error {
	return c.do(ctx, call{method: http.MethodDelete, path: "/v1/images" + segment(image)})
}
