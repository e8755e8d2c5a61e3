package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func reviewCommand() *cobra.Command {
	cmd := parent("review", "Go through what may have been revoked, after a restore or an upgrade", reviewList(), reviewResume())
	cmd.Long = "A restore suspends the backup's tokens, opened networks, tenants and hosts, since it cannot know which were revoked later. An upgrade lists\n" +
		"the tokens whose maker was never recorded. Resume each that should stay, and revoke the others in the usual way."
	return cmd
}

func parseReviewKind(word string) (client.ReviewKind, error) {
	kind := client.ReviewKind(strings.TrimSuffix(fold.Text(word), "s") + "s")
	if !slices.Contains(client.ReviewKinds, kind) {
		return "", fmt.Errorf("%q is not one of the kinds %v", word, client.ReviewKinds)
	}
	return kind, nil
}

// unreviewed lists some kinds. With --tenant it keeps only that tenant and its tokens.
func (s *Session) unreviewed(kinds ...client.ReviewKind) (all []client.Unreviewed, _ error) {
	var only client.TenantID
	if s.Flags().Changed("tenant") {
		t, err := s.Tenant.Get(s.Context())
		if err != nil {
			return nil, err
		}
		only = t.ID
	}
	for _, kind := range kinds {
		for u, err := range s.Client.Review(s.Context(), kind) {
			if err != nil {
				return nil, err
			}
			if only == "" || u.ID == string(only) || u.Token != nil && u.Token.Tenant == only {
				all = append(all, u)
			}
		}
	}
	return all, nil
}

func reviewList() *cobra.Command {
	cmd := Command("list [KIND]", "List what awaits your word", func(s *Session, args []string) error {
		kinds := client.ReviewKinds
		if len(args) > 0 {
			kind, err := parseReviewKind(args[0])
			if err != nil {
				return err
			}
			kinds = []client.ReviewKind{kind}
		}
		all, err := s.unreviewed(kinds...)
		if err != nil {
			return err
		}
		return s.Print(append([]client.Unreviewed{}, all...), func(t Table) {
			t.header("KIND ID NAME STATE ROLE TENANT")
			for _, u := range all {
				var why []string
				token := client.Token{}
				if u.Token != nil {
					token = *u.Token
				}
				if u.Suspended {
					why = append(why, "suspended")
				}
				if token.ShutOut {
					why = append(why, "shut-out")
				}
				if token.MakerUnknown {
					why = append(why, "maker-unknown")
				}
				t.Row(strings.TrimSuffix(string(u.Kind), "s"), u.ID, u.Name, strings.Join(why, ","), token.Role, token.Tenant)
			}
		})
	})
	cmd.Annotations[takesTenant] = "yes"
	return cmd
}

func reviewResume() *cobra.Command {
	var all bool
	cmd := Command("resume KIND [NAME...]", "Accept some tokens, networks, tenants or hosts as they stand", func(s *Session, args []string) error {
		kind, err := parseReviewKind(args[0])
		if err != nil {
			return err
		}
		if all == (len(args) > 1) {
			return errors.New("give names or ids, or --all, and not both")
		}
		chosen, err := s.unreviewed(kind)
		if err == nil && !all {
			chosen, err = chooseUnreviewed(chosen, args[1:])
		}
		if err != nil {
			return err
		}
		ids := []string{}
		for _, u := range chosen {
			if all && u.Token != nil && u.Token.ShutOut {
				fmt.Fprintf(s.ErrOrStderr(), "%s stays suspended, since a revoked token may have made it: revoke it, or resume it by name\n", Harmless(strings.TrimSpace(u.ID+" "+u.Name)))
				continue
			}
			ids = append(ids, u.ID)
		}
		if err := s.Client.Resume(s.Context(), kind, ids...); err != nil {
			return err
		}
		return s.Print(client.Resume{IDs: ids}, func(t Table) {
			t.Line("resumed %s (%d)", kind, len(ids))
			if kind != client.ReviewTokens && len(ids) > 0 {
				t.Line("That is committed. `palisade status` passes once every host enforces it.")
			}
		})
	})
	cmd.Aliases, cmd.Annotations[takesTenant] = []string{"keep"}, "yes"
	cmd.Example = "  palisade review resume tenant acme\n  palisade review resume tokens --all --tenant acme\n  palisade review resume hosts --all"
	cmd.Flags().BoolVar(&all, "all", false, "all of that kind that `palisade review list` shows, but for tokens that are shut out")
	return cmd
}

// chooseUnreviewed finds one listed thing for each name or id.
func chooseUnreviewed(listed []client.Unreviewed, refs []string) (chosen []client.Unreviewed, _ error) {
	for _, ref := range refs {
		named := slices.DeleteFunc(slices.Clone(listed), func(u client.Unreviewed) bool { return u.ID != fold.Text(ref) })
		if len(named) == 0 {
			named = slices.DeleteFunc(slices.Clone(listed), func(u client.Unreviewed) bool { return fold.Text(u.Name) != fold.Text(ref) })
		}
		switch len(named) {
		case 0:
			return nil, fmt.Errorf("%q is not among those that `palisade review list` shows, so nothing was resumed", ref)
		case 1:
			chosen = append(chosen, named[0])
		default:
			return nil, fmt.Errorf("%d of those that `palisade review list` shows are called %q: give an id", len(named), ref)
		}
	}
	return chosen, nil
}
