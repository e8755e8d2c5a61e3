package trail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	// detailsPerPage ends a page early. One entry is never split.
	detailsPerPage = 5000
	// detailCost is the memory of one, from the file to the answer.
	detailCost = 1 << 10
	// historyTime is under the client's AttemptTimeout.
	historyTime = 2 * time.Second
	// pageTime ends a page early too. A slow controller would otherwise run out of time on the same page at every attempt.
	pageTime = historyTime / 4
)

// AuditRange is the input of the audit routes.
type AuditRange struct {
	frame.Paged
	After   uint64 `query:"after" doc:"Only entries with a later version. To follow the trail, give the version of the last page to the route of events."`
	Since   string `query:"since" doc:"Only entries from this time on, in the form 2026-03-01T14:00:00Z."`
	Until   string `query:"until" doc:"Only entries up to this time."`
	Token   string `query:"token" doc:"Only what this token did: an id, or a name. A name stands for every token that has had it, revoked or not."`
	Address string `query:"address" doc:"Only the changes by which this address changed hands."`
	Order   string `query:"order" enum:"oldest,newest" doc:"Which comes first. Absent means the oldest."`
}

func (s routes) auditRoutes() {
	frame.Route(s.Server, frame.Op("list-audit", "GET /v1/audit", frame.Operators, "List the writes to hosts, pools, tenants and tokens or, by token or address, to all tenants too"),
		func(ctx context.Context, in *AuditRange) (*frame.Reply[client.AuditPage], error) {
			return s.audit(ctx, in, "", "")
		})
	frame.Route(s.Server, frame.Op("list-tenant-audit", "GET "+frame.TenantPath+"/audit", frame.Members, "List a tenant's changes"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			AuditRange
			Group string `query:"group" doc:"Only changes to this group, its rules and its members: an id or a name, even of a deleted one."`
			VM    string `query:"vm" doc:"Only changes to this VM and its memberships: an id or a name, even of a deleted one."`
		}) (*frame.Reply[client.AuditPage], error) {
			return s.audit(ctx, &in.AuditRange, in.Group, in.VM)
		})
}

// InHistory runs work, in a turn, on a history that holds everything committed before the call, up to newest.
func InHistory(ctx context.Context, s *frame.Server, work func(ctx context.Context, v *history.View, newest id.Version) error) error {
	if err := s.Read(ctx, func(*store.View) error { return nil }); err != nil {
		return err
	}
	c := frame.CallerOf(ctx)
	err := c.InTurn(ctx, s.LookBacks, func() error {
		ctx, cancel := context.WithTimeout(history.WithPayer(ctx, c.Expect), historyTime)
		defer cancel()
		var newest id.Version
		var heir model.Tenant // It may have the id of a deleted tenant.
		s.Backend.Peek(func(st *store.View) {
			if newest = st.Ledger().Version(); len(st.FormerEpochs()) > 0 {
				heir, _ = st.Tenant(c.Tenant)
			}
		})
		v, err := s.Opts.History.View(ctx, newest)
		if err != nil {
			return err
		}
		defer v.Close()
		if heir.Created != 0 {
			if err := v.HideFormer(ctx, heir); err != nil {
				return err
			}
		}
		return work(ctx, v, newest)
	})
	if missing, ok := errors.AsType[*history.MissingError](err); ok {
		if !s.Opts.History.GaveUp(missing.Gap) && !undone(s, missing.Gap) {
			return stillCopying()
		}
		since := ""
		if missing.Until != 0 {
			since = ", and from " + s.Calendar().Date(missing.Until).Time().Format(time.RFC3339Nano)
		}
		return frame.Fail(client.CodeNoHistory, "at", "this controller's history answers only from version %d on%s; what came before is past the retention, or lost", missing.Through, since)
	}
	if undated, ok := errors.AsType[*history.UndatedError](err); ok {
		return frame.Fail(client.CodeNoHistory, "at", "the history cannot tell how things were then, since %s: ask about a version instead", undated)
	}
	if errors.Is(err, history.ErrChanged) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return frame.Fail(client.CodeUnavailable, "", "this controller could not read its history in time: try again")
	}
	return err
}

// CheckFilled sends the caller to another controller while this one is copying into any of the gaps.
func CheckFilled(s *frame.Server, gaps []history.Gap) error {
	if slices.ContainsFunc(gaps, func(g history.Gap) bool { return s.Opts.History.Filling(g) && !undone(s, g) }) {
		return stillCopying()
	}
	return nil
}

