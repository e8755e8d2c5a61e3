package daemon

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
)

// repositoryCommands need no cluster. They reach the snapshots that a restored backup does not know, and those of a cluster that is lost.
func repositoryCommands() []*cobra.Command {
	contents := repositoryCommand("contents ADDRESS", "List the snapshots in a folder or a bucket, without the cluster", 1,
		func(cmd *cobra.Command, r *repository.Repository, _ []string) error {
			return r.Find(cmd.Context(), func(f repository.Found) {
				fmt.Fprintf(cmd.OutOrStdout(), "%s  in %s/%s  %s\n", f.ID, f.Ref.Series.Tenant, f.Ref.Series.First, cli.Harmless(f.Title))
			})
		})
	extract := repositoryCommand("extract ADDRESS SNAPSHOT_ID FILE", "Save one of those as a qcow2 file, checking every byte", 3,
		func(cmd *cobra.Command, r *repository.Repository, args []string) error {
			return cli.WriteWhole(cmd, args[2], func(file io.Writer) error { return extractSnapshot(cmd.Context(), r, args[1], file) })
		})
	return []*cobra.Command{contents, extract}
}

func repositoryCommand(use, short string, args int, run func(*cobra.Command, *repository.Repository, []string) error) *cobra.Command {
	var region string
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(args),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, err := cli.RepositoryAt(args[0], region)
			if err != nil {
				return err
			}
			r, err := repository.Open(cmd.Context(), vm.Location{Address: spec.Address, Region: spec.Region, AccessKey: spec.AccessKey, SecretKey: vm.Secret(spec.SecretKey)})
			if err != nil {
				return err
			}
			defer r.Close()
			return run(cmd, r, args)
		},
	}
	cli.RegionFlag(cmd, &region)
	return cmd
}

func extractSnapshot(ctx context.Context, r *repository.Repository, name string, file io.Writer) error {
	var ref *vm.SnapshotRef
	wanted, _ := id.ParseSnapshot(name)
	err := r.Find(ctx, func(f repository.Found) {
		if f.ID == wanted {
			ref = &f.Ref
		}
	})
	if err != nil {
		return err
	} else if ref == nil {
		return fmt.Errorf("no snapshot there has the id %q: `palisade snapshot-repository contents` lists them", name)
	}
	snapshot, err := r.Snapshot(ctx, *ref)
	if err != nil {
		return err
	}
	return snapshot.AsQcow2(ctx, 0, func(flat *diskfile.Flat) error {
		_, err := flat.WriteTo(file)
		return err
	})
}
