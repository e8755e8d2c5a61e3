// Package daemon has the commands that set up and run controllers and agents on this machine.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/node/logqueue"
)

// The folders that the packaged services use.
const (
	controllerDir = "/var/lib/palisade/controller"
	hostDir       = "/var/lib/palisade/host"
)

// AddCommands adds the package's commands to the one that cli.New made. They stop when their context ends.
func AddCommands(root *cobra.Command) {
	root.AddGroup(&cobra.Group{ID: "machine", Title: "On a controller or a host:"}, &cobra.Group{ID: "local", Title: "To try it out:"})
	for group, commands := range map[string][]*cobra.Command{
		cli.OperatorSection: {joinTokenCommand(), backupCommand()},
		"machine":           {initCommand(), controllerCommand(), agentCommand(), shieldCommand(), restoreCommand(), upgradeCheckCommand()},
		"local":             {upCommand(), demoCommand()},
		"":                  {vmProcessCommand(), vmNamespaceCommand()},
	} {
		for _, cmd := range commands {
			cmd.GroupID = group
			root.AddCommand(cmd)
		}
	}
	vms, _, err := root.Find([]string{"vm"})
	cobra.CheckErr(err)
	vms.AddCommand(vmExecCommand())
	repository, _, err := root.Find([]string{"snapshot-repository"})
	cobra.CheckErr(err)
	repository.AddCommand(repositoryCommands()...)
}

// serviceFlags are those that both daemons take.
type serviceFlags struct {
	dir, level string
	pprof      bool
}

func (f *serviceFlags) register(cmd *cobra.Command, dir string) {
	cmd.Flags().StringVar(&f.dir, "dir", dir, "the node's folder")
	cmd.Flags().StringVar(&f.level, "log-level", "info", "debug, info, warn or error")
	cmd.Flags().BoolVar(&f.pprof, "pprof", false, "serve Go's profiles over HTTP on the Unix socket pprof.sock in the node's folder")
}

// run gives a daemon its logger, and serves its profiles. The caller holds the folder's lock.
func (f *serviceFlags) run(cmd *cobra.Command, name string, daemon func(context.Context, *slog.Logger) error) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(strings.TrimSpace(f.level))); err != nil {
		return fmt.Errorf("--log-level is debug, info, warn or error, not %q", f.level)
	}
	ctx, lines := cmd.Context(), logqueue.New(os.Stderr)
	defer lines.Flush()
	cmd.Root().SetErr(lastLines{lines})
	log := slog.New(slog.NewJSONHandler(lines, &slog.HandlerOptions{Level: level})).With("node", name)
	slog.SetDefault(log) // for libraries
	if f.pprof {
		if err := serveProfiles(ctx, filepath.Join(f.dir, "pprof.sock")); err != nil {
			return err
		}
	}
	return untilStopped(ctx, daemon(ctx, log))
}

// lastLines takes the reason why a daemon ends. It must end, and be started again, even if no one reads that.
type lastLines struct{ *logqueue.Queue }

func (l lastLines) Write(b []byte) (int, error) {
	defer l.Flush()
	return l.Queue.Write(b)
}

// serveProfiles uses a Unix socket so that the file's permissions authenticate its clients.
func serveProfiles(ctx context.Context, path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() { _ = http.Serve(listener, mux) }() // ends with the listener
	return nil
}

// untilStopped treats the end of ctx as the normal end of a daemon.
func untilStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))) {
		return nil
	}
	return err
}

// machineName is the default name of a node: the first label of the machine's host name.
func machineName() string {
	name, _ := os.Hostname() // if it is empty, the cluster asks for a name
	name, _, _ = strings.Cut(name, ".")
	return strings.ToLower(name)
}

// startHint says how to start the daemon of a folder that has just been made.
func startHint(daemon, dir, packagedDir string) string {
	if dir == packagedDir {
		return "systemctl enable --now palisade-" + daemon
	}
	return fmt.Sprintf("palisade %s --dir %s", daemon, shellWord(dir))
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// shellWord quotes a path in a command that people will paste.
func shellWord(s string) string {
	if plainWord.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}
