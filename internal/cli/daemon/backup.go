package daemon

import (
	"bytes"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const keepSecret = "It holds the cluster's keys: keep it secret."

func backupCommand() *cobra.Command {
	return cli.Command("backup FILE", "Save the whole cluster's state and keys, for `palisade restore`", func(s *cli.Session, args []string) error {
		// The file is replaced only by a whole backup, so a failure never costs the one before.
		var file bytes.Buffer
		if err := s.Client.Backup(s.Context(), &file); err != nil {
			return err
		}
		if err := settings.WriteFile(args[0], file.Bytes()); err != nil {
			return err
		}
		return s.Print(map[string]any{"file": args[0], "bytes": file.Len()}, func(t cli.Table) {
			t.Line("Wrote %s, %d bytes. %s", args[0], file.Len(), keepSecret)
		})
	})
}
