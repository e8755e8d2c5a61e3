package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func auditCommand() *cobra.Command {
	var query client.AuditQuery
	cmd := Command("audit", "Show who changed what, and when it was enforced", func(s *Session, _ []string) error {
		me, err := s.Client.WhoAmI(s.Context())
		if err != nil {
			return err
		}
		entries := s.Tenant.Audit(s.Context(), query)
		if me.Role == client.RoleOperator && tenantFlag(s.Command) == "" {
			entries = s.Client.Audit(s.Context(), query)
		}
		if !query.Follow {
			return PrintList(s, entries, "VERSION TIME ENFORCED ACTOR CHANGE", auditRow)
		}
		for e, err := range entries {
			switch {
			case s.Context().Err() != nil:
				return nil // an interrupt is how following ends
			case err != nil:
				return err
			case s.wantsJSON():
				err = s.printJSON(e, "")
			default:
				err = s.Print(e, func(t Table) { t.Row(auditRow(e)...) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	cmd.Long = cmd.Short + ".\n\nAn operator who names no tenant sees the writes to hosts, pools, tenants and tokens."
	cmd.Flags().Uint64Var((*uint64)(&query.After), "after", 0, "only entries after this `version`")
	cmd.Flags().BoolVarP(&query.Follow, "follow", "f", false, "go on printing new entries")
	return cmd
}

func auditRow(e client.AuditEntry) []any {
	enforced := "not yet"
	if e.EnforcedAt != nil {
		enforced = fmt.Sprintf("+%v", max(e.EnforcedAt.Sub(e.At), 0).Round(time.Millisecond))
	}
	return []any{e.Version, e.At, enforced, cmp.Or(e.ActorName, string(e.Actor)), e.Summary}
}
