package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxPage is the most items on one page of a list.
	MaxPage = 1000
	// MaxHold is the longest that a controller keeps one request waiting.
	MaxHold = time.Minute
)

// Stage says how far a change has come.
type Stage string

// The stages of a change.
const (
	// Committed: it is durable and has its version, but some host may not apply it yet.
	Committed Stage = "committed"
	// Enforced: every host applies it or has lost its lease.
	Enforced Stage = "enforced"
)

// Change is the answer to a write.
type Change struct {
	Tenant     TenantID     `json:"tenant,omitempty" doc:"Absent for a change to the fleet."`
	Epoch      Epoch        `json:"epoch"`
	Version    Version      `json:"version"`
	Stage      Stage        `json:"stage" enum:"committed,enforced"`
	Results    []EditResult `json:"results,omitempty" doc:"One for each edit, in order."`
	PendingVMs []VMID       `json:"pending_vms,omitempty" doc:"VMs that have not started or stopped as the change asks."`
	DisksLeft  []Disk       `json:"disks_left,omitempty" doc:"Of the deletion of a tenant: its disks that stay on their hosts, each with the reason."`
	Progress   *Progress    `json:"progress,omitempty" doc:"What a wait that timed out is waiting for."`
}

// Done reports whether there is nothing left to wait for.
func (c *Change) Done() bool { return c.Stage == Enforced && len(c.PendingVMs) == 0 }

// EditResult names what one edit made.
type EditResult struct {
	VM      VMID    `json:"vm,omitempty"`
	Address string  `json:"address,omitempty"`
	Group   GroupID `json:"group,omitempty"`
	Rule    RuleID  `json:"rule,omitempty"`

	Taken time.Time `json:"taken,omitzero" doc:"Of a floating address: when this change took it."`
	Mark  Mark      `json:"mark,omitempty" doc:"Of a floating address that this change took."`

	// These are for recoveries.
	Name     string    `json:"name,omitempty" doc:"Of a VM that is recovered, or cannot be, after that of its tenant."`
	Recovery *Recovery `json:"recovery,omitempty"`
	Problem  string    `json:"problem,omitempty" doc:"Why a drain has not recovered the VM."`

	Blocks BlockCounts `json:"blocks,omitzero"`
	// Entries is for put_address_list.
	Entries *EntryCounts `json:"entries,omitempty"`
}

// Progress counts the hosts that apply a change.
type Progress struct {
	Hosts   int      `json:"hosts"`
	Done    int      `json:"done"`
	Waiting []Holder `json:"waiting,omitempty" doc:"Some of the hosts that hold it up. Shown to operators only."`
}

// Holder is a host that a change waits for.
type Holder struct {
	Host           HostID `json:"host"`
	Name           string `json:"name"`
	Fenced         bool   `json:"fenced"`
	LosesLeaseInMS int64  `json:"loses_lease_in_ms,omitempty" doc:"Absent until the countdown has begun."`
}

// Summary says in one line what the change waits for, such as
// "37 of 40 hosts; host-12 loses its lease in 3.1 s".
func (c *Change) Summary() string {
	switch {
	case c.Done():
		return "enforced"
	case c.Stage == Enforced:
		return fmt.Sprintf("enforced; VMs still starting or stopping: %d", len(c.PendingVMs))
	case c.Progress == nil:
		return "committed"
	}
	return c.Progress.String()
}

func (p *Progress) String() string {
	const named = 3
	parts := []string{fmt.Sprintf("%d of %d hosts", p.Done, p.Hosts)}
	for _, h := range p.Waiting[:min(len(p.Waiting), named)] {
		switch {
		case h.LosesLeaseInMS > 0:
			parts = append(parts, fmt.Sprintf("%s loses its lease in %.1f s", h.Name, float64(h.LosesLeaseInMS)/1000))
		case h.Fenced:
			parts = append(parts, h.Name+" is fenced")
		default:
			parts = append(parts, "waiting for "+h.Name)
		}
	}
	return strings.Join(parts, "; ")
}

// WriteOption alters one write or wait.
type WriteOption func(*writeOptions)

type writeOptions struct {
	noWait, noRetry bool
	coverOwnVMs     bool
	key             string
	sentAfter       []string
	ifMatch         *string
	onProgress      func(*Change)
}

// NoWait returns as soon as the change is committed. Client.Wait waits for it later.
func NoWait() WriteOption { return func(o *writeOptions) { o.noWait = true } }

// NoRetryOverloaded is Config.NoRetryOverloaded for one write.
func NoRetryOverloaded() WriteOption { return func(o *writeOptions) { o.noRetry = true } }

// IdempotencyKey replaces the random key, so that even a new process can repeat the write safely.
// A key has one answer for good, so a CodeWindowFull is returned and not retried.
func IdempotencyKey(key string) WriteOption { return func(o *writeOptions) { o.key = key } }

