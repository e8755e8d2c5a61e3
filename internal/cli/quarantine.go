package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
)

func vmQuarantineCommands() []*cobra.Command {
	return quarantineCommands("VM...", "VMs, by name or address,", vmTargets)
}

func tenantQuarantineCommands() []*cobra.Command {
	return quarantineCommands("TENANT", "a whole tenant, by name or address,", func(s *Session, args []string) ([]client.QuarantineTarget, error) {
		return []client.QuarantineTarget{{WholeTenant: true}}, s.useTenantOrOwner(args[0])
	})
}

// useTenantOrOwner turns the session to a tenant that is given by its name, its id or one of its addresses.
func (s *Session) useTenantOrOwner(ref string) error {
	s.Tenant = s.Client.Tenant(client.TenantID(ref))
	named, err := s.Tenant.Get(s.Context())
	if client.CodeOf(err) == client.CodeNotFound {
		_, err := s.useOwnerOf([]string{ref})
		return err
	}
	if err != nil || !isAddress(ref) {
		return err
	}
	switch owner, err := s.Client.AddressOwner(s.Context(), ref); {
	case client.CodeOf(err) == client.CodeNotFound, client.CodeOf(err) == client.CodeForbidden: // a tenant's token can mean only its own tenant
	case err != nil:
		return fmt.Errorf("%s is the name of tenant %s, but may be another's address, so give the id of the one that you mean: %w", ref, named.ID, err)
	case owner.Tenant != named.ID:
		return fmt.Errorf("%s is the name of tenant %s, and an address of tenant %s (%s): give the id of the one that you mean", ref, named.ID, owner.TenantName, owner.Tenant)
	}
	return nil
}

func isAddress(text string) bool {
	_, err := netip.ParseAddr(strings.TrimSpace(text))
	return err == nil
}

// lift makes edits that each end a quarantine, and names those that remain.
func (s *Session) lift(edits []client.Edit) error {
	return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
		change, err := s.Tenant.Change(ctx, edits, opts...)
		if err == nil {
			s.noteQuarantinesLeft(change.Results)
		}
		return change, err
	})
}

// quarantineCommands returns the command that cuts its targets off, and the one that restores them.
func quarantineCommands(use, what string, find func(*Session, []string) ([]client.QuarantineTarget, error)) []*cobra.Command {
	var reason string
	var all bool
	cut := editCommand("quarantine "+use, "Cut "+what+" off from everything", func(s *Session, args []string) (edits []client.Edit, _ error) {
		targets, err := find(s, args)
		for _, t := range targets {
			edits = append(edits, client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: t, Reason: reason}})
		}
		return edits, err
	})
	cut.Flags().StringVar(&reason, "reason", "", "why; the tenant sees it")
	lift := writeCommand("unquarantine "+use, "Let "+what+" back on the network", func(s *Session, args []string) error {
		targets, err := find(s, args)
		if err != nil {
			return err
		}
		var edits []client.Edit
		for _, t := range targets {
			edits = append(edits, client.Edit{LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: t, All: all}})
		}
		return s.lift(edits)
	})
	lift.Flags().BoolVar(&all, "all", false, "end the tenant's own quarantine too (operators only)")
	return []*cobra.Command{cut, lift}
}

// vmTargets lets an operator who knows only addresses leave the tenant out.
func vmTargets(s *Session, args []string) (targets []client.QuarantineTarget, err error) {
	var owners map[string]*client.AddressOwner
	if tenantFlag(s.Command) == "" {
		if owners, err = s.useOwnerOf(args); err != nil {
			return nil, err
		}
	}
	for _, arg := range args {
		target := client.QuarantineTarget{VM: client.VMID(arg)}
		// Only the id travels on, since within its tenant the address may mean another VM too.
		if owner := owners[arg]; owner != nil {
			if target.VM = owner.VM; target.VM == "" {
				return nil, fmt.Errorf("%s is attached to no VM: name the VM, or quarantine its tenant", owner.Address)
			}
		}
		targets = append(targets, target)
	}
	return targets, nil
}

// useOwnerOf turns the session to the tenant that has those arguments that are addresses, and says whose they are.
func (s *Session) useOwnerOf(args []string) (map[string]*client.AddressOwner, error) {
	addresses := slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return !isAddress(arg) })
	owners, err := readEach(s.Context(), addresses, s.Client.AddressOwner)
	if client.CodeOf(err) == client.CodeForbidden {
		return nil, nil // a tenant's token looks only in its own tenant
	} else if err != nil {
		return nil, err
	}
	byArgument := map[string]*client.AddressOwner{}
	for i, owner := range owners {
		if first := owners[0]; owner.Tenant != first.Tenant {
			return nil, fmt.Errorf("%s is tenant %s's and %s is tenant %s's: a change is to one tenant, so give each its own command",
				first.Address, first.TenantName, owner.Address, owner.TenantName)
		}
		fmt.Fprintf(s.ErrOrStderr(), "%s is tenant %s's, on %s\n", owner.Address, owner.TenantName, cmp.Or(owner.VMName, "no VM"))
		s.Tenant, byArgument[addresses[i]] = s.Client.Tenant(owner.Tenant), owner
	}
	return byArgument, nil
}

// readEach makes a read for each key, several at a time, and gives the answers in order.
func readEach[K, V any](ctx context.Context, keys []K, read func(context.Context, K) (V, error)) ([]V, error) {
	values := make([]V, len(keys))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(32)
	for i, key := range keys {
		reads.Go(func() (err error) { values[i], err = read(ctx, key); return err })
	}
	return values, reads.Wait()
}

// noteQuarantinesLeft keeps a lift from passing for the end of every quarantine.
func (s *Session) noteQuarantinesLeft(lifts []client.EditResult) {
	notes, err := readEach(s.Context(), lifts, s.quarantinesLeft)
	if err != nil {
		notes = append(notes, "cannot tell whether other quarantines remain: "+err.Error())
	}
	for _, note := range notes {
		if note != "" {
			fmt.Fprintln(s.ErrOrStderr(), Harmless(note))
		}
	}
}

func (s *Session) quarantinesLeft(ctx context.Context, lift client.EditResult) (string, error) {
	const still = " is still cut off by "
	if lift.VM == "" {
		t, err := s.Tenant.Get(ctx)
		if err != nil || len(t.Quarantines) == 0 {
			return "", err
		}
		return t.Name + still + quarantineText(t.Quarantines), nil
	}
	v, err := s.Tenant.VM(ctx, lift.VM)
	if err != nil || len(v.Quarantines) == 0 {
		return "", err
	}
	return v.Name + still + quarantineText(v.Quarantines), nil
}

// quarantineMark is the word for a list, which is not empty, in a table.
func quarantineMark(list []client.Quarantine) string {
	switch suspended := slices.ContainsFunc(list, func(q client.Quarantine) bool { return q.Suspends }); {
	case suspended && list[0].Pending:
		return "suspension-pending"
	case suspended:
		return "suspended"
	case list[0].Pending:
		return "quarantine-pending"
	}
	return "quarantined"
}

func quarantineText(list []client.Quarantine) string {
	texts := make([]string, len(list))
	for i, q := range list {
		texts[i] = q.String()
	}
	return strings.Join(texts, ", and ")
}
