package trail

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// UsageRange is the input of a report of usage.
type UsageRange struct {
	From time.Time `query:"from" doc:"Absent means the start of this month in UTC."`
	To   time.Time `query:"to" doc:"It is not included. Absent means all that is recorded."`
}

// Resolve tells the first instant of the year 1 from a time that is absent. A period has only whole seconds.
func (r *UsageRange) Resolve(ctx huma.Context) []error {
	for name, t := range map[string]*time.Time{"from": &r.From, "to": &r.To} {
		if t.IsZero() && ctx.Query(name) != "" {
			*t = t.Add(time.Nanosecond)
		}
	}
	return nil
}

// usageCost covers a block of each of 13 months' files.
const usageCost = 8 << 20

func (s routes) usageRoutes() {
	frame.Route(s.Server, frame.Op("get-usage", "GET "+frame.TenantPath+"/usage", frame.Members, "Report what each of a tenant's VMs has used"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			frame.Paged
			UsageRange
		}) (*frame.Reply[client.UsagePage], error) {
			return s.reportUsage(ctx, "", &in.Paged, in.UsageRange)
		})
	frame.Route(s.Server, frame.Op("get-all-usage", "GET /v1/usage", frame.Operators, "Report what each VM has used, those of deleted tenants included"),
		func(ctx context.Context, in *struct {
			frame.Paged
			UsageRange
			Tenant string `query:"tenant" maxLength:"100" doc:"An id or a name. A name that no tenant has now stands for the deleted tenants that had it."`
		}) (*frame.Reply[client.UsagePage], error) {
			return s.reportUsage(ctx, fold.Text(in.Tenant), &in.Paged, in.UsageRange)
		})
}

// period refuses one that is backwards, or that RFC 3339 cannot state in UTC.
func (r UsageRange) period(present model.Present) (usage.Period, error) {
	from, to, now := r.From, r.To, present.Date().Time()
	if to.IsZero() {
		to = now
	}
	if from.IsZero() {
		year, month, _ := now.UTC().Date()
		from = time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	}
	for _, end := range []struct {
		name string
		year int
	}{{"from", from.UTC().Year()}, {"to", to.UTC().Year()}} {
		if end.year < 0 || end.year > 9999 {
			return usage.Period{}, frame.Fail(client.CodeInvalid, end.name, "%s is in the year %d in UTC: give a time in the years 0 to 9999", end.name, end.year)
		}
	}
	if from.After(to) {
		return usage.Period{}, frame.Fail(client.CodeInvalid, "from", "the period starts at %s, which is after its end at %s", from.UTC().Format(time.RFC3339), to.UTC().Format(time.RFC3339))
	}
	return usage.Period{From: usage.When(present.Calendar, from), To: usage.When(present.Calendar, to)}, nil
}

// usageCursor holds the period too, so that all the pages of a report are of the same.
const usageCursor = "%d %d %d %d %d"

func (s routes) reportUsage(ctx context.Context, tenant string, in *frame.Paged, asked UsageRange) (*frame.Reply[client.UsagePage], error) {
	present := s.Backend.Present()
	period, err := asked.period(present)
	if err != nil {
		return nil, err
	}
	c := frame.CallerOf(ctx)
	q := usage.Query{Period: period, Tenant: c.Tenant, Limit: in.Limit}
	err = s.Read(ctx, func(st *store.View) error {
		if tenant != "" {
			q.Tenant, q.TenantName = findEvenDeleted(st, tenant)
		}
		return c.Charge(usageCost)
	})
	if err != nil {
		return nil, err
	}
	sheets, err := s.Opts.Usage.View(ctx)
	if err != nil {
		return nil, frame.Fail(client.CodeUnavailable, "", "%v: try again", err)
	}
	q.To = max(q.From, min(q.To, sheets.Through))
	if in.Last != "" {
		_, err := fmt.Sscanf(in.Last, usageCursor, &q.From, &q.To, &q.After.Tenant, &q.After.VM, &q.After.Addr)
		if err != nil {
			return nil, frame.Fail(client.CodeInvalid, "cursor", frame.NotACursor)
		}
	}
	out := new(frame.Reply[client.UsagePage])
	return out, c.InTurn(ctx, s.LookBacks, func() error {
		page, err := sheets.Report(q)
		if err != nil {
			return frame.Fail(client.CodeUnavailable, "", "this controller has yet to copy some of that usage from the others, or cannot read it: try again")
		}
		s.Backend.Peek(func(st *store.View) { page.Totals = relabel(st, page.Totals, q.Tenant) })
		out.Body = presentUsage(c, present.Calendar, q.Period, page)
		if in.Last == "" && !asked.To.IsZero() && q.To < period.To {
			out.Body.Gaps = append(out.Body.Gaps, client.UsageGap{From: q.To.Date(present.Calendar), To: period.To.Date(present.Calendar), Reason: "it is not recorded yet"})
		}
		return nil
	})
}

