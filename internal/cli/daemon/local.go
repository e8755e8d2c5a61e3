package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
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

func newTokenCommand() *cobra.Command {
	var save string
	cmd := &cobra.Command{
		Use:   "new-token --save FILE",
		Short: "Make an operator's token on this controller, when the others are lost or have expired",
		Long:  "Make an operator's token, with no token. It takes root on a running controller, and a quorum. The trail names this machine.",
	}
	cmd.Flags().StringVar(&save, "save", "", "the config `file` to write")
	cobra.CheckErr(cmd.MarkFlagRequired("save"))
	return onLocalSocket(cmd, func(s *cli.Session) error {
		if _, err := os.Lstat(save); err == nil {
			return fmt.Errorf("%s exists, and may hold the only copy of a token: choose another file", save)
		}
		operator, err := home.AccessTo(cmd.Flag("dir").Value.String())
		if err != nil {
			return err
		}
		// The file comes first, so that no token is made whose secret is then lost.
		operator.Token = client.NewSecret()
		if err := operator.Save(save); err != nil {
			return err
		}
		token, err := s.Client.CreateToken(s.Context(), client.TokenSpec{Name: "root-operator", Role: client.RoleOperator, SecretSHA256: fmt.Sprintf("%x", model.HashToken(operator.Token))})
		if err != nil {
			return errors.Join(err, os.Remove(save))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "created %s; to use it, set PALISADE_CONFIG=%s\n", token.ID, save)
		return nil
	})
}
