package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func eventsCommand() *cobra.Command {
	var query client.EventQuery
	var after uint64
	cmd := Command("events", "Follow changes, their outcomes and VMs' states as they happen", func(s *Session, _ []string) error {
		me, err := s.Client.WhoAmI(s.Context())
		if err != nil {
			return err
		}
		if s.Flags().Changed("after") {
			query.After = new(client.Version(after))
		}
		query.OnOutage = s.noteOutage
		events := s.Tenant.Events(s.Context(), query)
		if me.Role == client.RoleOperator && tenantFlag(s.Command) == "" {
			if query.VM != "" {
				return errors.New("VMs belong to a tenant: name it with --tenant")
			}
			events = s.Client.Events(s.Context(), query)
		}
		for e, err := range events {
			switch {
			case err != nil:
			case s.wantsJSON():
				err = s.printJSON(e, "")
			case !e.IsBookmark():
				err = s.Print(e, func(t Table) {
					for _, line := range eventLines(&e) {
						t.Row(e.Version, e.At, line)
					}
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	cmd.Long = cmd.Short + ", until an interrupt.\n\nNo event is missed or repeated, even if all the controllers are down for a time. An operator who names no tenant follows hosts, pools, tenants and tokens."
	cmd.Example = "  palisade events\n  palisade events --vm web-1 --after 1200 -o json"
	cmd.Flags().Uint64Var(&after, "after", 0, "begin after this `version`, and not now")
	cmd.Flags().StringVar((*string)(&query.VM), "vm", "", "only this `VM`'s changes and states")
	return cmd
}

func (s *Session) noteOutage(err error) {
	fmt.Fprintf(s.ErrOrStderr(), "waiting for a controller, to go on where this left off: %v\n", err)
}

func eventLines(e *client.Event) (lines []string) {
	for _, c := range e.Changes {
		lines = append(lines, c.Summary)
	}
	for _, o := range e.Outcomes {
		switch {
		case o.Failure != "":
			lines = append(lines, fmt.Sprintf("version %d has failed: %s", o.Version, o.Failure))
		case o.Step == client.StepRollout:
			lines = append(lines, fmt.Sprintf("version %d is in force on every host", o.Version))
		default:
			lines = append(lines, fmt.Sprintf("version %d has been obeyed", o.Version))
		}
	}
	for _, v := range e.VMs {
		name := v.Name
		if name == "" {
			name = string(v.ID)
		}
		lines = append(lines, strings.TrimSuffix(fmt.Sprintf("VM %s is %s: %s", name, v.State, v.Reason), ": "))
	}
	for _, h := range e.Hosts {
		lines = append(lines, fmt.Sprintf("host %s is %s", h.Name, h.State))
	}
	return lines
}
