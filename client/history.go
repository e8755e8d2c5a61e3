package client

import (
	"cmp"
	"context"
	"iter"
	"net/url"
	"strconv"
	"time"
)

// AuditEntry records what one write did to one tenant, or to the rest. A write that changed nothing has none.
type AuditEntry struct {
	Version     Version       `json:"version"`
	At          time.Time     `json:"at"`
	Tenant      TenantID      `json:"tenant,omitempty"`
	Actor       TokenID       `json:"actor,omitempty" doc:"Absent if the controllers acted by themselves."`
	ActorName   string        `json:"actor_name,omitempty" doc:"Chosen by whoever made the token, so it proves nothing."`
	ActorRole   Role          `json:"actor_role,omitempty" doc:"Tells an operator from a tenant."`
	Summary     string        `json:"summary"`
	Note        string        `json:"note,omitempty" doc:"What the write was for, where the details do not say. If there is one, it is the summary."`
	Details     []AuditDetail `json:"details,omitempty" doc:"Each effect; with a filter, those that it matches."`
	Pending     bool          `json:"pending,omitempty" doc:"It is being rolled out, or its VMs have yet to start or stop."`
	EnforcedAt  *time.Time    `json:"enforced_at,omitempty" doc:"When all of it had taken hold, its VMs' starts and stops included. Absent while it is pending, if it failed, or if that part of the history is missing."`
	RolledOutAt *time.Time    `json:"rolled_out_at,omitempty" doc:"When hosts enforced its rules and addresses, if its VMs had not started or stopped by then."`
	Failure     string        `json:"failure,omitempty" doc:"Why a VM has not done as it asks. While it is pending, the VM may yet."`
}

// AuditDetail is one effect of a write, with the names of its time.
type AuditDetail struct {
	Action    string    `json:"action" enum:"create_group,rename_group,describe_group,delete_group,add_rule,remove_rule,describe_rule,set_rule_expiry,add_block,update_block,remove_block,create_address_list,update_address_list,delete_address_list,add_range,remove_range,create_rule_set,delete_rule_set,add_to_rule_set,remove_from_rule_set,create_vm,rename_vm,start_vm,stop_vm,reboot_vm,rescue_vm,unrescue_vm,move_vm,update_vm,resize_vm,relabel_vm,erase_disk,grow_disk,delete_vm,add_member,remove_member,take_address,attach_address,detach_address,release_address,quarantine,lift_quarantine,resume,suspend_tenant,resume_tenant,create_tenant,update_tenant,delete_tenant,create_host,update_host,delete_host,create_token,update_token,delete_token,create_image,update_image,delete_image,create_controller,update_controller,delete_controller,create_network,update_network,delete_network,create_limits,update_limits,delete_limits,create_quota,update_quota,delete_quota,create_repository,update_repository,delete_repository,create_certificate,update_certificate,delete_certificate"`
	Text      string    `json:"text" doc:"The same in words."`
	Group     GroupID   `json:"group,omitempty"`
	GroupName string    `json:"group_name,omitempty"`
	Rule      *Rule     `json:"rule,omitempty"`
	RuleSet   RuleSetID `json:"rule_set,omitempty"`
	Block     *Block    `json:"block,omitempty"`
	Expired   bool      `json:"expired,omitempty" doc:"The rule, block or VM was ended because its time was up."`
	VM        VMID      `json:"vm,omitempty"`
	VMName    string    `json:"vm_name,omitempty"`
	Address   string    `json:"address,omitempty"`

	AddressList *ListChange `json:"address_list,omitempty"`

	ID     string       `json:"id,omitempty" doc:"Of the tenant, host or token that the action names."`
	Name   string       `json:"name,omitempty" doc:"Of the tenant, host, token, image, controller, network or range that the action names."`
	Values []AuditValue `json:"values,omitempty" doc:"The values that it altered. Entries from before release 0.4.0 have none."`
}

// AuditValue is how one value changed.
type AuditValue struct {
	Name string `json:"name"`
	From string `json:"from,omitempty" doc:"Absent for none, no or zero."`
	To   string `json:"to,omitempty" doc:"Absent for none, no or zero."`
}

// AuditPage is a page of entries.
type AuditPage struct {
	Page[AuditEntry]
	Missing   []HistoryGap `json:"missing,omitempty" doc:"The parts of the range asked for that this controller lacks, oldest first. Each page repeats them."`
	Undone    []HistoryGap `json:"undone,omitempty" doc:"The parts of the range that a restore from a backup skipped. Any change made in those was undone, and has no entry."`
	Namesakes []string     `json:"namesakes,omitempty" doc:"The ids of the latest other groups and VMs that once had a name in the filter. Their entries are left out."`
	Filter    AuditFilter  `json:"filter,omitzero" doc:"The ids that the filter stands for. Give them in place of names when you ask for more, since a name can pass on meanwhile."`
}

// AuditFilter has the ids that a query's names stood for.
type AuditFilter struct {
	Tenant TenantID `json:"tenant,omitempty" doc:"The one in the path."`
	Group  GroupID  `json:"group,omitempty"`
	VM     VMID     `json:"vm,omitempty"`
	Token  TokenID  `json:"token,omitempty" doc:"Absent for a name, which stands for every token that has had it."`
}

// HistoryGap is a range of versions that was pruned, lost, or has yet to be copied from another controller.
type HistoryGap struct {
	After         Version    `json:"after"`
	Through       Version    `json:"through"`
	Until         *time.Time `json:"until,omitempty" doc:"It ends no later than this."`
	SummariesOnly bool       `json:"summaries_only,omitempty" doc:"It is from before release 0.3.0: its latest entries are there, with no details."`
}

