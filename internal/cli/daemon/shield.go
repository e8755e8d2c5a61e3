package daemon

import (
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/host/shield"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

const shieldRefresh = 500 * time.Millisecond

func shieldCommand() *cobra.Command {
	var dirs, management []string
	var once, lower bool
	cmd := &cobra.Command{
		Use:   "shield",
		Short: "Keep VMs from this machine's new addresses until every host bars them",
		Long: "Keep VMs from this machine's new addresses until every host bars them. The units of the agent and the controller start it.\n" +
			"Its rules stay when it ends, until --lower removes them.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if lower {
				return shield.Lower()
			}
			boot, err := boottime.Boot()
			if err != nil {
				return err
			}
			s := shield.Shield{Boot: boot}
			for _, dir := range dirs {
				s.Files = append(s.Files, filepath.Join(dir, reachable.File))
			}
			for _, text := range management {
				p, err := parseManagement(text)
				if err != nil {
					return err
				}
				s.Management = append(s.Management, p)
			}
			defer s.Close()
			if once {
				return s.Refresh()
			}
			log := slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
			for failing := false; cmd.Context().Err() == nil; _ = pause.For(cmd.Context(), shieldRefresh) {
				err := s.Refresh()
				if err != nil && !failing {
					log.Error("cannot bring the shield up to date", "err", err)
				}
				failing = err != nil
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&dirs, "dir", []string{hostDir, controllerDir}, "the folders of this machine's nodes")
	flags.StringSliceVar(&management, "management", nil, "`networks` that may always call every address; no VM's packets may come from them")
	flags.BoolVar(&once, "once", false, "write the rules, and end")
	flags.BoolVar(&lower, "lower", false, "remove the rules")
	cmd.MarkFlagsMutuallyExclusive("once", "lower")
	return cmd
}

func parseManagement(text string) (netip.Prefix, error) {
	cidr := strings.TrimSpace(text)
	if !strings.Contains(cidr, "/") {
		cidr += "/32"
	}
	p, err := netip.ParsePrefix(cidr)
	if err != nil || !p.Addr().Is4() {
		return p, fmt.Errorf("--management takes IPv4 addresses and networks, such as 198.51.100.0/24, and not %q", text)
	}
	return p.Masked(), nil
}
