package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

// rightsFlags say what a token may do.
type rightsFlags struct {
	operator, readOnly, independent bool
	groups, allow                   []string
}

func (f *rightsFlags) register(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.operator, "operator", false, "it may do everything, in every tenant")
	cmd.Flags().BoolVar(&f.readOnly, "read-only", false, "it can change nothing")
	cmd.Flags().BoolVar(&f.independent, "independent", false, "for a customer: it may outlast your own token, and is not revoked with it (operators only)")
	cmd.Flags().StringSliceVarP(&f.groups, "group", "g", nil, "it can change only this `group`'s rules, and VMs that are in no other; repeat for several")
	cmd.Flags().StringSliceVar(&f.allow, "allow", nil, "it can do only these `tasks`: snapshot, snapshot-create, floating, floating-attach, power, vm, policy")
}

func (f *rightsFlags) spec(cmd *cobra.Command) (client.TokenSpec, error) {
	spec := client.TokenSpec{Role: client.RoleTenant, Tenant: tenantFlag(cmd), ReadOnly: f.readOnly, Independent: f.independent}
	if cmd.Flags().Changed("group") && len(f.groups) == 0 {
		return spec, errors.New("--group is empty: name a group, or leave the flag out for a token with no such limit")
	}
	if cmd.Flags().Changed("allow") && len(f.allow) == 0 {
		return spec, errors.New("--allow is empty: name a task, or leave the flag out for a token with no such limit")
	}
	for _, g := range f.groups {
		spec.Groups = append(spec.Groups, client.GroupID(g))
	}
	for _, task := range f.allow {
		spec.Allow = append(spec.Allow, client.Task(task))
	}
	if f.operator {
		spec.Role = client.RoleOperator
	}
	return spec, nil
}

func wordLimits(t client.Token) string {
	var tasks []string
	for _, task := range t.Allow {
		tasks = append(tasks, string(task))
	}
	groups := strings.Join(t.GroupNames, ",")
	switch {
	case t.Suspended:
		return "nothing (suspended)"
	case t.ReadOnly:
		return "reading"
	case tasks != nil && groups != "":
		return fmt.Sprintf("tasks %s in %s", strings.Join(tasks, ","), groups)
	case tasks != nil:
		return "tasks " + strings.Join(tasks, ",")
	}
	return groups
}