// AuditQuery says which part of the history to read. Filters add up. A name is resolved once, at the first page.
type AuditQuery struct {
	After        Version // only newer entries
	Since, Until time.Time
	Group        GroupID // an id or a name, even of a deleted one
	VM           VMID
	Token        TokenID // an id, or a name for every token that has had it
	Address      string  // when it changed hands
	NewestFirst  bool
	Follow       bool // at the end, wait for more until ctx ends; not with NewestFirst
	// OnMissing, if set, is told once of each gap in the range.
	OnMissing func(HistoryGap)
	// OnUndone, if set, is told once of each range that a restore undid.
	OnUndone func(HistoryGap)
	// OnNamesakes, if set, is told once of other groups or VMs that had the name in Group or VM, whose entries are left out.
	OnNamesakes func(ids []string)
	// OnOutage is that of EventQuery, for Follow, which outlasts any outage after its first page. It may be called on another goroutine.
	OnOutage func(error)
}

// Audit lists the tenant's writes, oldest first.
func (t *TenantClient) Audit(ctx context.Context, q AuditQuery) iter.Seq2[AuditEntry, error] {
	return t.c.audit(ctx, t.path, q)
}

// Audit lists the writes to hosts, pools, tenants and tokens or, given a Token or an Address, those in all tenants too. Operators only.
func (c *Client) Audit(ctx context.Context, q AuditQuery) iter.Seq2[AuditEntry, error] {
	return c.audit(ctx, "/v1", q)
}

func (c *Client) audit(ctx context.Context, scope string, q AuditQuery) iter.Seq2[AuditEntry, error] {
	return func(yield func(AuditEntry, error) bool) {
		query := url.Values{
			"limit": {strconv.Itoa(MaxPage)}, "after": {formatVersion(q.After)}, "since": {formatTime(q.Since)}, "until": {formatTime(q.Until)},
			"group": {string(q.Group)}, "vm": {string(q.VM)}, "token": {string(q.Token)}, "address": {q.Address},
		}
		if q.NewestFirst {
			query.Set("order", "newest")
		}
		scope, told, onNamesakes := scope, map[Version]bool{}, q.OnNamesakes
		tell := func(hear func(HistoryGap), gaps []HistoryGap) {
			for _, gap := range gaps {
				if hear != nil && !told[gap.Through] {
					told[gap.Through] = true
					hear(gap)
				}
			}
		}
		for begun := false; ; begun = q.Follow {
			var page AuditPage
			if err := c.getNext(ctx, withQuery(scope+"/audit", query), &page, begun, q.OnOutage); err != nil {
				yield(AuditEntry{}, err)
				return
			}
			tell(q.OnMissing, page.Missing)
			tell(q.OnUndone, page.Undone)
			if onNamesakes != nil && len(page.Namesakes) > 0 {
				onNamesakes(page.Namesakes)
				onNamesakes = nil
			}
			for _, entry := range page.Items {
				if !yield(entry, nil) {
					return
				}
			}
			if page.Filter.Tenant != "" {
				scope = c.Tenant(page.Filter.Tenant).path
			}
			query.Set("group", cmp.Or(string(page.Filter.Group), query.Get("group")))
			query.Set("vm", cmp.Or(string(page.Filter.VM), query.Get("vm")))
			query.Set("token", cmp.Or(string(page.Filter.Token), query.Get("token")))
			query.Set("cursor", page.Next)
			if page.Next != "" {
				continue
			}
			if !q.Follow {
				return
			}
			after, more := c.followTrail(ctx, scope, q, query, page.Version, yield)
			if !more || !sleep(ctx, 250*time.Millisecond) {
				return
			}
			query.Del("order")
			query.Set("after", formatVersion(after))
		}
	}
}

// followTrail goes on from a page with the stream of events. It asks for more pages if that meets a gap or a restore, which they describe.
func (c *Client) followTrail(ctx context.Context, scope string, q AuditQuery, resolved url.Values, after Version, yield func(AuditEntry, error) bool) (_ Version, more bool) {
	from := EventQuery{After: new(after), Group: GroupID(resolved.Get("group")), VM: VMID(resolved.Get("vm")), Token: TokenID(resolved.Get("token")), Address: q.Address, OnOutage: q.OnOutage}
	for e, err := range entriesOf(ctx, func(ctx context.Context) iter.Seq2[Event, error] { return c.events(ctx, scope, from, true) }) {
		if CodeOf(err) == CodeNoHistory {
			return max(after, q.After), true
		}
		inRange := e.Version > q.After && !e.At.Before(q.Since) && (q.Until.IsZero() || !e.At.After(q.Until))
		if after = e.Version; (err != nil || inRange) && !yield(e, err) {
			break
		}
	}
	return 0, false
}

// Moment is a point in the past.
type Moment string

// AtTime is the moment at a time, by the controllers' clocks.
func AtTime(t time.Time) Moment { return Moment(formatTime(t)) }

// AtVersion is the moment just after a version was committed.
func AtVersion(v Version) Moment { return Moment(formatVersion(v)) }

func formatVersion(v Version) string { return strconv.FormatUint(uint64(v), 10) }

func formatTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339Nano)
}

// ExplainAt is Explain by the policy of an earlier moment, with the names and addresses of that moment.
func (t *TenantClient) ExplainAt(ctx context.Context, at Moment, from, to, traffic string) (*Explanation, error) {
	return get[Explanation](ctx, t.c, withQuery(t.path+"/explain", url.Values{"at": {string(at)}, "from": {from}, "to": {to}, "traffic": {traffic}}))
}

// AddressOwnerAt is AddressOwner at an earlier moment.
func (c *Client) AddressOwnerAt(ctx context.Context, at Moment, address string) (*AddressOwner, error) {
	return get[AddressOwner](ctx, c, withQuery("/v1/addresses"+segment(address), url.Values{"at": {string(at)}}))
}
