package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

func snapshotCommand() *cobra.Command {
	create := copyCommand("create VM [NAME]", "Take a snapshot of a VM's disk, and wait until it is stored", func(s *Session, args []string) error {
		return s.withWriteFlags(func(ctx context.Context, opts []client.WriteOption) error {
			taken, err := s.Tenant.CreateSnapshot(ctx, client.SnapshotSpec{VM: client.VMID(args[0]), Name: strings.Join(args[1:], "")}, opts...)
			if taken == nil {
				return err
			}
			return errors.Join(err, s.printSnapshot(taken))
		})
	})
	create.Long = create.Short + ".\n\nA guest that runs goes on, and the snapshot is its disk as a power cut at one instant would leave it.\n" +
		"The snapshot fails if the VM is started, stopped, rebooted or deleted meanwhile."
	remove := copyCommand("delete SNAPSHOT...", "Delete snapshots; the others stay whole", func(s *Session, args []string) error {
		if len(args) > 1 && s.Flags().Changed("idempotency-key") {
			return errors.New("--idempotency-key takes one snapshot")
		}
		return s.withWriteFlags(func(ctx context.Context, opts []client.WriteOption) (failures error) {
			for _, name := range args {
				failures = errors.Join(failures, s.printDone(s.Tenant.DeleteSnapshot(ctx, client.SnapshotID(name), opts...), "deleted snapshot %s", name))
			}
			return failures
		})
	})
	list := Command("list [VM]", "List the tenant's snapshots, or those of one VM", func(s *Session, args []string) error {
		return PrintList(s, s.Tenant.Snapshots(s.Context(), client.VMID(strings.Join(args, ""))), snapshotHeader, snapshotRow)
	})
	show := Command("show SNAPSHOT", "Show a snapshot", func(s *Session, args []string) error {
		found, err := s.Tenant.Snapshot(s.Context(), client.SnapshotID(args[0]))
		if err != nil {
			return err
		}
		return s.printSnapshot(found)
	})
	return parent("snapshot", "Take, list and delete snapshots of VMs' disks", create, list, show, remove)
}

const snapshotHeader = "NAME ID STATE VM CREATED DISK STORED SENT PROBLEM"

func snapshotRow(s client.Snapshot) []any {
	if s.Scheduled {
		s.State += ",scheduled"
	}
	return []any{s.Name, s.ID, s.State, s.VMName, s.Created, diskSize(s.SizeMiB), units.BytesSize(float64(s.StoredBytes)), units.BytesSize(float64(s.SentBytes)), s.Problem}
}

func (s *Session) printSnapshot(snapshot *client.Snapshot) error {
	return s.Print(snapshot, func(t Table) {
		t.header(snapshotHeader)
		t.Row(snapshotRow(*snapshot)...)
	})
}

func vmRestore() *cobra.Command {
	return copyCommand("restore VM SNAPSHOT", "Replace the disk of a stopped VM with one made of a snapshot", func(s *Session, args []string) error {
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Tenant.RestoreVM(ctx, client.VMID(args[0]), client.SnapshotID(args[1]), opts...)
		})
	})
}

func repositoryCommand() *cobra.Command {
	show := Command("show", "Show where snapshots are kept, and whether hosts reach that", func(s *Session, _ []string) error {
		return s.printRepository(s.Client.Repository(s.Context()))
	})
	key := Command("save-key FILE", "Save the key that opens all snapshots without the cluster, as any backup also does", func(s *Session, args []string) error {
		found, err := s.Client.SnapshotKey(s.Context())
		if err != nil {
			return err
		}
		if foreign, err := IsForeign(args[0], func(old []byte) bool { return strings.TrimSpace(string(old)) == found.Key }); foreign {
			return fmt.Errorf("%s holds something else, and may be the only key to another cluster's snapshots: choose another file", args[0])
		} else if err != nil {
			return err
		}
		return WriteWhole(s.Command, args[0], func(file io.Writer) error {
			_, err := fmt.Fprintln(file, found.Key)
			return err
		})
	})
	return parent("snapshot-repository", "Name the bucket or the folder for snapshots", repositorySet(), show, key)
}

// RepositoryAt takes a bucket's keys from the environment, and never from flags, which other users could see.
func RepositoryAt(address, region string) (client.RepositorySpec, error) {
	spec := client.RepositorySpec{Address: strings.TrimPrefix(strings.TrimSpace(address), "file://"), Region: region}
	switch scheme, _, _ := strings.Cut(strings.ToLower(spec.Address), "://"); {
	case strings.HasPrefix(spec.Address, "/"):
		return spec, nil
	case scheme != "http" && scheme != "https":
		return spec, errors.New("give a folder's absolute path, or a bucket as https://SERVER/BUCKET")
	}
	spec.AccessKey, spec.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if spec.AccessKey == "" || spec.SecretKey == "" {
		return spec, errors.New("give the bucket's keys in the environment, as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return spec, nil
}

// RegionFlag is for a command that takes a bucket's address.
func RegionFlag(cmd *cobra.Command, region *string) {
	cmd.Flags().StringVar(region, "region", "", "the bucket's region (default: the server is asked)")
}

func repositorySet() *cobra.Command {
	var region string
	var accept bool
	cmd := Command("set ADDRESS", "Keep snapshots in a folder or a bucket, and wait until hosts have looked at it", func(s *Session, args []string) error {
		spec, err := RepositoryAt(args[0], region)
		if err != nil {
			return err
		}
		spec.Accept = accept
		found, err := s.Client.SetRepository(s.Context(), spec)
		// A host gives up on a repository well within this time.
		for end := time.Now().Add(2 * time.Minute); err == nil && found.HostsUnchecked > 0 && found.HostsFailing == 0 && time.Now().Before(end); {
			_ = pause.For(s.Context(), 250*time.Millisecond) // The next call says if the command has been interrupted.
			found, err = s.Client.Repository(s.Context())
		}
		return s.printRepository(found, err)
	})
	cmd.Long = cmd.Short + ".\n\nADDRESS is the absolute path of a folder that every host has mounted, or https://SERVER/BUCKET with any prefix.\n" +
		"A bucket's keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. To change them, run the command again."
	RegionFlag(cmd, &region)
	cmd.Flags().BoolVar(&accept, "accept", false, "take the place as it is, even if it lacks the snapshots that the cluster has")
	return cmd
}

// printRepository fails if a host does not reach it.
func (s *Session) printRepository(r *client.Repository, err error) error {
	if err != nil {
		return err
	}
	if r.Problems != nil {
		err = errors.New(strings.Join(r.Problems, "; "))
	}
	return errors.Join(err, s.Print(r, func(t Table) {
		t.Row("address", r.Address)
		if r.AccessKey != "" {
			t.Row("region", r.Region)
			t.Row("access key", r.AccessKey)
		}
		t.Row("hosts", fmt.Sprintf("%d reach it, %d do not, and %d have yet to look", r.HostsReaching, r.HostsFailing, r.HostsUnchecked))
		if r.UnencryptedSeries > 0 {
			t.Row("not yet encrypted", fmt.Sprintf("%d series from before release 0.6.0", r.UnencryptedSeries))
		}
		if r.EncryptionProblem != "" {
			t.Row("held up by", r.EncryptionProblem)
		}
		t.Row("key", "in every backup; keep one away from the controllers, or run `palisade snapshot-repository save-key FILE`")
	}))
}
