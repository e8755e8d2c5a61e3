package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/palisade-cloud/palisade/client"
)

// writeCommand returns a command that commits a change and waits for it.
func writeCommand(use, short string, run func(s *Session, args []string) error) *cobra.Command {
	cmd := Command(use, short, run)
	cmd.Flags().Bool("no-wait", false, "return once the change is committed; \"palisade wait\" waits for it later")
	cmd.Flags().String("idempotency-key", "", "makes it safe to run the command again, for three minutes or more")
	timeoutFlag(cmd)
	return cmd
}

func timeoutFlag(cmd *cobra.Command) {
	cmd.Flags().Duration("timeout", 5*time.Minute, "how long to wait; a committed change goes on regardless")
}

// editCommand returns a command whose arguments become the edits of one change.
func editCommand(use, short string, edits func(s *Session, args []string) ([]client.Edit, error)) *cobra.Command {
	return writeCommand(use, short, func(s *Session, args []string) error {
		list, err := edits(s, args)
		if err != nil {
			return err
		}
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Tenant.Change(ctx, list, opts...)
		})
	})
}

// each makes one edit of each argument.
func each[T ~string](args []string, edit func(T) client.Edit) []client.Edit {
	edits := make([]client.Edit, len(args))
	for i, arg := range args {
		edits[i] = edit(T(arg))
	}
	return edits
}

// withWriteFlags runs work as the flags of a writeCommand say.
func (s *Session) withWriteFlags(work func(context.Context, []client.WriteOption) error) error {
	timeout, _ := s.Flags().GetDuration("timeout")
	if timeout <= 0 {
		return errors.New("--timeout must be more than zero; --no-wait returns at commit")
	}
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	key, _ := s.Flags().GetString("idempotency-key")
	opts := []client.WriteOption{client.IdempotencyKey(key)}
	if s.noWait() {
		opts = append(opts, client.NoWait())
	}
	return work(ctx, opts)
}

func (s *Session) noWait() bool {
	set, _ := s.Flags().GetBool("no-wait")
	return set
}

// write runs a write with the command's flags and a progress line, and prints what became of it.
func (s *Session) write(do func(context.Context, []client.WriteOption) (*client.Change, error)) error {
	return s.withWriteFlags(func(ctx context.Context, opts []client.WriteOption) error { return s.follow(ctx, opts, do) })
}

func (s *Session) follow(ctx context.Context, opts []client.WriteOption, do func(context.Context, []client.WriteOption) (*client.Change, error)) error {
	line := newProgressLine(s)
	opts = append(opts, client.OnProgress(line.show))

	began := time.Now()
	change, err := do(ctx, opts)
	if change != nil && client.CodeOf(err) == client.CodeAlreadyApplied {
		fmt.Fprintln(s.ErrOrStderr(), "an earlier attempt made this change; the ids of anything that it created are no longer known")
		err = nil
		if !s.noWait() {
			change, err = s.waitForVersion(ctx, change.Tenant, change.Version, change.Epoch, opts)
		}
	}
	line.clear()
	if change == nil {
		return err
	}
	// Even if the wait failed, the user needs the version and the ids.
	return errors.Join(err, s.Print(change, func(t Table) {
		for _, r := range change.Results {
			switch {
			case r.Recovery != nil:
				t.Row(r.Name, "goes back to", r.Recovery.To, r.Recovery.Snapshot)
			case r.Problem != "":
				t.Row(r.Name, "stays off: "+r.Problem)
			case r.Address != "" && r.VM == "":
				t.Row(r.Address)
			case r.Address != "":
				t.Row(r.VM, r.Address)
			case r.Group != "":
				t.Row(r.Group)
			case r.Rule != "":
				t.Row(r.Rule)
			case r.Blocks != client.BlockCounts{}:
				t.Line("blocks added: %d, removed: %d", r.Blocks.Added, r.Blocks.Removed)
			case r.Entries != nil:
				t.Line("entries added: %d, removed: %d", r.Entries.Added, r.Entries.Removed)
			}
		}
		for _, d := range change.DisksLeft {
			t.Line("disk %s of VM %s stays on host %s: %s", d.ID, cmp.Or(d.VMName, string(d.VM)), d.HostName, d.KeptBecause)
		}
		switch {
		case change.Done() && s.Name() == "wait": // the change began earlier than this command
			t.Line("version %d enforced", change.Version)
		case change.Done():
			t.Line("version %d enforced in %v", change.Version, time.Since(began).Round(time.Millisecond))
		case client.CodeOf(err) == client.CodeVMFailed:
			t.Line("version %d is enforced, but not all its VMs did as it asks", change.Version)
		case change.Stage == client.Enforced:
			t.Line("version %d %s", change.Version, change.Summary())
		default:
			t.Line("version %d committed, not yet enforced", change.Version)
		}
	}))
}

// progressLine rewrites one line on a terminal. Elsewhere it adds a line a second.
type progressLine struct {
	s     *Session
	width int // 0 unless standard error is a terminal
	shown time.Time
}

func newProgressLine(s *Session) *progressLine {
	line := &progressLine{s: s}
	if f, ok := s.ErrOrStderr().(*os.File); ok {
		line.width, _, _ = term.GetSize(int(f.Fd()))
	}
	return line
}

const eraseLine = "\r\x1b[K"

func (p *progressLine) show(change *client.Change) {
	if change.Epoch == "" {
		return // a version that the user typed, which no controller has yet confirmed to exist
	}
	p.print(fmt.Sprintf("version %d: %s", change.Version, change.Summary()))
}

func (p *progressLine) print(text string) {
	text = Harmless(text)
	switch {
	case p.width > 0:
		fmt.Fprintf(p.s.ErrOrStderr(), "%s%.*s", eraseLine, p.width-1, text)
	case time.Since(p.shown) >= time.Second:
		fmt.Fprintln(p.s.ErrOrStderr(), text)
	default:
		return
	}
	p.shown = time.Now()
}

func (p *progressLine) clear() {
	if p.width > 0 && !p.shown.IsZero() {
		fmt.Fprint(p.s.ErrOrStderr(), eraseLine)
	}
}

func waitCommand() *cobra.Command {
	cmd := Command("wait VERSION", "Wait until a committed change is enforced, and its VMs have started or stopped", func(s *Session, args []string) error {
		version, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a version: give the number that the write printed", args[0])
		}
		epoch, _ := s.Flags().GetString("epoch")
		me, err := s.Client.WhoAmI(s.Context())
		if err != nil {
			return err
		}
		tenant := cmp.Or(tenantFlag(s.Command), me.Tenant) // either way, the wait is for whichever tenants the version changed
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.waitForVersion(ctx, tenant, client.Version(version), client.Epoch(epoch), opts)
		})
	})
	cmd.Flags().String("epoch", "", "fail if the cluster has been restored since this epoch, which a write's JSON names")
	timeoutFlag(cmd)
	return cmd
}

func (s *Session) waitForVersion(ctx context.Context, tenant client.TenantID, version client.Version, epoch client.Epoch, opts []client.WriteOption) (*client.Change, error) {
	done, err := s.Client.Wait(ctx, &client.Change{Tenant: tenant, Version: version, Stage: client.Committed}, opts...)
	switch code := client.CodeOf(err); {
	case err != nil && code != client.CodeWaitTimeout && code != client.CodeVMFailed:
		return nil, err
	case epoch != "" && done.Epoch != "" && !strings.EqualFold(string(epoch), string(done.Epoch)):
		return nil, fmt.Errorf("the cluster is in epoch %s, and not %s, so it has been restored since: make the change again if it is missing", done.Epoch, epoch)
	}
	return done, err
}