// CheckUsageCopied keeps a controller that answers from being removed with what may be the last copy of some usage.
func CheckUsageCopied(ctx context.Context, s *frame.Server, member consensus.NodeID) error {
	var other *model.Controller
	s.Backend.Peek(func(st *store.View) { other = view.ControllerRecord(st, member) })
	if other == nil || s.Opts.Usage == nil {
		return nil
	}
	bounded, cancel := context.WithTimeout(ctx, historyTime)
	defer cancel()
	switch lacks, err := s.Opts.Usage.Lacks(bounded, other.APIAddr); {
	case lacks:
		return frame.Fail(client.CodeUnavailable, "", "controller %s has usage that this one has yet to copy: try again later", other.Name)
	case err != nil && answered(s.Backend.Consensus().RollCall(ctx), other).Reachable:
		return frame.Fail(client.CodeUnavailable, "", "controller %s may have usage that this one lacks (%v): try again in a minute, or stop it to do without", other.Name, err)
	}
	return nil
}

// UsageProblems asks every controller, since only the leader knows whether it records, and only each one whether it keeps its copy.
func UsageProblems(ctx context.Context, s *frame.Server) (problems []string) {
	if s.Opts.Usage == nil {
		return nil
	}
	if trouble := s.Opts.Usage.Problem(); trouble != "" {
		problems = append(problems, fmt.Sprintf("controller %s %s", s.Opts.Name, trouble))
	}
	troubles := s.Opts.Usage.OthersTroubles(ctx)
	s.Backend.Peek(func(st *store.View) {
		for _, other := range st.Controllers() {
			if trouble := troubles[other.APIAddr]; trouble != "" {
				problems = append(problems, fmt.Sprintf("controller %s %s", other.Name, trouble))
			}
		}
	})
	return problems
}

// findEvenDeleted returns a tenant's id or, if no tenant has that name now, the name.
func findEvenDeleted(st *store.View, ref string) (id.Tenant, string) {
	if t, ok := id.ParseTenant(ref); ok {
		return t, ""
	}
	if t, ok := st.TenantNamed(ref); ok {
		return t.ID, ""
	}
	return 0, ref
}

// relabel gives the tenants that still exist their present labels, so that a label which is mended shows on old bills too.
// Rows under another name are a deleted tenant's, whose id a release before 0.7.0 has given away. The report of one tenant leaves those out.
func relabel(st *store.View, totals []usage.Total, only id.Tenant) (shown []usage.Total) {
	for _, total := range totals {
		t := st.TenantEntry(total.Tenant)
		if t != nil && cmp.Or(total.TenantName, t.Name) == t.Name {
			total.TenantLabels = t.Labels
		} else if t != nil && only != 0 {
			continue
		}
		shown = append(shown, total)
	}
	return shown
}

func presentUsage(c *frame.Caller, cal model.Calendar, period usage.Period, page usage.Page) client.UsagePage {
	out := client.UsagePage{From: period.From.Date(cal), To: period.To.Date(cal), Gaps: []client.UsageGap{}, Items: make([]client.VMUsage, len(page.Totals))}
	if next := page.Next; next != (model.Asset{}) {
		out.Next = c.Cursor(fmt.Sprintf(usageCursor, period.From, period.To, next.Tenant, next.VM, next.Addr))
	}
	for _, gap := range page.Gaps {
		reason := "the controllers have no record of it"
		if gap.To <= page.Begins {
			reason = "it is before the oldest record"
		}
		out.Gaps = append(out.Gaps, client.UsageGap{From: gap.From.Date(cal), To: gap.To.Date(cal), Reason: reason})
	}
	for _, gap := range page.Untold {
		out.Untold = append(out.Untold, client.UsageGap{From: gap.From.Date(cal), To: gap.To.Date(cal), Reason: "no controller watched it, and the hosts have not told all that changed in it"})
	}
	for i := range page.Totals {
		out.Items[i] = presentTotal(&page.Totals[i])
	}
	return out
}

func presentTotal(t *usage.Total) client.VMUsage {
	inHours := func(seconds float64) float64 { return math.Round(seconds/time.Hour.Seconds()*1e6) / 1e6 }
	hours := func(held int, unit float64) float64 { return inHours(float64(t.Seconds[held]) / unit) }
	out := client.VMUsage{
		Tenant: client.TenantID(t.Tenant.String()), TenantName: t.TenantName, TenantLabels: t.TenantLabels.Map(), VM: client.VMID(t.VM.String()), Name: t.Name,
		CPUHours: hours(model.HeldCPUs, 1), MemoryGiBHours: hours(model.HeldMemoryMiB, 1024), DiskGiBHours: hours(model.HeldDiskMiB, 1024),
		AddressHours: hours(model.HeldAddresses, 1), FloatingAddressHours: hours(model.HeldFloating, 1), SnapshotGiBHours: hours(model.HeldSnapshotMiB, 1024),
		SentBytes: t.Traffic[vm.SentInside] + t.Traffic[vm.SentOutside], SentOutsideBytes: t.Traffic[vm.SentOutside],
		ReceivedBytes: t.Traffic[vm.ReceivedInside] + t.Traffic[vm.ReceivedOutside], ReceivedOutsideBytes: t.Traffic[vm.ReceivedOutside],
		BytesIncomplete: t.Incomplete, UnknownHours: inHours(float64(t.Unknown)),
	}
	if t.VM == 0 {
		out.VM, out.Name = "", t.Addr.String()
	}
	return out
}
