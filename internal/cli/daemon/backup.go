package daemon

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

func backupCommand() *cobra.Command {
	var encryptFor recipientFlag
	cmd := cli.Command("backup FILE", "Save the whole cluster's state and keys, for `palisade restore`", func(s *cli.Session, args []string) error {
		recipients, err := encryptFor.parse()
		if err != nil {
			return err
		}
		var file bytes.Buffer
		if err := s.Client.Backup(s.Context(), &file); err != nil {
			return err
		}
		b, contents, err := inspect(s.Context(), file.Bytes())
		if err != nil {
			return err
		}
		size, secrecy, err := writeBackup(s.Command, args[0], file.Bytes(), backup.OwnerOf(b.Authority), recipients)
		if err != nil {
			return err
		}
		fmt.Fprint(s.ErrOrStderr(), wordGaps(contents))
		return s.Print(map[string]any{"file": args[0], "bytes": size, "encrypted": len(recipients) > 0}, func(t cli.Table) {
			t.Line("Wrote %s, %d bytes. %s", args[0], size, secrecy)
		})
	})
	encryptFor.register(cmd)
	return cmd
}

// inspect comes before a backup replaces a file, so that a bad one never costs the one before.
func inspect(ctx context.Context, file []byte) (*backup.Backup, home.Contents, error) {
	b, err := backup.Parse(file)
	if err != nil {
		return nil, home.Contents{}, fmt.Errorf("the backup is not whole: %w", err)
	}
	contents, err := contentsOf(ctx, b)
	return b, contents, err
}

func contentsOf(ctx context.Context, b *backup.Backup) (home.Contents, error) {
	upgraded, err := home.UpgradeBackup(ctx, b)
	if err != nil {
		return home.Contents{}, err
	}
	return home.Inspect(upgraded)
}

// wordGaps gives a line for each gap in a backup's history or usage.
func wordGaps(contents home.Contents) (text string) {
	for _, gap := range contents.Gaps {
		what := "versions"
		if gap.Thinned() {
			what = "some tenants' entries of versions"
		}
		text += fmt.Sprintf("The backup's state is whole, but its history lacks %s %d to %d.\n", what, gap.After+1, gap.Through)
	}
	for _, gap := range contents.UsageGaps {
		text += fmt.Sprintf("The backup's state is whole, but it lacks the usage from %s until %s.\n", gap.From.Date(contents.Calendar).Format(time.RFC3339), gap.To.Date(contents.Calendar).Format(time.RFC3339))
	}
	return text
}

// wordTaken gives the time from which on a backup may lack changes.
func wordTaken(b *backup.Backup) string {
	if b.Taken.IsZero() {
		return "an unknown time"
	}
	return b.Taken.Format(time.RFC3339)
}
