package daemon

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

func joinTokenCommand() *cobra.Command {
	var (
		controller bool
		spec       = client.TokenSpec{Role: client.RoleHostJoin}
		ttl        time.Duration
	)
	cmd := cli.Command("join-token", "Make a token with which new hosts, or a new controller, join", func(s *cli.Session, _ []string) error {
		seconds, err := cli.TTLSeconds(s.Command, ttl)
		if err != nil {
			return err
		}
		if s.Flags().Changed("uses") && spec.Uses < 1 {
			return fmt.Errorf("--uses must be at least 1, not %d; leave it out for the default", spec.Uses)
		}
		spec.TTLSeconds = seconds
		if controller {
			spec.Role = client.RoleControllerJoin
		}
		invitation, err := cli.Access(s.Command)
		if err != nil {
			return err
		}
		// The operator may reach the API by a route, such as a tunnel, that the new machine lacks.
		if invitation.Endpoints, err = apiAddresses(s, invitation); err != nil {
			return err
		}
		token, err := s.Client.CreateToken(s.Context(), spec)
		if err != nil {
			return err
		}
		token.Secret = invitation.WithToken(token.Secret).JoinToken()
		return s.Print(token, func(t cli.Table) { t.Line("%s", token.Secret) })
	})
	cmd.Long = "Print a token that holds the controllers' addresses, the cluster's authority and a secret that expires.\n" +
		"A controller's token gives the authority's key, so guard it as you would the operator's own."
	cmd.Example = "  palisade join-token | ssh host-1 palisade agent join --address 192.0.2.11"
	cmd.Flags().BoolVar(&controller, "controller", false, "for a controller, not for hosts")
	cmd.Flags().Var((*cli.Lifetime)(&ttl), "ttl", "how long it can be used (default: an hour, or until your own token expires if that is sooner)")
	cmd.Flags().IntVar(&spec.Uses, "uses", 0, "how many machines may join with it (default: any number of hosts, or one controller)")
	return cmd
}

// joinFlag takes a join token from a file or standard input, and never from the command line, which
// every user of a machine can read.
type joinFlag struct{ path string }

func (f *joinFlag) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "token-file", "-", "the `file` that holds the join token, or - for standard input")
}

func (f *joinFlag) read(cmd *cobra.Command) (access.Access, error) {
	if access.IsJoinToken(f.path) {
		return access.Access{}, errors.New("--token-file takes the name of a file, not the token itself, as other users can read command lines")
	}
	file := os.Stdin
	if f.path != "-" {
		var err error
		if file, err = os.Open(f.path); err != nil {
			return access.Access{}, err
		}
		defer file.Close()
	}
	if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "Paste the join token, then press Enter and Ctrl-D:")
	}
	return access.ReadJoinToken(file)
}

// noTokenArgs is cobra.NoArgs without the quotation, since a stray argument here is most likely a token.
func noTokenArgs(cmd *cobra.Command, args []string) error {
	if len(args) > 0 {
		return fmt.Errorf("%s takes no arguments; give the join token by --token-file or on standard input", cmd.CommandPath())
	}
	return nil
}