// SentAfter goes with the IdempotencyKey of an earlier call, and gives a version that was read before that call.
// If the key may have been forgotten since, the write does not run again, and fails with CodeOutdated.
func SentAfter(v Version) WriteOption {
	return func(o *writeOptions) { o.sentAfter = []string{strconv.FormatUint(uint64(v), 10)} }
}

// IfMatch refuses the write unless the tenant's groups and rules are still as they were when etag was read.
// An empty etag is an error.
func IfMatch(etag string) WriteOption { return func(o *writeOptions) { o.ifMatch = &etag } }

// OnProgress calls f, on the caller's goroutine, a few times a second until a committed change is enforced,
// and then every few seconds while its VMs are waited for. It is called less often while hundreds of changes wait at a controller.
func OnProgress(f func(*Change)) WriteOption { return func(o *writeOptions) { o.onProgress = f } }

func optionsOf(opts []WriteOption) *writeOptions {
	o := &writeOptions{}
	for _, set := range opts {
		set(o)
	}
	return o
}

func (o *writeOptions) applyTo(r *call) {
	r.key, r.ifMatch, r.noRetry, r.thread = o.key, o.ifMatch, o.noRetry, cmp.Or(r.thread, new(thread))
	r.date, r.keepsDate = o.sentAfter, o.sentAfter != nil
}

// hold is how long a request waits for its first answer, after so many earlier requests. It is short, so that the caller
// soon learns that its change is committed. It grows, so that waits which keep breaking off do not multiply the requests.
func (o *writeOptions) hold(earlier int, reached Stage) time.Duration {
	if o.onProgress != nil && reached != Enforced {
		return 200 * time.Millisecond
	}
	return firstHold << min(earlier, 2)
}

// firstHold is the wait that Config.AttemptTimeout leaves room for.
const firstHold = time.Second

func (o *writeOptions) follow() string {
	if o.onProgress != nil {
		return FollowProgress
	}
	return FollowStages
}

// write commits a change and waits for it. Once it is known to be committed,
// the Change is returned even beside an error.
func (c *Client) write(ctx context.Context, r call, opts []WriteOption) (*Change, error) {
	o := optionsOf(opts)
	o.applyTo(&r)
	next := "?"
	if strings.Contains(r.path, "?") {
		next = "&"
	}
	if o.noWait {
		r.path += next + "wait=committed"
	} else {
		r.path, r.follow = r.path+next+"timeout="+o.hold(0, Committed).String(), o.follow()
	}
	change, err := fetch[Change](ctx, c, r)
	if e, ok := errors.AsType[*Error](err); ok && e.Change != nil {
		if e.Code == CodeWaitTimeout {
			return c.wait(ctx, e.Change, o, r.thread, e.rest)
		}
		return e.Change, err
	}
	return change, err
}

// Wait returns when the change is enforced and the VMs that it starts are
// running. If ctx ends first, the error has CodeWaitTimeout and says what the
// change was waiting for. The Change is never nil.
func (c *Client) Wait(ctx context.Context, change *Change, opts ...WriteOption) (*Change, error) {
	return c.wait(ctx, change, optionsOf(opts), new(thread), nil)
}

// wait reads the rest of an answer, if there is one, and asks again only if that ends too soon.
func (c *Client) wait(ctx context.Context, change *Change, o *writeOptions, t *thread, rest *following) (*Change, error) {
	defer func() {
		if rest != nil {
			rest.end()
		}
	}()
	path := "/v1"
	if change.Tenant != "" {
		path = c.Tenant(change.Tenant).path
	}
	path += "/changes/" + strconv.FormatUint(uint64(change.Version), 10)
	for asked := 0; !change.Done(); {
		if o.onProgress != nil {
			o.onProgress(change)
		}
		var next *Change
		var err error
		if rest != nil {
			if next, err = rest.next(); err != nil {
				rest.end()
				rest = nil
			}
		} else {
			asked++
			hold := o.hold(asked, change.Stage)
			query := url.Values{"timeout": {hold.String()}, "epoch": {string(change.Epoch)}}
			next, err = fetch[Change](ctx, c, call{method: http.MethodGet, path: withQuery(path, query), thread: t, follow: o.follow(), slow: max(hold-firstHold, 0)})
			if e, ok := errors.AsType[*Error](err); ok {
				next, rest = e.Change, e.rest
			}
		}
		if next != nil {
			next.Results = change.Results
			change = next
		}
		switch {
		case err == nil:
		case ctx.Err() != nil:
			message := fmt.Sprintf("stopped waiting for version %d, which is committed and will take effect: %s", change.Version, change.Summary())
			return change, &Error{Status: http.StatusGatewayTimeout, Code: CodeWaitTimeout, Message: message, Change: change, cause: ctx.Err()}
		case CodeOf(err) != CodeWaitTimeout && !errors.Is(err, errBrokenOff):
			return change, err
		}
	}
	return change, nil
}
