package daemon

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/node/backup"
)

func TestABackupReplacesOnlyItsOwnClusters(t *testing.T) {
	classic, _ := age.GenerateX25519Identity()
	hybrid, _ := age.GenerateHybridIdentity()
	archives := map[string][]byte{}
	for _, cluster := range []string{"old", "new"} {
		_, path := survivor(t, 1, 1, 0, 1)
		archives[cluster], _ = os.ReadFile(path)
	}
	for name, recipients := range map[string][]age.Recipient{"plain": nil, "encrypted": {classic.Recipient()}, "post-quantum": {hybrid.Recipient(), hybrid.Recipient()}} {
		t.Run(name, func(t *testing.T) {
			path, cmd := filepath.Join(t.TempDir(), "palisade.backup"), new(cobra.Command)
			cmd.SetErr(new(bytes.Buffer))
			write := func(cluster string) (aside []string) {
				b, unparsed := backup.Parse(archives[cluster])
				_, _, unwritten := writeBackup(cmd, path, archives[cluster], backup.OwnerOf(b.Authority), recipients)
				written, unread := backup.Read(path, classic, hybrid)
				if err := errors.Join(unparsed, unwritten, unread); err != nil || backup.OwnerOf(written.Authority) != backup.OwnerOf(b.Authority) {
					t.Fatalf("the %s cluster's backup was not written: %v", cluster, err)
				}
				aside, _ = filepath.Glob(path + ".*")
				return aside
			}
			write("old")
			if aside := write("old"); len(aside) != 0 {
				t.Fatalf("its own backup was set aside as %v", aside)
			}
			old, _ := os.ReadFile(path)
			write("new")
			aside := write("new")
			if len(aside) != 1 {
				t.Fatalf("the files that were set aside are %v", aside)
			}
			if kept, _ := os.ReadFile(aside[0]); !bytes.Equal(kept, old) {
				t.Error("the old cluster's backup is lost")
			}
		})
	}
}
