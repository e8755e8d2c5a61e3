package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

func usageCommand() *cobra.Command {
	var from, to time.Time
	var all bool
	cmd := Command("usage", "Report each VM's hours and bytes, as a table, JSON or CSV", func(s *Session, _ []string) error {
		if from.IsZero() {
			now, err := localNow()
			if err != nil {
				return err
			}
			from = when.StartOfMonth(local(cmp.Or(to, now)).Add(-time.Second))
		}
		if !to.IsZero() && !from.Before(to) {
			return errors.New("--from must be before --to")
		}
		pages, err := s.usagePages(all, from, to)
		if err != nil {
			return err
		}
		next, stop := iter.Pull2(pages)
		defer stop()
		first, err := s.firstUsagePage(next, all)
		if err != nil {
			return err
		}
		items := func(yield func(client.VMUsage, error) bool) {
			for page, err, more := first, error(nil), true; more; page, err, more = next() {
				if err != nil {
					yield(client.VMUsage{}, err)
					return
				}
				for _, item := range page.Items {
					if !yield(item, nil) {
						return
					}
				}
			}
		}
		switch output(rootFlag(s.Command, "output")) {
		case outputJSON:
			return s.printUsageJSON(first, items)
		case outputCSV:
			return s.printUsageCSV(first, items)
		}
		return s.printUsageTable(first, items)
	})
	cmd.Annotations[printsCSV] = "yes"
	cmd.Long = cmd.Short + ".\n\nDeleted VMs are included. An operator who names no tenant gets all of them, deleted ones too."
	cmd.Example = "  palisade usage --from 2026-03 --to 2026-03 -o csv >march.csv\n  palisade usage --from 2026-03-01 --to 2026-03-15\n  palisade usage --from 24h"
	cmd.Flags().Var(timeFlag{&from, usageBound(when.Since)}, "from", "the start (default: that of the month): "+when.PeriodForms)
	cmd.Flags().Var(timeFlag{&to, usageBound(when.Before)}, "to", "the end (default: now); a day or a month is included whole")
	cmd.Flags().BoolVar(&all, "all", false, "all tenants, whichever is named (operators only)")
	return cmd
}

// usagePages takes the operator's route if it may, since only that knows deleted tenants.
func (s *Session) usagePages(all bool, from, to time.Time) (iter.Seq2[*client.UsagePage, error], error) {
	if all {
		return s.Client.Usage(s.Context(), "", from, to), nil
	}
	token, err := s.Client.WhoAmI(s.Context())
	if err == nil && token.Role == client.RoleOperator {
		return s.Client.Usage(s.Context(), tenantFlag(s.Command), from, to), nil
	}
	return s.Tenant.Usage(s.Context(), from, to), err
}

// firstUsagePage reads on until it has an item. If there is none, it makes sure that the tenant exists, so that a mistyped name gives no empty bill.
func (s *Session) firstUsagePage(next func() (*client.UsagePage, error, bool), all bool) (*client.UsagePage, error) {
	first, err, _ := next()
	if err != nil {
		return nil, err
	}
	for len(first.Items) == 0 && first.Next != "" {
		page, err, _ := next()
		if err != nil {
			return nil, err
		}
		first.Items, first.Next = page.Items, page.Next
	}
	tenant := tenantFlag(s.Command)
	if len(first.Items) > 0 || all || tenant == "" {
		return first, nil
	}
	_, err = s.Client.Tenant(tenant).Get(s.Context())
	if client.CodeOf(err) == client.CodeNotFound {
		return nil, fmt.Errorf("there is no tenant %q, and no deleted one of that name or id has any usage in this period", tenant)
	}
	return first, err
}

// describeUsage says what a report covers.
func describeUsage(t Table, report *client.UsagePage) {
	shown := func(at time.Time) string { return local(at).Format(time.DateTime + " MST") }
	t.Line("From %s until %s.", shown(report.From), shown(report.To))
	for _, gap := range report.Gaps {
		t.Line("gap: nothing is counted from %s until %s: %s", shown(gap.From), shown(gap.To), gap.Reason)
	}
	for _, gap := range report.Untold {
		t.Line("gap: some usage may be missing from %s until %s: %s", shown(gap.From), shown(gap.To), gap.Reason)
	}
}