func undone(s *frame.Server, g history.Gap) (is bool) {
	s.Backend.Peek(func(st *store.View) { is = g.Undone(st.Ledger()) })
	return is
}

func stillCopying() error {
	return frame.Fail(client.CodeUnavailable, "", "this controller lacks that part of the history, and may yet copy it from the others: try another, or retry")
}

// place is a cursor. Several tenants' records can share a version.
type place struct {
	version id.Version
	seen    int
}

func (s routes) audit(ctx context.Context, in *AuditRange, group, vm string) (*frame.Reply[client.AuditPage], error) {
	c, out := frame.CallerOf(ctx), &frame.Reply[client.AuditPage]{}
	q, err := in.query(s.Calendar())
	if err != nil {
		return nil, err
	}
	var from place
	if _, err := fmt.Sscan(in.Last, &from.version, &from.seen); in.Last != "" && err != nil {
		return nil, frame.Fail(client.CodeInvalid, "cursor", frame.NotACursor)
	}
	return out, InHistory(ctx, s.Server, func(ctx context.Context, v *history.View, newest id.Version) error {
		f, err := s.resolveFilter(ctx, v, in, group, vm, false)
		if err != nil {
			return err
		}
		q.Keys, q.Through, out.Body.Namesakes = f.keys, newest, f.namesakes
		out.Body.Filter = client.AuditFilter{Group: f.want.group, VM: f.want.vm, Token: f.token}
		if c.Tenant != id.Fleet {
			out.Body.Filter.Tenant = client.TenantID(c.Tenant.String())
		}
		out.Body.Items, out.Body.Version = []client.AuditEntry{}, client.Version(newest)
		var ledger *rollout.Ledger
		s.Backend.Peek(func(st *store.View) { ledger = st.Ledger() })
		gaps := f.gaps(v, q)
		if err := CheckFilled(s.Server, gaps); err != nil {
			return err
		}
		for _, gap := range gaps {
			shown := client.HistoryGap{After: client.Version(gap.After), Through: client.Version(gap.Through), Until: timeOrNil(s.Calendar().Date(gap.Until)), SummariesOnly: gap.Old}
			if gap.Undone(ledger) {
				out.Body.Undone = append(out.Body.Undone, shown)
			} else {
				out.Body.Missing = append(out.Body.Missing, shown)
			}
		}
		records, next, err := readPage(ctx, v, q, f.shows, from, in.Limit)
		if next.version != 0 {
			out.Body.Next = c.Cursor(fmt.Sprint(uint64(next.version), next.seen))
		}
		if err != nil {
			return err
		}
		out.Body.Items, err = s.describeRecords(ctx, records, f.matches)
		return err
	})
}

func (in *AuditRange) query(cal model.Calendar) (q history.Query, err error) {
	q = history.Query{After: id.Version(in.After), NewestFirst: in.Order == "newest"}
	if q.Since, err = ParseTime(cal, "since", in.Since); err == nil {
		q.Until, err = ParseTime(cal, "until", in.Until)
	}
	if err == nil && q.Until != 0 && q.Since > q.Until {
		err = frame.Fail(client.CodeInvalid, "until", "the range ends before it begins: swap since and until")
	}
	return q, err
}

func readPage(ctx context.Context, v *history.View, q history.Query, shows func(*model.Record) bool, from place, limit int) (records []*model.Record, next place, _ error) {
	if from.version != 0 && q.NewestFirst {
		q.Through = min(q.Through, from.version)
	} else if from.version != 0 {
		q.After = max(q.After, from.version-1)
	}
	var at place
	details, began := 0, time.Now()
	err := v.Scan(ctx, q, func(r *model.Record) bool {
		if r.Version != at.version {
			at = place{version: r.Version}
		}
		if len(records) == limit || details > detailsPerPage || details > 0 && time.Since(began) > pageTime {
			next = at
			return false
		}
		at.seen++
		if at.version != from.version || at.seen > from.seen {
			details += r.Details()
			if shows(r) { // one that is left out has cost as much
				records = append(records, r)
			}
		}
		return true
	})
	return records, next, cmp.Or(err, frame.CallerOf(ctx).Charge(details*detailCost))
}

