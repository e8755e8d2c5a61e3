package daemon

import (
	"context"
	"net"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/home"
)

// onLocalSocket makes a command call the controller that runs on this machine, with no token.
func onLocalSocket(cmd *cobra.Command, run func(s *cli.Session) error) *cobra.Command {
	dir := cmd.Flags().String("dir", controllerDir, "the folder of a running controller")
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return home.DialLocally(ctx, *dir) }
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		probe, err := dial(cmd.Context(), "", "") // the client would retry for seconds
		if err != nil {
			return err
		}
		probe.Close()
		// The client speaks only https, and the socket needs no TLS.
		c, err := client.New(client.Config{Endpoints: []string{"localhost"}, HTTPClient: &http.Client{Transport: &http.Transport{DialTLSContext: dial}}})
		if err != nil {
			return err
		}
		defer c.Close()
		return run(&cli.Session{Command: cmd, Client: c})
	}
	return cmd
}

func localStatusCommand() *cobra.Command {
	return onLocalSocket(&cobra.Command{
		Use:   "status",
		Short: "Show all that this machine's controller knows of the cluster's health, even without a quorum",

		Annotations: map[string]string{cli.PrintsJSON: "yes"},
	}, func(s *cli.Session) error { return cli.ShowStatus(s, 0) })
}
