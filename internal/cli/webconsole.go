package cli

import (
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
)

func webConsoleCommand() *cobra.Command {
	var onlyPrint bool
	cmd := Command("console", "Open the web console, signed in", func(s *Session, _ []string) error {
		link, err := s.Client.SignInLink(s.Context())
		if err != nil {
			return err
		}
		return s.Print(map[string]string{"url": link}, func(t Table) {
			if !onlyPrint {
				if err := openInBrowser(link); err != nil {
					fmt.Fprintf(s.ErrOrStderr(), "No browser could be started (%v), so open the link yourself.\n", err)
				}
			}
			fmt.Fprintln(s.ErrOrStderr(), "This link signs in as you. It works once, within two minutes:")
			t.Line("%s", link)
		})
	})
	cmd.Long = cmd.Short + `.

The link does not hold your token. Its session has your token's rights, and ends after 12 hours, when you sign out, or with that token.
For a VM's serial console, see "palisade vm console".`
	cmd.Flags().BoolVar(&onlyPrint, "print", false, "only print the link, and start no browser")
	cmd.Annotations[takesTenant] = "no" // The link has all of the token's rights.
	return cmd
}

// openInBrowser passes the link in a private file, since every user of a machine can read a program's arguments.
func openInBrowser(link string) error {
	cache, err := os.UserCacheDir()
	if err != nil {
		return err
	}
	page := filepath.Join(cache, "palisade", "sign-in.html")
	if err := os.MkdirAll(filepath.Dir(page), 0o700); err != nil {
		return err
	}
	redirect := fmt.Appendf(nil, `<!doctype html><meta http-equiv="refresh" content="0; url=%s">`, html.EscapeString(link))
	if err := os.WriteFile(page, redirect, 0o600); err != nil {
		return err
	}
	opener := "xdg-open"
	if runtime.GOOS == "darwin" {
		opener = "open"
	}
	return exec.Command(opener, page).Start() //nolint:noctx // The browser outlives this command.
}