func (s routes) describeRecords(ctx context.Context, records []*model.Record, keep func(*client.AuditDetail) bool) ([]client.AuditEntry, error) {
	entries := make([]client.AuditEntry, len(records))
	for i, r := range records {
		entries[i] = describeRecord(s.Calendar(), r, frame.CallerOf(ctx).IsOperator(), keep)
	}
	return entries, s.addOutcomes(ctx, records, entries)
}

const StillPending model.Time = math.MaxInt64

// EnforcedAt returns when each record came to be enforced: StillPending, or zero if that is not known.
func EnforcedAt(ctx context.Context, s *frame.Server, records []*model.Record) ([]model.Time, error) {
	times := make([]model.Time, len(records))
	var newest id.Version
	s.Backend.Peek(func(st *store.View) {
		newest = st.Ledger().Version()
		for i, r := range records {
			if r.Waits && st.Awaits(r.Tenant, r.Version) {
				times[i] = StillPending
			}
		}
	})
	v, err := s.Opts.History.View(ctx, newest)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	for i := 0; i < len(records) && err == nil; i++ {
		if times[i] == 0 {
			times[i], err = v.EnforcedAt(ctx, records[i])
		}
	}
	return times, err
}

// filter is a query's keys, and what an entry's details must have to be shown.
type filter struct {
	keys      []history.Key
	created   model.Time // the tenant's, if known
	want      subject
	token     client.TokenID
	namesakes []string
	// unkeyed says that the keys leave out some of what is wanted.
	unkeyed bool
}

func (f *filter) matches(d *client.AuditDetail) bool { return f.want.covers(subjectOf(d)) }

func (want subject) covers(s subject) bool {
	return cmp.Or(want.group, s.group) == s.group && cmp.Or(want.vm, s.vm) == s.vm && cmp.Or(want.address, s.address) == s.address
}

// mayLack reports whether a gap reaches into the tenant's life.
func (f *filter) mayLack(gap history.Gap) bool { return gap.Until == 0 || gap.Until >= f.created }

// gaps returns those of a query that reach into the tenant's life.
func (f *filter) gaps(v *history.View, q history.Query) []history.Gap {
	return slices.DeleteFunc(v.Gaps(q), func(g history.Gap) bool { return !f.mayLack(g) })
}

// unknown refuses a name that nothing has, or is known to have had.
func (f *filter) unknown(v *history.View, t id.Tenant, kind, name string) error {
	refusal := frame.Missing(kind, name)
	if len(f.gaps(v, wholeTrail(t))) > 0 {
		refusal.Message += "; a deleted one may have had the name in a part of the history that is missing, which the unfiltered trail names"
	}
	return refusal
}

func wholeTrail(t id.Tenant) history.Query {
	return history.Query{Keys: []history.Key{history.Tenant(t)}, Through: id.Forever}
}

// needsDetail reports whether the keys find too much. A record may have each of several objects' keys, but say nothing of them together.
func (f *filter) needsDetail() bool {
	return f.unkeyed || model.CountTrue(f.want.group != "", f.want.vm != "", f.want.address != "") > 1
}

func (f *filter) shows(r *model.Record) bool {
	return !f.needsDetail() || len(describeRecord(nil, r, false, f.matches).Details) > 0
}

// addAddress gives no key for an address that the tenant has had both in a range and from a pool, or may yet have, since each use has its own.
func (f *filter) addAddress(ctx context.Context, v *history.View, t id.Tenant, a policy.Addr, follows bool) error {
	f.want.address = a.String()
	if f.unkeyed = follows && t != id.Fleet; f.unkeyed {
		return nil
	}
	ranged, err := v.Last(ctx, history.RangedAddress(t, a))
	if ranged == nil {
		f.keys = append(f.keys, history.Address(a))
		return err
	}
	pooled, err := v.Last(ctx, history.Address(a), history.Tenant(t))
	if f.unkeyed = pooled != nil; !f.unkeyed {
		f.keys = append(f.keys, history.RangedAddress(t, a))
	}
	return err
}

