// Package cli holds the commands that talk to the API. They use the public client and nothing else.
package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// The sections of the root command's help.
const (
	tenantSection   = "tenant"
	OperatorSection = "operator"
)

// New returns the root command with every API command under it, and those that more adds.
// Its caller prints the error that Execute returns, and exits with its ExitStatus.
func New(more ...func(root *cobra.Command)) *cobra.Command {
	root := &cobra.Command{
		Use:           "palisade",
		Short:         "Run tenants' VMs on your own servers, and keep the tenants apart",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       release.Number,

		PersistentPreRunE: refuseIdleFlags,
	}
	flags := root.PersistentFlags()
	flags.String("config", "", "the file with the cluster's endpoints, CA and token (default $PALISADE_CONFIG, or palisade/config.json in your settings)")
	flags.StringSlice("endpoint", nil, "controllers to use instead of the file's (default $PALISADE_ENDPOINT)")
	flags.StringP("tenant", "t", "", "the tenant to act on, with an operator's token (default $PALISADE_TENANT)")
	flags.VarP(new(outputTable), "output", "o", "table or json")

	section := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = id
			root.AddCommand(cmd)
		}
	}
	section(tenantSection, "Within a tenant:", vmCommand(), zoneCommand(), diskCommand(), snapshotCommand(), floatingCommand(), rangeCommand(), groupCommand(), ruleCommand(), ruleSetCommand(), addressListCommand(), blockCommand(), memberCommand(), applyCommand(), exportCommand(),
		explainCommand(), searchCommand(), auditCommand(), eventsCommand(), usageCommand(), waitCommand(), tokenCommand(), loginCommand(), logoutCommand(), webConsoleCommand(), rawCommand())
	section(OperatorSection, "For operators:", statusCommand(), tenantCommand(), hostCommand(), poolCommand(), networkCommand(), ownerCommand(), reviewCommand(), imageCommand(), repositoryCommand(), defaultQuotaCommand(), defaultLimitsCommand(), apiCertificateCommand(), signInCommand(), clockCommand())
	for _, add := range more {
		add(root)
	}
	guardFlags(root)
	return root
}

// Access returns the config file's content, as the flags and the environment amend it.
// A token comes from the file or $PALISADE_TOKEN and never from a flag, which other users could see.
func Access(cmd *cobra.Command) (access.Access, error) {
	a, err := access.LoadForUser(ConfigPath(cmd))
	if endpoints, _ := cmd.Root().PersistentFlags().GetStringSlice("endpoint"); len(endpoints) > 0 {
		a.Endpoints = endpoints
	}
	return a, err
}

// ConfigPath names the config file.
func ConfigPath(cmd *cobra.Command) string {
	return cmp.Or(rootFlag(cmd, "config"), access.DefaultPath())
}

func rootFlag(cmd *cobra.Command, name string) string {
	return cmd.Root().PersistentFlags().Lookup(name).Value.String()
}

// retryFor outlasts a failover, and no more: someone is waiting to hear that the cluster is down.
const retryFor = 5 * time.Second

// Session is what a running command works with.
type Session struct {
	*cobra.Command
	Client *client.Client
	// Tenant is the one that --tenant names, or the token's own.
	Tenant *client.TenantClient
}

// tenantFlag returns the tenant that the user named, if any.
func tenantFlag(cmd *cobra.Command) client.TenantID {
	return client.TenantID(cmp.Or(rootFlag(cmd, "tenant"), os.Getenv("PALISADE_TENANT")))
}

// Command returns a command that calls the API. The words of use after the first say
// what arguments it takes: NAME is required, [NAME] is not, and NAME... repeats.
func Command(use, short string, run func(s *Session, args []string) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: argsOf(use), Annotations: map[string]string{callsAPI: "yes"},
		RunE: func(cmd *cobra.Command, args []string) error {
			a, err := Access(cmd)
			if err != nil {
				return err
			}
			c, err := a.Client()
			if err != nil {
				return err
			}
			defer c.Close()
			c = c.WithRetryFor(retryFor)
			err = run(&Session{Command: cmd, Client: c, Tenant: c.Tenant(cmp.Or(tenantFlag(cmd), client.Self))}, args)
			if a.SignIn != "" && client.CodeOf(err) == client.CodeUnauthorized {
				return printedError{"you are not signed in, or no longer: run `palisade login`", err}
			}
			return explainError(err)
		},
	}
}

func argsOf(use string) cobra.PositionalArgs {
	words := strings.Fields(use)[1:]
	required := len(words) - strings.Count(use, "[")
	return func(cmd *cobra.Command, args []string) error {
		if err := refuseSwitchValues(cmd, args); err != nil {
			return err
		}
		if len(args) < required || len(args) > len(words) && !strings.Contains(use, "...") {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		if i := slices.IndexFunc(args, blank); i >= 0 {
			return fmt.Errorf("argument %d is empty; usage: %s", i+1, cmd.UseLine())
		}
		return nil
	}
}

// parent returns a command that only holds others. A misspelt one among them is an error, not a page of help.
func parent(name, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Aliases: []string{name + "s"}, Args: cobra.NoArgs, Annotations: map[string]string{onlyHelps: "yes"},
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(children...)
	return cmd
}

// printedError is an error as a terminal may show it.
type printedError struct {
	text  string
	cause error
}

func (e printedError) Error() string { return e.text }
func (e printedError) Unwrap() error { return e.cause }

func explainError(err error) error {
	if err == nil {
		return nil
	}
	text := err.Error()
	if e, ok := errors.AsType[*client.Error](err); ok {
		text = strings.Replace(text, e.Error(), e.Message, 1) // the field is the JSON's, which the user did not write
		if e.InDoubt {
			text += "; the change may or may not have been made"
		}
		if e.RequestID != "" {
			text += fmt.Sprintf(" [%s, request %s]", e.Code, e.RequestID)
		}
	}
	return printedError{Harmless(text), err}
}

// maxInput is over the API's limit, so that the limit is stated in one place.
const maxInput = 65 << 20

// readInput reads a file, or standard input for "-". Text comes as UTF-8, in whichever Unicode form it was saved.
func (s *Session) readInput(path string) ([]byte, error) {
	in := s.InOrStdin()
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		in = f
	}
	limited := &io.LimitedReader{R: in, N: maxInput}
	data, err := settings.ReadText(limited)
	if limited.N == 0 {
		return nil, fmt.Errorf("%s is over %d MiB, which is more than a request can hold", path, maxInput>>20)
	}
	return data, err
}

// readText is readInput for a file that must be text.
func (s *Session) readText(path string) (string, error) {
	text, err := s.readInput(path)
	for i, line := range strings.Split(string(text), "\n") {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return "", fmt.Errorf("%s: line %d is not UTF-8 text: save the file as UTF-8", path, i+1)
		}
	}
	return string(text), err
}
