package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func signInCommand() *cobra.Command {
	return parent("sign-in", "Let people and jobs sign in through OpenID Connect", signInAdd(), signInList(), signInRemove())
}

func signInAdd() *cobra.Command {
	var rights rightsFlags
	var rule client.SignInRule
	var claims []string
	var secretFile, caFile string
	var ttl time.Duration
	cmd := Command("add NAME", "Give short-lived tokens to those whom a provider vouches for", func(s *Session, args []string) error {
		spec, err := rights.spec(s.Command)
		if err != nil {
			return err
		}
		if spec.Role == client.RoleTenant && spec.Tenant == "" {
			return errors.New("say whose tokens the rule gives, with --tenant or --operator")
		}
		if rule.TokenTTLSeconds, err = TTLSeconds(s.Command, ttl); err != nil {
			return err
		}
		if rule.Claims, err = parseClaims(claims); err != nil {
			return err
		}
		for file, text := range map[*string]*string{&secretFile: &rule.ClientSecret, &caFile: &rule.IssuerCA} {
			if *file == "" {
				continue
			}
			if *text, err = s.readText(*file); err != nil {
				return err
			} else if blank(*text) {
				return fmt.Errorf("%s is empty", *file)
			}
		}
		spec.Name, spec.SignIn = args[0], &rule
		made, err := s.Client.CreateToken(s.Context(), spec)
		if err != nil {
			return err
		}
		return s.Print(made, func(t Table) {
			t.Line("added the sign-in rule %s%s; those whom it admits run `palisade login %s`", made.ID, wordExpiry(made), made.Name)
		})
	})
	cmd.Annotations[takesTenant] = "yes"
	rights.register(cmd)
	f := cmd.Flags()
	f.StringVar(&rule.Issuer, "issuer", "", "the provider's `address`, exactly as its ID tokens have it")
	f.StringVar(&caFile, "issuer-ca", "", "a PEM `file` of the authorities that vouch for the issuer's HTTPS (default: those of each controller's system)")
	f.StringVar(&rule.ClientID, "client-id", "", "the `id` of this cluster's client at the provider, which ID tokens must have as their audience")
	f.StringVar(&secretFile, "client-secret-file", "", "a `file` with the client's secret, if it has one, or - for standard input")
	f.StringArrayVar(&claims, "claim", nil, "a `name=value` that ID tokens must have, where * stands for any text; repeat for several, which must all match")
	f.StringSliceVar(&rule.Scopes, "scope", nil, "have browsers ask for this `scope` too, beside openid, email and profile")
	f.Var((*Lifetime)(&ttl), "ttl", "how long each token lasts, from 1m to 24h (default 1h)")
	return cmd
}

func parseClaims(given []string) (map[string]string, error) {
	claims := map[string]string{}
	for _, text := range given {
		name, value, ok := strings.Cut(text, "=")
		if name = strings.TrimSpace(name); !ok {
			return nil, fmt.Errorf("--claim takes a name and a value, as in groups=ops, and not %q", text)
		} else if _, twice := claims[name]; twice {
			return nil, fmt.Errorf("--claim names %s twice: add a rule for each value, or use a *", name)
		}
		claims[name] = value
	}
	return claims, nil
}

func signInList() *cobra.Command {
	return Command("list", "List the sign-in rules of all tenants", func(s *Session, _ []string) error {
		return PrintList(s, s.Client.SignInRules(s.Context()), "NAME ID ROLE TENANT LIMITED-TO TTL ISSUER CLIENT CLAIMS", func(t client.Token) []any {
			var claims []string
			for _, name := range slices.Sorted(maps.Keys(t.SignIn.Claims)) {
				claims = append(claims, name+"="+t.SignIn.Claims[name])
			}
			return []any{t.Name, t.ID, t.Role, t.Tenant, wordLimits(t), time.Duration(t.SignIn.TokenTTLSeconds) * time.Second, t.SignIn.Issuer, t.SignIn.ClientID, strings.Join(claims, " ")}
		})
	})
}

func signInRemove() *cobra.Command {
	return Command("remove NAME", "Remove a sign-in rule, and revoke the tokens that it has given", func(s *Session, args []string) error {
		for rule, err := range s.Client.SignInRules(s.Context()) {
			if err != nil {
				return err
			}
			if ref := fold.Text(args[0]); ref == fold.Text(rule.Name) || ref == string(rule.ID) {
				return s.revoke(rule.ID, client.RevokeOptions{})
			}
		}
		return fmt.Errorf("there is no sign-in rule %q: `palisade sign-in list` shows them", args[0])
	})
}
