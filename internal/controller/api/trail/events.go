package trail

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// readerGap paces the readers of one tenant. All together get a send for each readerGap at most, however many they are.
	readerGap = 500 * time.Microsecond
	// busyGap is the pace of a tenant that is over its share. To end its streams would only make more work.
	busyGap = time.Second
)

// EventRange is the input of the routes of events.
type EventRange struct {
	After   string `query:"after" pattern:"^[0-9]+$" doc:"Begin after this version: that of a list, a write or an event. Absent means now."`
	Token   string `query:"token" doc:"Only what this token did: an id, or a name."`
	Address string `query:"address" doc:"Only the changes by which this address changed hands."`
}

func (s routes) eventRoutes() {
	streams := func(o huma.Operation) huma.Operation {
		line := s.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.Event](), true, "")
		o.Responses = map[string]*huma.Response{"200": {
			Description: "One event on each line, with no end. If the controller ends it, the last line may be an error: ask again with the last version.",
			Content:     map[string]*huma.MediaType{client.LinesType: {Schema: line}},
		}}
		return o
	}
	frame.Route(s.Server, streams(frame.Op("follow-events", "GET /v1/events", frame.Operators, "Follow the events of hosts, pools, tenants and tokens or, by token or address, all tenants' changes too")),
		func(ctx context.Context, in *EventRange) (*huma.StreamResponse, error) {
			return s.events(ctx, in, "", "")
		})
	frame.Route(s.Server, streams(frame.Op("follow-tenant-events", "GET "+frame.TenantPath+"/events", frame.Members, "Follow a tenant's changes, their outcomes and its VMs' states")),
		func(ctx context.Context, in *struct {
			frame.InTenant
			EventRange
			Group string `query:"group" doc:"Only changes to this group. The answer's header Palisade-Group has the id to resume with."`
			VM    string `query:"vm" doc:"Only this VM's changes and states. The answer's header Palisade-Vm has the id to resume with."`
		}) (*huma.StreamResponse, error) {
			return s.events(ctx, &in.EventRange, in.Group, in.VM)
		})
}

// reader is one stream of events. It takes them from the history's feed, and from the files whatever that no longer has.
type reader struct {
	routes
	filter
	// tenant may be history.AnyTenant.
	tenant             id.Tenant
	operator, narrowed bool
	stream             *frame.Stream
	// sent is the version up to which it has had all.
	sent id.Version
}

func (s routes) events(ctx context.Context, in *EventRange, group, vm string) (*huma.StreamResponse, error) {
	after, err := strconv.ParseUint(cmp.Or(in.After, "0"), 10, 64)
	if err != nil {
		return nil, frame.Fail(client.CodeInvalid, "after", "%.30q is not a version", in.After)
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		ctx, stream, end := s.OpenStream(ctx)
		defer end()
		r := reader{routes: s, stream: stream, sent: id.Version(after)}
		err := r.begin(ctx, in, group, vm)
		if err == nil {
			r.setHeaders(out)
			err = r.follow(ctx)
		}
		if ctx.Err() != nil {
			err = frame.Fail(client.CodeUnavailable, "", "this controller is stopping, or cannot reach a majority of the controllers: resume at another")
		}
		stream.Fail(err)
	}}, nil
}

func (r *reader) begin(ctx context.Context, in *EventRange, group, vm string) error {
	c, exists := frame.CallerOf(ctx), false
	r.tenant, r.operator, r.narrowed = c.Tenant, c.IsOperator(), in.Token+in.Address+group+vm != ""
	if r.tenant == id.Fleet && r.narrowed {
		r.tenant = history.AnyTenant
	}
	err := r.Read(ctx, func(st *store.View) error {
		var t model.Tenant
		t, exists = st.Tenant(c.Tenant)
		r.filter = filter{keys: []history.Key{history.Tenant(c.Tenant)}, created: t.Created}
		if in.After == "" {
			r.sent = st.Ledger().Version()
		}
		return checkStart(st, r.sent)
	})
	if err != nil || exists && !r.narrowed { // Most need no look at the files.
		return err
	}
	return InHistory(ctx, r.Server, func(ctx context.Context, v *history.View, _ id.Version) (err error) {
		r.filter, err = r.resolveFilter(ctx, v, &AuditRange{Token: in.Token, Address: in.Address}, group, vm, true)
		return err
	})
}

// checkStart refuses a version that is not in the history of a state which has all that is committed.
func checkStart(st *store.View, after id.Version) error {
	switch l := st.Ledger(); {
	case l.Undone(after):
		return frame.Fail(client.CodeNoHistory, "after", "a restore from a backup has undone version %d, and perhaps events that you have seen: list what you need again, and follow from that list's version", after)
	case after > l.Version():
		return frame.Fail(client.CodeInvalid, "after", "this cluster has only reached version %d", l.Version())
	}
	return nil
}

