// Palisade is the whole product in one program: the controller, the host agent and the command line.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/cli/daemon"
)

// version is the release that CHANGELOG.md names first.
const version = "0.2.3"

func main() {
	root := cli.New()
	root.Version = version
	daemon.AddCommands(root)

	// The first signal asks for an orderly end, and a second has its usual effect.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "palisade:", err)
		os.Exit(1)
	}
}