func (s *Session) printUsageTable(report *client.UsagePage, items iter.Seq2[client.VMUsage, error]) error {
	const header = "TENANT NAME ID CPU-H MEMORY-GIB-H DISK-GIB-H SNAPSHOT-GIB-H ADDRESS-H FLOATING-H SENT RECEIVED SENT-OUTSIDE RECEIVED-OUTSIDE NOTE"
	hours := func(h float64) string { return strconv.FormatFloat(h, 'f', 3, 64) }
	size := func(n uint64) string { return units.BytesSize(float64(n)) }
	err := printLong(s, items, header, func(t Table, u client.VMUsage) int {
		var notes []string
		if u.UnknownHours > 0 {
			notes = append(notes, "hours-incomplete")
		}
		if u.BytesIncomplete {
			notes = append(notes, "bytes-incomplete")
		}
		t.Row(cmp.Or(u.TenantName, string(u.Tenant)), u.Name, u.VM, hours(u.CPUHours), hours(u.MemoryGiBHours), hours(u.DiskGiBHours), hours(u.SnapshotGiBHours), hours(u.AddressHours),
			hours(u.FloatingAddressHours), size(u.SentBytes), size(u.ReceivedBytes), size(u.SentOutsideBytes), size(u.ReceivedOutsideBytes), strings.Join(notes, ","))
		return 1
	})
	if err != nil {
		return err
	}
	return s.Print(nil, func(t Table) { describeUsage(t, report) })
}

// printUsageJSON writes one page that has all the items, without holding them.
func (s *Session) printUsageJSON(report *client.UsagePage, items iter.Seq2[client.VMUsage, error]) error {
	head, err := jsonText(client.UsagePage{From: report.From, To: report.To, Gaps: report.Gaps, Untold: report.Untold}, "", "  ")
	if err != nil {
		return err
	}
	fmt.Fprint(s.OutOrStdout(), strings.TrimSuffix(head, "null\n}"))
	if err := printJSONList(s.OutOrStdout(), items); err != nil {
		return err
	}
	_, err = fmt.Fprintln(s.OutOrStdout(), "}")
	return err
}

// printUsageCSV repeats the period and the length of its gaps in each line, so that the file says all by itself.
func (s *Session) printUsageCSV(report *client.UsagePage, items iter.Seq2[client.VMUsage, error]) error {
	const header = "tenant tenant_name vm name cpu_hours memory_gib_hours disk_gib_hours address_hours floating_address_hours " +
		"sent_bytes received_bytes sent_outside_bytes received_outside_bytes bytes_incomplete from to gap_hours unknown_hours snapshot_gib_hours tenant_labels"
	hours := func(h float64) string { return strconv.FormatFloat(h, 'f', 6, 64) }
	size := func(n uint64) string { return strconv.FormatUint(n, 10) }
	var gaps time.Duration
	for _, gap := range report.Gaps {
		if gap.From.Before(report.To) {
			gaps += gap.To.Sub(gap.From)
		}
	}
	out := csv.NewWriter(s.OutOrStdout()) // It keeps its first error.
	_ = out.Write(strings.Fields(header))
	for u, err := range items {
		if err != nil {
			return err
		}
		_ = out.Write([]string{
			string(u.Tenant), textCell(u.TenantName), string(u.VM), textCell(u.Name),
			hours(u.CPUHours), hours(u.MemoryGiBHours), hours(u.DiskGiBHours), hours(u.AddressHours), hours(u.FloatingAddressHours),
			size(u.SentBytes), size(u.ReceivedBytes), size(u.SentOutsideBytes), size(u.ReceivedOutsideBytes), strconv.FormatBool(u.BytesIncomplete),
			report.From.Format(time.RFC3339), report.To.Format(time.RFC3339), hours(gaps.Hours()), hours(u.UnknownHours), hours(u.SnapshotGiBHours),
			labelsCell(u.TenantLabels),
		})
	}
	out.Flush()
	notes := newTable(s.ErrOrStderr())
	describeUsage(notes, report)
	return errors.Join(out.Error(), notes.flush())
}

// labelsCell is JSON, since a value may hold any punctuation.
func labelsCell(labels map[string]string) string {
	if len(labels) == 0 {
		return ""
	}
	text, _ := jsonText(labels, "", "") // texts always encode
	return text
}

// textCell keeps a spreadsheet from taking a name for a formula.
func textCell(text string) string {
	text = Harmless(text)
	if strings.IndexAny(text, "=+-@") == 0 {
		return "'" + text
	}
	return text
}

// usageBound gives whole seconds. People write 0001-01-01 and 9999-12-31 for all of time.
// The first would read as no value, and the second ends in a year that the API cannot take.
func usageBound(read timeReader) timeReader {
	return func(text string, now time.Time) (time.Time, error) {
		t, err := read(text, now)
		return time.Unix(min(max(t.Unix(), 0), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC).Unix()), 0), err
	}
}
