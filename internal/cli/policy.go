package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

func applyCommand() *cobra.Command {
	var path, ifMatch string
	var dryRun bool
	cmd := writeCommand("apply", "Make the groups and rules match a YAML or JSON file, as one change", func(s *Session, _ []string) error {
		if err := s.checkDryRunFlags(dryRun); err != nil {
			return err
		}
		if !dryRun && s.Flags().Changed("exit-code") {
			return errors.New("--exit-code goes with --dry-run")
		}
		file, err := s.readText(path)
		if err != nil {
			return err
		}
		if dryRun {
			err = s.plan(file, ifMatch)
		} else {
			err = s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
				if ifMatch != "" {
					opts = append(opts, client.IfMatch(ifMatch))
				}
				return s.Tenant.Apply(ctx, file, append(opts, s.coverOptions()...)...)
			})
		}
		if e, ok := errors.AsType[*client.Error](err); ok && e.Line != 0 {
			return fmt.Errorf("%s: %w", path, err)
		}
		return err
	})
	cmd.Long = cmd.Short + ".\n\nGroups that the file leaves out are deleted, except the default group, which is left alone.\nA list of blocks replaces those of the tenant's own set, and a file with none leaves them alone.\nA file that has address_lists has all the tenant's, and one without that key leaves them alone.\n`palisade export` writes such a file."
	cmd.Flags().StringVarP(&path, "file", "f", "", "the file, or - for standard input")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show what access would open and close, and change nothing")
	cmd.Flags().StringVar(&ifMatch, "if-match", "", "refuse if anything has changed since export or --dry-run printed this `etag`")
	coverFlag(cmd)
	_ = cmd.MarkFlagRequired("file") // it is defined above
	exitCodeFlag(cmd, "with --dry-run, if the tenant does not match the file")
	return cmd
}

func (s *Session) checkDryRunFlags(dryRun bool) error {
	for _, name := range []string{"no-wait", "timeout", "idempotency-key"} {
		if dryRun && s.Flags().Changed(name) {
			return fmt.Errorf("a dry run makes no change, so it has no use for --%s", name)
		}
	}
	return nil
}

func bareETag(etag string) string { return strings.Trim(etag, `" `) }

func (s *Session) plan(file, ifMatch string) error {
	plan, err := s.Tenant.Plan(s.Context(), file, s.coverOptions()...)
	if err != nil {
		return err
	}
	if want, now := bareETag(ifMatch), bareETag(plan.ETag); want != "" && want != "*" && want != now && plan.Edits > 0 {
		return fmt.Errorf("apply would refuse --if-match %s, since the etag is now %s: export again, and redo your edit", want, now)
	}
	return s.printVerdict(plan.Edits == 0, plan, func(t Table) {
		for _, name := range plan.Creates {
			t.Row("create", name)
		}
		for _, name := range plan.Deletes {
			t.Row("delete", name)
		}
		for _, line := range slices.Concat(plan.Ranges, plan.AddressLists) {
			t.Line("%s", line)
		}
		for _, a := range plan.Closes {
			drawAccess(t, "close", a)
		}
		for _, a := range plan.Opens {
			drawAccess(t, "open", a)
		}
		for _, line := range plan.Unblocks {
			t.Row("unblock", line)
		}
		for _, line := range plan.Blocks {
			t.Row("block", line)
		}
		for _, line := range plan.Replaces {
			t.Line(replacesNote, line)
		}
		switch {
		case plan.Edits == 0:
			t.Line("the tenant already matches the file")
			return
		case len(plan.Opens)+len(plan.Closes)+len(plan.Blocks)+len(plan.Unblocks)+len(plan.Ranges) == 0:
			t.Line("no access would open or close")
		}
		t.Line("nothing was changed; to apply exactly this, use --if-match %s", bareETag(plan.ETag))
	})
}

func drawAccess(t Table, verb string, a client.Access) {
	scope := fmt.Sprintf("VMs: %d", a.Members)
	if !a.From.IsZero() {
		scope += ", from " + a.From.Format(time.RFC3339)
	}
	if a.Addresses != nil {
		scope += ", for " + strings.Join(a.Addresses, ", ")
	}
	if a.MoreAddresses > 0 {
		scope += fmt.Sprintf(" and %d more", a.MoreAddresses)
	}
	t.Row(verb, a.Group, a.Rule, scope)
}

func exportCommand() *cobra.Command {
	return Command("export", "Write the groups and rules as a file for apply", func(s *Session, _ []string) error {
		policy, err := s.Tenant.Export(s.Context())
		if err != nil {
			return err
		}
		advice := "To lose nobody else's changes: palisade apply -f FILE --if-match " + bareETag(policy.ETag)
		if !s.wantsJSON() {
			_, err = fmt.Fprintf(s.OutOrStdout(), "# %s\n%s", advice, policy.File)
			return err
		}
		var file map[string]any
		if err := yaml.Unmarshal([]byte(policy.File), &file); err != nil {
			return err
		}
		fmt.Fprintln(s.ErrOrStderr(), advice) // JSON has no comments
		return s.printJSON(file, "  ")
	})
}

func explainCommand() *cobra.Command {
	var at moment
	cmd := Command("explain FROM TO TRAFFIC", "Say whether a flow is allowed, and why", func(s *Session, args []string) error {
		e, err := s.Tenant.ExplainAt(s.Context(), client.Moment(at), args[0], args[1], args[2])
		if err != nil {
			return err
		}
		verdict := map[bool]string{true: "allowed", false: "denied"}
		return s.printVerdict(e.Allowed, e, func(t Table) {
			t.Line("%s at version %d: %s from %s to %s", verdict[e.Allowed], e.Version, args[2], e.Egress.Address, e.Ingress.Address)
			t.Row("egress", verdict[e.Egress.Allowed], e.Egress.Reason)
			t.Row("ingress", verdict[e.Ingress.Allowed], e.Ingress.Reason)
			for _, side := range []client.Side{e.Egress, e.Ingress} {
				if e.Allowed && side.BandwidthMbit != 0 {
					t.Line("limit: %s has %d Mbit/s each way, for all its flows", side.Address, side.BandwidthMbit)
				}
			}
			for _, obstacle := range e.Obstacles {
				t.Line("in the way: %s", obstacle)
			}
			if e.Covers != "" {
				t.Line("%s", e.Covers)
			}
		})
	})
	exitCodeFlag(cmd, "if the flow is denied")
	cmd.Flags().Var(&at, "at", "answer for the past: a version, "+when.Forms)
	cmd.Example = "  palisade explain web-1 db-1 tcp/5432\n  palisade explain 203.0.113.9 web-1 tcp/443"
	return cmd
}
