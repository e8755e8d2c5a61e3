package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func tenantCommand() *cobra.Command {
	var given labels
	var ranges []string
	create := Command("create NAME", "Create a tenant, closed to ingress and open to egress", func(s *Session, args []string) error {
		values, err := given.values()
		if err != nil {
			return err
		}
		return s.printTenant(s.Client.CreateTenant(s.Context(), client.TenantSpec{Name: args[0], Quota: quotaOf(s.Command), Labels: values, Ranges: ranges}))
	})
	create.Flags().VarP(&given, "label", "l", "labels, as key=value")
	create.Flags().StringSliceVar(&ranges, "range", nil, "a private `network` for its own VMs (default: they use the pools)")
	quota := Command("quota TENANT", "Alter a tenant's quota", func(s *Session, args []string) error {
		q := quotaOf(s.Command)
		if q == (client.Quota{}) {
			return errors.New("nothing to change: give a limit such as --vms 100; `palisade tenant show` shows the present ones")
		}
		return s.printTenant(s.Client.Tenant(client.TenantID(args[0])).SetQuota(s.Context(), q))
	})
	addQuotaFlags(create)
	addQuotaFlags(quota)
	show := Command("show [TENANT]", "Show a tenant's usage and quota; a tenant can see its own", func(s *Session, args []string) error {
		if len(args) > 0 {
			if s.Flags().Changed("tenant") {
				return errors.New("name the tenant once: as the argument, or with --tenant")
			}
			s.Tenant = s.Client.Tenant(client.TenantID(args[0]))
		}
		return s.printTenant(s.Tenant.Get(s.Context()))
	})
	show.Annotations[takesTenant] = "yes"
	cmd := parent("tenant", "Create tenants and set their quotas", create, quota, show, tenantUpdate(), tenantDelete(), tenantSuspend(), tenantResume(),
		Command("list", "List tenants", func(s *Session, _ []string) error {
			return PrintList(s, s.Client.Tenants(s.Context()), "NAME ID VMS GROUPS RULES CREATED NOTES", func(t client.Tenant) []any {
				notes := ""
				if len(t.Quarantines) > 0 {
					notes = quarantineMark(t.Quarantines)
				}
				return []any{t.Name, t.ID, t.Usage.VMs, t.Usage.Groups, t.Usage.Rules, t.Created, notes}
			})
		}),
	)
	cmd.AddCommand(tenantQuarantineCommands()...)
	return cmd
}

type limit struct {
	flag, what string
	quota      **int
	used       any
}

func (l limit) isSize() bool {
	return l.flag == "memory" || l.flag == "disk" || l.flag == "snapshot-data"
}

func limitsOf(q *client.Quota, u client.Usage) []limit {
	return []limit{
		{"vms", "VMs", &q.VMs, u.VMs},
		{"cpus", "CPUs", &q.CPUs, u.CPUs},
		{"memory", "memory, in MiB or such as 64G", &q.MemoryMiB, u.MemoryMiB},
		{"disk", "disk, in MiB or such as 2T", &q.DiskMiB, u.DiskMiB},
		{"snapshots", "snapshots", &q.Snapshots, u.Snapshots},
		{"snapshot-data", "data in snapshots, in MiB or such as 2T", &q.SnapshotMiB, u.SnapshotMiB},
		{"groups", "groups", &q.Groups, u.Groups},
		{"rules", "rules", &q.Rules, u.Rules},
		{"blocks", "blocks of its own", &q.Blocks, u.Blocks},
		{"address-lists", "address lists", &q.AddressLists, u.AddressLists},
		{"list-entries", "entries in all its address lists", &q.ListEntries, u.ListEntries},
		{"dns-names", "DNS names in its rules", &q.DNSNames, u.DNSNames},
		{"ranges", "ranges of its own", &q.Ranges, u.Ranges},
		{"floating", "floating addresses", &q.Floating, u.Floating},
		{"text-mib", "MiB of VMs' labels, SSH keys and user data", &q.TextMiB, u.TextMiB},
		{"rules-per-group", "rules a group, each way", &q.RulesPerGroup, ""},
		{"groups-per-vm", "groups a VM", &q.GroupsPerVM, ""},
		{"members-per-group", "members a group", &q.MembersPerGroup, ""},
	}
}

func quotaOf(cmd *cobra.Command) (q client.Quota) {
	for _, limit := range limitsOf(&q, client.Usage{}) {
		if n := numberFlag(cmd, limit.flag); cmd.Flags().Changed(limit.flag) {
			*limit.quota = &n
		}
	}
	return q
}

func (s *Session) printTenant(tenant *client.Tenant, err error) error {
	if err != nil {
		return err
	}
	return s.Print(tenant, func(t Table) {
		t.Line("tenant %s (%s)", tenant.Name, tenant.ID)
		if len(tenant.Labels) > 0 {
			t.Line("labels %s", labelText(tenant.Labels))
		}
		if len(tenant.Ranges) > 0 {
			t.Line("addresses from %s", strings.Join(tenant.Ranges, ", "))
		}
		if len(tenant.Quarantines) > 0 {
			t.Line("cut off by %s", quarantineText(tenant.Quarantines))
		}
		t.Row("RESOURCE", "USED", "QUOTA")
		for _, limit := range limitsOf(&tenant.Quota, tenant.Usage) {
			row := []any{limit.flag, limit.used, *cmp.Or(*limit.quota, new(0))}
			if limit.isSize() {
				row = append(row, "MiB")
			}
			t.Row(row...)
		}
	})
}

func tenantUpdate() *cobra.Command {
	var given labels
	var patch client.TenantPatch
	cmd := Command("update TENANT", "Change a tenant's labels, which usage reports", func(s *Session, args []string) (err error) {
		if patch.SetLabels, err = given.values(); err != nil {
			return err
		}
		return s.printTenant(s.Client.Tenant(client.TenantID(args[0])).Update(s.Context(), patch))
	})
	cmd.Flags().VarP(&given, "label", "l", "labels to set, as key=value")
	cmd.Flags().StringSliceVar(&patch.RemoveLabels, "remove-label", nil, "keys of labels to remove")
	cmd.MarkFlagsOneRequired("label", "remove-label")
	return cmd
}

func tenantDelete() *cobra.Command {
	var withVMs bool
	cmd := writeCommand("delete TENANT", "Delete a tenant with its groups and tokens", func(s *Session, args []string) error {
		tenant := s.Client.Tenant(client.TenantID(args[0]))
		remove := tenant.Delete
		if withVMs {
			remove = tenant.DeleteWithVMs
		}
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			change, err := remove(ctx, opts...)
			if client.CodeOf(err) == client.CodeInUse {
				err = fmt.Errorf("%w (here, add --with-vms)", err)
			}
			return change, err
		})
	})
	cmd.Flags().BoolVar(&withVMs, "with-vms", false, "delete its VMs and its snapshots too")
	return cmd
}