func (s routes) resolveFilter(ctx context.Context, v *history.View, in *AuditRange, groupText, vmText string, follows bool) (f filter, err error) {
	c, group, vm := frame.CallerOf(ctx), view.GroupRef(groupText), view.VMRef(vmText)
	var exists bool
	s.Backend.Peek(func(st *store.View) {
		var t model.Tenant
		t, exists = st.Tenant(c.Tenant)
		f.created = t.Created
		group.ID = cmp.Or(group.ID, cmp.Or(st.Group(c.Tenant, group), &model.Group{}).ID)
		vm.ID = cmp.Or(vm.ID, cmp.Or(st.VM(c.Tenant, vm), &model.VM{}).ID)
	})
	defer func() {
		if client.CodeOf(err) == client.CodeNotFound { // what it names may be in a part that is still to come
			err = cmp.Or(CheckFilled(s.Server, f.gaps(v, wholeTrail(c.Tenant))), err)
		}
	}()
	if c.Tenant != id.Fleet && !exists { // an operator can ask about a deleted tenant
		if last, err := v.Last(ctx, history.Tenant(c.Tenant)); last == nil {
			return f, cmp.Or[error](err, frame.Missing("tenant", c.Tenant.String()))
		}
	}
	if in.Address != "" {
		a, err := view.ParseAddr(in.Address)
		if err != nil {
			return f, err
		}
		if err := f.addAddress(ctx, v, c.Tenant, a, follows); err != nil {
			return f, err
		}
	}
	if token, isID := id.ParseAPIToken(in.Token); isID { // taken on trust, since the token may be revoked
		f.keys, f.token = slices.Insert(f.keys, 0, history.Token(token)), view.TokenID(token)
	} else if in.Token != "" {
		if err := s.checkTokenName(ctx, v, in.Token); err != nil {
			return f, err
		}
		f.keys = slices.Insert(f.keys, 0, history.TokenName(in.Token))
	}
	if groupText != "" {
		if group.Name != "" || group.ID == 0 {
			former, err := v.GroupsNamed(ctx, c.Tenant, group.Name)
			group.ID = choose(&f, group.ID, former)
			if group.ID == 0 || err != nil {
				return f, cmp.Or[error](err, f.unknown(v, c.Tenant, "group", groupText))
			}
		}
		f.keys, f.want.group = append(f.keys, history.Group(c.Tenant, group.ID)), client.GroupID(group.ID.String())
	}
	if vmText != "" {
		if vm.Name != "" || vm.ID == 0 {
			former, err := v.VMsNamed(ctx, c.Tenant, vm.Name)
			vm.ID = choose(&f, vm.ID, former)
			if vm.ID == 0 || err != nil {
				return f, cmp.Or[error](err, f.unknown(v, c.Tenant, "VM", vmText))
			}
		}
		f.keys, f.want.vm = append(f.keys, history.VM(c.Tenant, vm.ID)), client.VMID(vm.ID.String())
	}
	if groupText+vmText == "" && (c.Tenant != id.Fleet || len(f.keys) == 0) {
		f.keys = append(f.keys, history.Tenant(c.Tenant))
	}
	slices.Reverse(f.keys) // the rarest first
	return f, nil
}

// choose returns what has a name now, or else had it last, and notes the others that had it.
func choose[ID interface {
	id.Group | id.VM
	fmt.Stringer
}](f *filter, now ID, former []ID) ID {
	chosen := cmp.Or(now, cmp.Or(former...))
	for _, other := range former {
		if other != chosen {
			f.namesakes = append(f.namesakes, other.String())
		}
	}
	return chosen
}

// checkTokenName refuses a name that can only be a mistake, so that an empty list is not taken for a token that did nothing.
func (s routes) checkTokenName(ctx context.Context, v *history.View, name string) error {
	tenant, keys := frame.CallerOf(ctx).Tenant, []history.Key{history.TokenName(name)}
	if tenant != id.Fleet {
		keys = append(keys, history.Tenant(tenant))
	}
	var exists bool
	s.Backend.Peek(func(st *store.View) { exists = st.HasTokenNamed(tenant, name) })
	if exists {
		return nil
	}
	last, err := v.Last(ctx, keys...)
	if last == nil && err == nil {
		// The text is not repeated, since it may be a secret.
		return frame.Fail(client.CodeNotFound, "token", "no token has that name now, and this controller's history has no change by one that had it")
	}
	return err
}

// ParseTime gives zero for the empty text.
func ParseTime(cal model.Calendar, field, text string) (model.Time, error) {
	if text == "" {
		return 0, nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, frame.Fail(client.CodeInvalid, field, "%.40q is not a time such as 2026-03-01T14:00:00Z; in a URL, write + as %%2B", text)
	}
	return cal.When(max(model.DateOf(t), 1)), nil
}

func timeOrNil(t model.Date) *time.Time {
	if t == 0 {
		return nil
	}
	return new(t.Time())
}
