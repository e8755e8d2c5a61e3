package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

func auditCommand() *cobra.Command {
	var query client.AuditQuery
	var last int
	cmd := Command("audit", "Show who changed what, and when it was enforced", func(s *Session, _ []string) error {
		me, err := s.Client.WhoAmI(s.Context())
		if err != nil {
			return err
		}
		fleet := me.Role == client.RoleOperator && tenantFlag(s.Command) == ""
		switch {
		case s.Flags().Changed("group") && strings.TrimSpace(string(query.Group)) == "":
			return errors.New("--group is empty: give a value, or leave the flag out")
		case s.Flags().Changed("last") && last < 1:
			return errors.New("--last must be at least 1")
		case fleet && (query.Group != "" || query.VM != ""):
			return errors.New("groups and VMs belong to a tenant: name it with --tenant")
		}
		query.NewestFirst, query.OnMissing, query.OnUndone, query.OnOutage = last > 0, s.noteMissing, s.noteUndone, s.noteOutage
		query.OnNamesakes = func(ids []string) {
			fmt.Fprintf(s.ErrOrStderr(), "the name once stood for %s too: to see those changes, give an id\n", strings.Join(ids, ", "))
		}
		entries := s.Tenant.Audit(s.Context(), query)
		if fleet {
			entries = s.Client.Audit(s.Context(), query)
		}
		header := "VERSION TIME ENFORCED ACTOR CHANGE"
		if fleet && (query.Token != "" || query.Address != "") {
			header = "VERSION TIME ENFORCED ACTOR TENANT CHANGE"
		}
		if last > 0 {
			entries = newest(entries, last)
		}
		entries = noteStepsBack(entries, s.ErrOrStderr())
		if query.Follow {
			return s.followAudit(entries, header)
		}
		return printLong(s, entries, header, func(t Table, e client.AuditEntry) int { return auditRows(t, e, header) })
	})
	cmd.Long = cmd.Short + ".\n\nFilters add up. An operator who names no tenant sees the writes to hosts, pools, tenants and tokens or,\nwith --token or --address, those to all tenants too."
	cmd.Example = "  palisade audit --group db --since 7d\n  palisade audit --vm web-1 --last 10\n  palisade audit --since 2026-03-03 --until '2026-03-03 18:00'"
	flags := cmd.Flags()
	flags.Uint64Var((*uint64)(&query.After), "after", 0, "only entries after this `version`")
	flags.Var(timeFlag{&query.Since, when.Since}, "since", "only entries from then on: "+when.PeriodForms)
	flags.Var(timeFlag{&query.Until, when.Until}, "until", "only entries up to then")
	flags.StringVarP((*string)(&query.Group), "group", "g", "", "only changes to this `group`, its rules and its members")
	flags.StringVar((*string)(&query.VM), "vm", "", "only changes to this `VM` and its memberships")
	flags.StringVar((*string)(&query.Token), "token", "", "only what the token with this `id` did, or every token that has had this name")
	flags.StringVar(&query.Address, "address", "", "only the changes by which this `address` changed hands")
	flags.IntVarP(&last, "last", "n", 0, "only the newest so many entries")
	flags.BoolVarP(&query.Follow, "follow", "f", false, "go on printing new entries")
	cmd.MarkFlagsMutuallyExclusive("follow", "last")
	cmd.MarkFlagsMutuallyExclusive("follow", "until")
	return cmd
}

// followAudit prints each entry as it comes, until an interrupt.
func (s *Session) followAudit(entries iter.Seq2[client.AuditEntry, error], header string) error {
	for e, err := range entries {
		switch {
		case s.Context().Err() != nil:
			return nil
		case err != nil:
		case s.wantsJSON():
			err = s.printJSON(e, "")
		default:
			err = s.Print(e, func(t Table) { auditRows(t, e, header) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newest takes n entries of a trail that runs backwards, and gives them oldest first.
func newest(backwards iter.Seq2[client.AuditEntry, error], n int) iter.Seq2[client.AuditEntry, error] {
	return func(yield func(client.AuditEntry, error) bool) {
		var taken []client.AuditEntry
		for e, err := range backwards {
			if err != nil {
				yield(e, err)
				return
			}
			if taken = append(taken, e); len(taken) == n {
				break
			}
		}
		for _, e := range slices.Backward(taken) {
			if !yield(e, nil) {
				return
			}
		}
	}
}

// noteStepsBack passes on entries that come oldest first, and says where their dates go back.
func noteStepsBack(entries iter.Seq2[client.AuditEntry, error], notes io.Writer) iter.Seq2[client.AuditEntry, error] {
	return func(yield func(client.AuditEntry, error) bool) {
		var last client.AuditEntry
		for e, err := range entries {
			if err == nil && e.At.Before(last.At) {
				fmt.Fprintf(notes, "the clock steps back by %v between versions %d and %d: the versions give the true order\n", last.At.Sub(e.At), last.Version, e.Version)
			}
			if !yield(e, err) {
				return
			}
			last = e
		}
	}
}

func (s *Session) noteUndone(skipped client.HistoryGap) {
	fmt.Fprintf(s.ErrOrStderr(), "a restore from a backup undid any change between versions %d and %d\n", skipped.After, skipped.Through+1)
}

func (s *Session) noteMissing(gap client.HistoryGap) {
	what, until := "are missing from this history", ""
	if gap.SummariesOnly {
		what = "are from before release 0.3.0: they have no details, and some may be missing"
	}
	if gap.Until != nil {
		until = ", up to " + clockText(*gap.Until) + ","
	}
	fmt.Fprintf(s.ErrOrStderr(), "versions %d to %d%s %s\n", gap.After+1, gap.Through, until, what)
}

// auditRows gives each detail a row. The role comes first in the actor, since a tenant can give a token any name.
func auditRows(t Table, e client.AuditEntry, header string) (rows int) {
	enforced := "unknown"
	switch {
	case e.Pending:
		enforced = "not yet"
	case e.Failure != "":
		enforced = "failed"
	case e.EnforcedAt != nil:
		enforced = fmt.Sprintf("+%v", max(e.EnforcedAt.Sub(e.At), 0).Round(time.Millisecond))
	}
	actor := "controllers"
	if e.Actor != "" {
		actor = strings.TrimSpace(fmt.Sprint(cmp.Or(e.ActorRole, "unknown"), " ", e.Actor, " ", e.ActorName))
	}
	cells := []any{e.Version, e.At, enforced, actor}
	if strings.Contains(header, "TENANT") {
		cells = append(cells, e.Tenant)
	}
	var lines []string
	for _, d := range e.Details {
		lines = append(lines, d.Text)
	}
	if e.Note != "" && !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, e.Note+":") }) {
		lines = slices.Insert(lines, 0, e.Note)
	}
	if e.Failure != "" {
		lines = append(lines, "but "+e.Failure)
	}
	for _, line := range lines {
		t.Row(append(cells, line)...)
		cells = slices.Repeat([]any{" "}, len(cells))
	}
	return len(lines)
}