func (r *reader) setHeaders(out huma.Context) {
	set := func(name, value string) {
		if value != "" {
			out.SetHeader(name, value)
		}
	}
	if r.tenant != id.Fleet && r.tenant != history.AnyTenant {
		set(client.EventsTenantHeader, r.tenant.String())
	}
	set(client.EventsGroupHeader, string(r.want.group))
	set(client.EventsVMHeader, string(r.want.vm))
}

// follow returns only with an error.
func (r *reader) follow(ctx context.Context) error {
	sub := r.Opts.History.Subscribe(r.tenant)
	defer sub.Close()
	quiet := time.NewTimer(client.BookmarkEvery)
	defer quiet.Stop()
	for owesLine := true; ; {
		unread := sub.Take()
		if r.sent < unread.After {
			if err := r.catchUp(ctx, unread.After); err != nil {
				return err
			}
		}
		sent, err := r.send(unread.Batches)
		if r.sent = max(r.sent, unread.Through); err == nil && !sent && owesLine {
			sent, err = true, r.stream.Send(bookmark(r.sent))
		}
		if err != nil {
			return err
		}
		if owesLine = false; sent {
			quiet.Reset(client.BookmarkEvery)
		}
		gap := time.Duration(unread.Subscribers-1) * readerGap
		if r.stream.OverShare() {
			gap = max(gap, busyGap)
		}
		if gap > 0 && unread.Batches != nil {
			_ = pause.For(ctx, gap) // its end is seen below
		}
		select {
		case <-sub.Ready:
		case <-quiet.C:
			owesLine = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// send reports whether the reader is shown anything of some batches.
func (r *reader) send(batches []*history.Batch) (sent bool, _ error) {
	for _, b := range batches {
		text := history.FormOf(b, r.operator, func() *eventText { return r.describe(b.Records) })
		if own := r.choose(text); own != nil {
			if err := r.stream.Write(own, &text.Shared); err != nil {
				return sent, err
			}
			sent = true
		}
	}
	if !sent {
		return false, nil
	}
	return true, r.stream.Flush()
}

func (r *reader) describe(records []*model.Record) *eventText {
	return describeEvents(r.Calendar(), records, r.tenant, r.operator)
}

// choose returns nil if the reader is shown nothing.
func (r *reader) choose(text *eventText) pieces {
	switch {
	case r.narrowed:
		return text.matching(&r.filter, r.sent)
	case text.firstAfter(r.sent) > 0:
		return text.all(r.sent)
	case len(text.whole()) == 0:
		return nil
	}
	return pieces{text.whole()}
}

// catchUp sends from the files, a page at a time.
func (r *reader) catchUp(ctx context.Context, through id.Version) error {
	for r.sent < through {
		var texts pieces
		reached := through
		err := InHistory(ctx, r.Server, func(ctx context.Context, v *history.View, _ id.Version) (err error) {
			q := history.Query{Keys: r.keys, After: r.sent, Through: through}
			if err := r.checkGaps(r.gaps(v, q)); err != nil {
				return err
			}
			if r.tenant != history.AnyTenant {
				q.Or = new(history.Sequels(r.tenant))
			}
			var records []*model.Record
			records, reached, err = readVersions(ctx, v, q)
			if err == nil { // It has charged for their text.
				texts = r.choose(r.describe(records))
			}
			return err
		})
		if err != nil {
			return err
		}
		if r.sent = reached; texts == nil {
			texts = pieces{bookmark(reached)}
		}
		if err := r.stream.Send(texts...); err != nil {
			return err
		}
	}
	return nil
}

// checkGaps refuses to pass over events.
func (r *reader) checkGaps(gaps []history.Gap) error {
	gaps = slices.DeleteFunc(gaps, func(g history.Gap) bool { return undone(r.Server, g) })
	if len(gaps) == 0 {
		return nil
	}
	if !slices.ContainsFunc(gaps, r.Opts.History.GaveUp) {
		return stillCopying()
	}
	return frame.Fail(client.CodeNoHistory, "after", "the events after version %d are no longer all kept, only those after version %d: list what you need again, and follow from that list's version", r.sent, gaps[len(gaps)-1].Through)
}

// readVersions is readPage for a page that ends with a whole version.
func readVersions(ctx context.Context, v *history.View, q history.Query) (records []*model.Record, through id.Version, _ error) {
	through = q.Through
	details, began := 0, time.Now()
	err := v.Scan(ctx, q, func(r *model.Record) bool {
		if n := len(records); n > 0 && r.Version > records[n-1].Version && (details > detailsPerPage || time.Since(began) > pageTime) {
			through = r.Version - 1
			return false
		}
		records, details = append(records, r), details+1+r.Details()
		return true
	})
	return records, through, cmp.Or(err, frame.CallerOf(ctx).Charge(details*detailCost))
}
