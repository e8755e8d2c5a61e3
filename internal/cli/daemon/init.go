package daemon

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// foundingFlags describe the first controller of a cluster, new or restored.
type foundingFlags struct{ controllerFlags }

// found makes the controller's folder by calling create, which hands the operator's access to its
// second argument before it commits to anything: a cluster whose only token was lost is of no use.
func (f *foundingFlags) found(cmd *cobra.Command, create func(home.Founder, func(access.Access) error) error) error {
	spec, err := f.spec(true)
	if err != nil {
		return err
	}
	path := cli.ConfigPath(cmd)
	err = create(home.Founder{Dir: f.dir, ControllerSpec: spec}, func(operator access.Access) error {
		if err := cli.SetAsideForeign(cmd, path, func([]byte) bool { return false }); err != nil {
			return err
		}
		return operator.Save(path)
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Made the controller %s in %s, and put the operator's token in %s.\nStart it with:\n  %s\n",
		spec.Name, f.dir, path, startHint("controller", f.dir, controllerDir))
	return nil
}

func initCommand() *cobra.Command {
	var flags foundingFlags
	cmd := &cobra.Command{
		Use:   "init --address IP",
		Short: "Make a new cluster, with this machine as its first controller",
		Args:  cobra.NoArgs,

		Annotations: map[string]string{cli.WritesConfig: "yes"},
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.found(cmd, func(founder home.Founder, keep func(access.Access) error) error { return home.Found(keep, founder) })
		},
	}
	flags.register(cmd)
	return cmd
}

func restoreCommand() *cobra.Command {
	var (
		flags                         foundingFlags
		oldOff, resumeAll, firewalled bool
		openWith                      identityFlag
	)
	cmd := &cobra.Command{
		Use:   "restore FILE --address IP --old-cluster-is-off",
		Short: "Rebuild a cluster from a backup, with this machine as its first controller",
		Long: "Rebuild a cluster from a backup, in a new epoch. Whatever was changed after the backup is undone, revocations\n" +
			"included, so the backup's tokens, tenants, hosts and opened networks are suspended until `palisade review resume`.\n" +
			"Nothing is confirmed, and no address is handed out, until every host in the backup has taken the restored\n" +
			"policy or has been declared off.",
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{cli.WritesConfig: "yes"},
		RunE: func(cmd *cobra.Command, args []string) error {
			identities, err := openWith.parse(cmd)
			if err != nil {
				return err
			}
			b, err := backup.Read(args[0], identities...)
			if err != nil {
				return err
			}
			if b, err = home.UpgradeBackup(cmd.Context(), b); err != nil {
				return err
			}
			contents, err := home.Inspect(b)
			if err != nil {
				return err
			}
			taken := wordTaken(b)
			if !oldOff {
				return fmt.Errorf("stop every old controller for good, and power off every host enrolled after %s, then add --old-cluster-is-off: "+
					"the restored cluster cannot see them, and they could go on passing traffic that it has revoked", taken)
			}
			doubts, err := home.DoubtsAbout(b)
			if err != nil {
				return err
			}
			for _, doubt := range doubts {
				fmt.Fprintf(cmd.OutOrStdout(), "The backup's state may not be the one that clients were told of: %s.\n", doubt)
			}
			if resumeAll && len(doubts) > 0 {
				return errors.New("the backup's state may have been altered, so it needs a review: use another backup, or leave out --resume-all")
			}
			if err := flags.found(cmd, func(founder home.Founder, keep func(access.Access) error) error {
				if !firewalled {
					if err := home.CheckClosedToVMs(founder.ControllerSpec, b); err != nil {
						return err
					}
				}
				return home.Restore(keep, founder, b, home.Trust(resumeAll))
			}); err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), wordGaps(contents))
			next := "Its tokens, tenants, hosts and opened networks are suspended. Repeat the revocations made since then, and resume the rest: see `palisade review list`."
			if resumeAll {
				next = "Whatever was revoked since then is allowed again, until you revoke it."
			}
			fmt.Fprintf(cmd.OutOrStdout(), "It holds the state of %s. %s\n", taken, next)
			fmt.Fprintf(cmd.OutOrStdout(), "Nothing that expires works or ends until a second clock, such as a host's, agrees with this machine's, which says %s. If that is right, you need not wait: start the controller, and run `palisade clock start now`.\n",
				time.Now().UTC().Format(time.RFC3339))
			return nil
		},
	}
	flags.register(cmd)
	openWith.register(cmd)
	cmd.Flags().BoolVar(&resumeAll, "resume-all", false, "accept the backup as it stands, and so reopen whatever was revoked after it")
	cmd.Flags().BoolVar(&firewalled, "firewalled", false, "declare that your own firewall keeps VMs from this machine, whose address the backup leaves open")
	cmd.Flags().BoolVar(&oldOff, "old-cluster-is-off", false, "declare that the old controllers, and all hosts enrolled since the backup, are off")
	return cmd
}
