// Palisade is the whole product in one program: the controller, the host agent and the command line.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/daemon"
)

func main() {
	root := cli.New(daemon.AddCommands)

	// The first signal asks for an orderly end, and a second has its usual effect.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := root.ExecuteContext(ctx)
	if err != nil && !errors.Is(err, cli.ErrNo) {
		fmt.Fprintln(root.ErrOrStderr(), "palisade:", err)
	}
	os.Exit(cli.ExitStatus(err))
}
