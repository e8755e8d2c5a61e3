package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func addQuotaFlags(cmd *cobra.Command) {
	for _, limit := range limitsOf(&client.Quota{}, client.Usage{}) {
		if limit.isSize() {
			cmd.Flags().Var(new(mebibytes), limit.flag, "the most "+limit.what)
		} else {
			cmd.Flags().Int(limit.flag, 0, "the most "+limit.what)
		}
	}
}

func defaultQuotaCommand() *cobra.Command {
	set := Command("set", "Alter it; existing tenants keep theirs", func(s *Session, _ []string) error {
		q := quotaOf(s.Command)
		if q == (client.Quota{}) {
			return errors.New("nothing to change: give a limit such as --vms 100; `palisade default-quota show` shows the present ones")
		}
		return s.printQuota(s.Client.SetDefaultQuota(s.Context(), q))
	})
	addQuotaFlags(set)
	show := Command("show", "Show it", func(s *Session, _ []string) error { return s.printQuota(s.Client.DefaultQuota(s.Context())) })
	return parent("default-quota", "Set the quota that new tenants get", set, show)
}

func (s *Session) printQuota(q *client.Quota, err error) error {
	if err != nil {
		return err
	}
	return s.Print(q, func(t Table) {
		t.Row("RESOURCE", "QUOTA")
		for _, limit := range limitsOf(q, client.Usage{}) {
			row := []any{limit.flag, *cmp.Or(*limit.quota, new(0))}
			if limit.isSize() {
				row = append(row, "MiB")
			}
			t.Row(row...)
		}
	})
}
