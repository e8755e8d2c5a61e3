package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/controller/api/blocklist"
)

const listFileHelp = `CSV with one column of addresses is read too, and JSON, as providers such as AWS and GitHub publish it. A column of numbers needs a heading, such as "prefix length" or "note".
--select takes only some of a file: service=CLOUDFRONT goes by a column or a member, and section=hooks by the name under which JSON has the addresses.`

// listFileFlags are those of a command that reads blocks or an address list from a file.
func listFileFlags(cmd *cobra.Command) {
	cmd.Flags().StringP("file", "f", "", "a list, or - for standard input")
	cmd.Flags().StringArray("select", nil, "take only the file's entries that have this `KEY=VALUE`; repeat it for other values of a key, or for further keys")
}

// readListFile adds the file's entries, if there is one, to those of the arguments.
func (s *Session) readListFile(list *blocklist.List) error {
	path, _ := s.Flags().GetString("file")
	choices, _ := s.Flags().GetStringArray("select")
	if err := list.Select(choices); err != nil {
		return fmt.Errorf("--select: %w", err)
	}
	if path != "" {
		text, err := s.readText(path)
		if err != nil {
			return err
		}
		if err := list.ReadFile(text); errors.Is(err, blocklist.ErrNoEntry) {
			return fmt.Errorf("%s: %w; to empty the list, use --empty with no file", path, err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	} else if len(choices) > 0 {
		return errors.New("--select picks from a file: give one with --file")
	}
	if list.IPv6 > 0 {
		fmt.Fprintf(s.ErrOrStderr(), "passing over the IPv6 entries (%d), since VMs have only IPv4\n", list.IPv6)
	}
	return nil
}
