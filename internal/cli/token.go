package cli

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

func tokenCommand() *cobra.Command {
	return parent("token", "Create and revoke API tokens", tokenCreate(), tokenRevoke(),
		Command("list", "List a tenant's tokens, or else the operators'", func(s *Session, _ []string) error {
			me, err := s.Client.WhoAmI(s.Context())
			if err != nil {
				return err
			}
			return PrintList(s, s.tokens(me), "ID NAME ROLE LIMITED-TO EXPIRES MADE-BY IN-USE-HERE", func(t client.Token) []any {
				var expires any = "never"
				if t.Expires != nil {
					expires = *t.Expires
				}
				maker := string(t.Parent)
				if maker == "" && (t.MakerUnknown || t.Guardian != "") {
					maker = unknown
				}
				switch {
				case t.Independent:
					maker += " (independent)"
				case t.Guardian != "":
					maker += " (revoked with " + string(t.Guardian) + ")"
				}
				if t.SignIn != nil {
					t.Name += " (sign-in rule)"
				}
				return []any{t.ID, t.Name, t.Role, wordLimits(t), expires, maker, map[bool]string{true: "yes"}[t.ID == me.ID]}
			})
		}),
	)
}

func tokenRevoke() *cobra.Command {
	var opts client.RevokeOptions
	cmd := Command("revoke TOKEN", "Revoke a token, given by id or by name, and the tokens that it made", func(s *Session, args []string) error {
		token, err := s.findToken(args[0])
		if err != nil {
			return err
		}
		return s.revoke(token, opts)
	})
	cmd.Flags().BoolVar(&opts.KeepChildren, "keep-children", false, "keep the tokens that it made, as when it is replaced and has not leaked")
	return cmd
}

func (s *Session) revoke(token client.TokenID, opts client.RevokeOptions) error {
	done, err := s.Client.Revoke(s.Context(), token, opts)
	if err != nil {
		return s.printDone(err, "revoked %s", token)
	}
	return s.Print(done, func(t Table) {
		say := func(what string, tokens []client.RevokedToken) {
			for _, token := range tokens {
				t.Line("%s", strings.TrimSpace(fmt.Sprint(what, " ", token.ID, " ", token.Name)))
			}
		}
		say("revoked", done.Revoked)
		say("suspended, since it may descend from a revoked token:", done.Suspended)
		say("still works, since it was made as independent:", done.Independent)
	})
}

// tokens lists those of the tenant that is named, or else of the caller's own kind.
func (s *Session) tokens(me *client.Token) iter.Seq2[client.Token, error] {
	if me.Role == client.RoleOperator && tenantFlag(s.Command) == "" {
		return s.Client.Tokens(s.Context())
	}
	return s.Tenant.Tokens(s.Context())
}

// findToken resolves a name among the tokens that `token list` shows. An id comes first, and
// without --tenant needs no read, so that a token can be revoked while reads are being refused.
func (s *Session) findToken(ref string) (client.TokenID, error) {
	if _, isID := id.ParseAPIToken(ref); isID && !s.Flags().Changed("tenant") {
		return client.TokenID(ref), nil
	}
	me, err := s.Client.WhoAmI(s.Context())
	if err != nil {
		return "", err
	}
	var named []string
	for t, err := range s.tokens(me) {
		switch {
		case err != nil:
			return "", err
		case fold.Text(t.ID) == fold.Text(ref):
			return t.ID, nil
		case t.Name != "" && fold.Text(t.Name) == fold.Text(ref):
			named = append(named, string(t.ID))
		}
	}
	switch len(named) {
	case 0:
		return "", fmt.Errorf("there is no token %q among those that `palisade token list` shows; an operator finds a tenant's with --tenant", ref)
	case 1:
		return client.TokenID(named[0]), nil
	}
	return "", fmt.Errorf("%d tokens are called %q: give one of the ids %s", len(named), ref, strings.Join(named, ", "))
}

func tokenCreate() *cobra.Command {
	var rights rightsFlags
	var ttl time.Duration
	var save string
	var public []string
	cmd := Command("create [NAME]", "Create a token for a tenant, or with --operator for an operator", func(s *Session, args []string) error {
		seconds, err := TTLSeconds(s.Command, ttl)
		if err != nil {
			return err
		}
		spec, err := rights.spec(s.Command)
		if err != nil {
			return err
		}
		spec.TTLSeconds = seconds
		if len(args) > 0 {
			spec.Name = args[0]
		}
		if len(public) > 0 {
			if save == "" {
				return errors.New("--public-endpoint goes into the file that --save writes: add --save FILE")
			}
			if _, err := (access.Access{Endpoints: public}).Client(); err != nil {
				return err
			}
		}
		if _, err := os.Lstat(save); err == nil {
			return fmt.Errorf("%s exists, and may hold the only copy of a token: choose another file", save)
		}
		token, err := s.Client.CreateToken(s.Context(), spec)
		if err != nil {
			return err
		}
		if save == "" {
			return s.Print(token, func(t Table) {
				fmt.Fprintf(s.ErrOrStderr(), "created %s%s; its secret is shown only now\n", token.ID, wordExpiry(token))
				t.Line("%s", token.Secret)
			})
		}
		a, err := Access(s.Command)
		if len(public) > 0 {
			a = access.Access{Endpoints: public}
		}
		if err == nil {
			err = a.WithToken(token.Secret).Save(save)
		}
		if err != nil {
			return errors.Join(err, s.Client.RevokeToken(s.Context(), token.ID))
		}
		token.Secret = ""
		return s.Print(token, func(t Table) {
			t.Line("created %s%s; to use it, set PALISADE_CONFIG=%s", token.ID, wordExpiry(token), save)
		})
	})
	rights.register(cmd)
	cmd.Flags().Var((*Lifetime)(&ttl), "ttl", "how long it lasts, such as 12h or 30d (default: as long as your own token, or for ever if it is independent)")
	cmd.Flags().StringVar(&save, "save", "", "write a whole config `file` to hand to its user, instead of printing the secret")
	cmd.Flags().StringSliceVar(&public, "public-endpoint", nil, "with --save: the file has this `address`, which the API's certificate covers, and not the cluster's authority")
	return cmd
}

// TTLSeconds reads a command's --ttl, and gives zero if that was left out.
func TTLSeconds(cmd *cobra.Command, ttl time.Duration) (int, error) {
	if cmd.Flags().Changed("ttl") && (ttl < time.Second || ttl%time.Second != 0) {
		return 0, fmt.Errorf("--ttl must be a whole number of seconds, more than zero, and not %v; leave it out for the default", ttl)
	}
	return int(ttl / time.Second), nil
}

func wordExpiry(token *client.Token) string {
	if token.Expires == nil {
		return ""
	}
	return ", which expires at " + token.Expires.Format(time.RFC3339)
}
