package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

func vmConsole() *cobra.Command {
	var opts client.ConsoleOptions
	var escapeKey string
	var quiet time.Duration
	cmd := Command("console VM", "Type at a VM's serial console", func(s *Session, args []string) error {
		escape, err := parseControlKey(escapeKey)
		if err != nil {
			return err
		}
		if s.wantsJSON() {
			return errors.New("a console is a stream of bytes, and has no form in JSON; `palisade vm console-log` has one")
		}
		console, err := s.Tenant.OpenConsole(s.Context(), client.VMID(args[0]), opts)
		if err != nil {
			return err
		}
		defer console.Close()
		v := &consoleViewer{console: console, in: s.InOrStdin(), out: s.OutOrStdout()}
		if keyboard, ok := v.in.(*os.File); ok && term.IsTerminal(int(keyboard.Fd())) {
			fmt.Fprintf(s.ErrOrStderr(), "Connected to %s. Press Enter for a prompt, and Ctrl-%c to leave.\n", Harmless(args[0]), escape+'@')
			defer fmt.Fprintln(s.ErrOrStderr())
			return v.runRaw(s.Context(), int(keyboard.Fd()), escape)
		}
		return v.run(s.Context(), func(ctx context.Context) error { return v.pipe(ctx, quiet) })
	})
	cmd.Long = cmd.Short + `.

At a terminal every key goes to the guest, Ctrl-C included, until you press the escape key. Leaving logs nobody out.
Piped input is sent as it is, and the command ends once the guest has taken all of it and has fallen quiet.
A VM has one session at a time, so this ends any other.`
	f := cmd.Flags()
	f.StringVar(&escapeKey, "escape", "ctrl-]", "the `key` that leaves the console at a terminal")
	f.DurationVar(&quiet, "quiet-for", 2*time.Second, "with piped input, how long the guest must be quiet after the last of it")
	f.IntVar(&opts.Replay, "replay", 0, "begin with so many `bytes` of earlier output")
	return cmd
}

// parseControlKey takes a key as people write it: ctrl-], Ctrl+X or ^X.
func parseControlKey(text string) (byte, error) {
	for _, prefix := range []string{"CTRL-", "CTRL+", "C-", "^"} {
		key, found := strings.CutPrefix(strings.ToUpper(strings.TrimSpace(text)), prefix)
		if found && len(key) == 1 && key[0] >= '@' && key[0] <= '_' {
			return key[0] - '@', nil
		}
	}
	return 0, fmt.Errorf("--escape takes a control key, such as ctrl-] or ^X, and %q is none", text)
}

// consoleViewer joins a console to the command's input and output.
type consoleViewer struct {
	console *client.Console
	in      io.Reader
	out     io.Writer
	// steps rises before and after each write to out, and so is odd during one.
	steps atomic.Int64
}

// errLeft ends a session as its user has asked.
var errLeft = errors.New("the viewer has left")

// run shows the output until the session or feed ends. It does not wait for feed, which may be stuck in a read.
func (v *consoleViewer) run(ctx context.Context, feed func(context.Context) error) error {
	ctx, end := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { v.console.Close() })
	go func() { end(feed(ctx)) }()
	_, err := io.Copy(v, v.console)
	end(fmt.Errorf("the console has closed: %w", err))
	switch why := context.Cause(ctx); {
	case errors.Is(why, errLeft):
		return nil
	case v.console.Pending() > 0:
		return fmt.Errorf("%w; the guest may not have all the input", why)
	default:
		return why
	}
}

func (v *consoleViewer) Write(p []byte) (int, error) {
	v.steps.Add(1)
	defer v.steps.Add(1)
	return v.out.Write(p)
}

func (v *consoleViewer) runRaw(ctx context.Context, keyboard int, escape byte) error {
	// These signals would end the program with the terminal still raw.
	signal.Ignore(syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGQUIT)
	defer stop()
	cooked, err := term.MakeRaw(keyboard)
	if err != nil {
		return err
	}
	defer func() { _ = term.Restore(keyboard, cooked) }() // Only a terminal that has gone refuses.
	return v.run(ctx, func(ctx context.Context) error { return cmp.Or(v.send(ctx, []byte{escape}), errLeft) })
}

// send passes the input on until its end, or until escape unless that is nil.
func (v *consoleViewer) send(ctx context.Context, escape []byte) error {
	for buffer := make([]byte, 4<<10); ; {
		n, err := v.in.Read(buffer)
		keys, escaped := buffer[:n], false
		if escape != nil {
			keys, _, escaped = bytes.Cut(keys, escape)
		}
		if _, broken := v.console.Write(keys); broken != nil {
			<-ctx.Done() // The output ends with the reason.
			return broken
		}
		if escaped || errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// pipe sends all the input, and then waits until the guest has taken it and has written nothing for a while.
func (v *consoleViewer) pipe(ctx context.Context, quiet time.Duration) error {
	if err := v.send(ctx, nil); err != nil {
		return err
	}
	seen, since := int64(-1), time.Now()
	for pause.For(ctx, 20*time.Millisecond) == nil {
		if steps := v.steps.Load(); steps != seen || steps%2 == 1 || v.console.Pending() > 0 {
			seen, since = steps, time.Now()
		} else if time.Since(since) >= quiet {
			return errLeft
		}
	}
	return ctx.Err()
}
