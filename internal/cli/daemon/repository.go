package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/backup"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// repositoryCommands need no cluster. They reach the snapshots that a restored backup does not know, and those of a cluster that is lost.
func repositoryCommands() []*cobra.Command {
	contents := repositoryCommand("contents ADDRESS", "List the snapshots in a folder or a bucket, without the cluster", 1,
		func(cmd *cobra.Command, r *repository.Repository, _ []string) error {
			return listSnapshots(cmd.Context(), r, cmd.OutOrStdout())
		})
	extract := repositoryCommand("extract ADDRESS SNAPSHOT_ID FILE", "Save one of those as a qcow2 file, checking every byte", 3,
		func(cmd *cobra.Command, r *repository.Repository, args []string) error {
			return cli.WriteWhole(cmd, args[2], func(file io.Writer) error { return extractSnapshot(cmd.Context(), r, args[1], file) })
		})
	return []*cobra.Command{contents, extract}
}

func repositoryCommand(use, short string, args int, run func(*cobra.Command, *repository.Repository, []string) error) *cobra.Command {
	var region, keyFile string
	var openWith identityFlag
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(args),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := cli.RepositoryAt(args[0], region)
			if err != nil {
				return err
			}
			r, err := repository.Open(cmd.Context(), vm.Location{Address: spec.Address, Region: spec.Region, AccessKey: spec.AccessKey, SecretKey: vm.Secret(spec.SecretKey)}, nil)
			if err != nil {
				return inDetail(err)
			}
			defer r.Close()
			r.Keyring = repository.KeyringOf(func() (signing.RootKey, error) { return rootKey(cmd, keyFile, openWith) })
			return inDetail(run(cmd, r, args))
		},
	}
	cli.RegionFlag(cmd, &region)
	openWith.register(cmd)
	cmd.Flags().StringVar(&keyFile, "key", "", "any backup of the cluster, or the file that save-key wrote (default: the cluster is asked)")
	return cmd
}

func rootKey(cmd *cobra.Command, file string, openWith identityFlag) (none signing.RootKey, _ error) {
	if file == "" {
		text, err := askForRootKey(cmd)
		if err != nil {
			return none, fmt.Errorf("the cluster does not give the key to its snapshots, so name any of its backups, or the saved key, with --key: %w", err)
		}
		return signing.ParseRootKey(text)
	}
	content, err := os.ReadFile(file)
	if err != nil {
		return none, err
	}
	if !bytes.HasPrefix(content, []byte("PK")) && !backup.IsEncrypted(content) { // as every zip archive begins
		return signing.ParseRootKey(string(content))
	}
	identities, err := openWith.parse(cmd)
	if err != nil {
		return none, err
	}
	saved, err := backup.Open(file, content, identities...)
	if err != nil {
		return none, err
	}
	return signing.RootKeyOf(saved.Authority)
}

func askForRootKey(cmd *cobra.Command) (string, error) {
	access, err := cli.Access(cmd)
	if err != nil {
		return "", err
	}
	c, err := access.Client()
	if err != nil {
		return "", err
	}
	defer c.Close()
	found, err := c.WithRetryFor(5 * time.Second).SnapshotKey(cmd.Context())
	if err != nil {
		return "", err
	}
	return found.Key, nil
}

// inDetail tells the operator what a tenant may not know, such as which object is in the way.
func inDetail(err error) error {
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	if errors.Is(err, repository.ErrLocked) {
		return errors.New(repository.Detail(err) + ", or the key is another cluster's")
	}
	return errors.New(repository.Detail(err))
}

// faults are what a search has had to pass over.
type faults struct {
	all      []error
	lacksKey bool
}

// add tells only once of a key that is not at hand.
func (f *faults) add(err error) {
	if lacksKey := errors.Is(err, repository.ErrNoKey); !lacksKey || !f.lacksKey {
		f.all, f.lacksKey = append(f.all, inDetail(err)), f.lacksKey || lacksKey
	}
}

// listSnapshots fails at its end if it has had to pass over anything.
func listSnapshots(ctx context.Context, r *repository.Repository, out io.Writer) error {
	var faults faults
	for f, err := range r.Briefly().Find(ctx) {
		if err != nil {
			faults.add(err)
			continue
		}
		if f.Plain {
			f.Title += "  (not encrypted)"
		}
		fmt.Fprintf(out, "%s  in %s/%s  %s\n", f.ID, f.Ref.Series.Tenant, f.Ref.Series.First, cli.Harmless(f.Title))
	}
	return errors.Join(faults.all...)
}

// attemptName tells apart the manifests of a snapshot that its host took again, after an agent had ended between storing it and saying so.
func attemptName(f repository.Found) string { return fmt.Sprintf("%s@%.4x", f.ID, f.Ref.Manifest.Sum) }

// findSnapshot minds what it cannot read only if the snapshot is nowhere else.
func findSnapshot(ctx context.Context, r *repository.Repository, name string) (ref vm.SnapshotRef, _ error) {
	wanted, _ := id.ParseSnapshot(name)
	var attempts []string
	var faults faults
	for f, err := range r.Briefly().Find(ctx) {
		if attempts != nil && f.Ref.Series != ref.Series {
			break
		}
		if err != nil {
			faults.add(err)
		} else if f.ID == wanted || strings.EqualFold(name, attemptName(f)) {
			ref, attempts = f.Ref, append(attempts, attemptName(f))
		}
	}
	switch {
	case len(attempts) == 1:
		return ref, nil
	case len(attempts) > 1:
		return ref, fmt.Errorf("snapshot %s was taken more than once, since its host's agent restarted, and only the cluster knew which instant it kept: name one of %s",
			wanted, strings.Join(attempts, ", "))
	case faults.all != nil:
		return ref, fmt.Errorf("no snapshot that can be read there has the id %q:\n%w", name, errors.Join(faults.all...))
	}
	return ref, fmt.Errorf("no snapshot there has the id %q: `palisade snapshot-repository contents` lists them", name)
}

func extractSnapshot(ctx context.Context, r *repository.Repository, name string, file io.Writer) error {
	ref, err := findSnapshot(ctx, r, name)
	if err != nil {
		return err
	}
	snapshot, err := r.Snapshot(ctx, ref)
	if err != nil {
		return err
	}
	return snapshot.AsQcow2(ctx, 0, func(flat *diskfile.Flat) error {
		_, err := flat.WriteTo(file)
		return err
	})
}
