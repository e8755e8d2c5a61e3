// Command palisade-handover ends this release's log for the next release, which ships it as its bridge. Nobody else needs to run it.
//
// It writes its answer to its standard output, in CBOR. If it fails, that output is the reason. Its log goes to its standard error.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/closing"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

func main() {
	answer, err := run(context.Background(), os.Args[1:])
	if err == nil {
		err = cbor.NewEncoder(os.Stdout).Encode(answer)
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

var errUsage = errors.New("a later palisade runs this program by itself when it meets the data of release " + release.Number + ": see upgrade.md")

// run is given the folder of the log apart, since that moves once the controller has imported it.
func run(ctx context.Context, args []string) (any, error) {
	if len(args) != 3 {
		return nil, errUsage
	}
	verb, dir, dataDir := args[0], args[1], args[2]
	c, err := home.OpenHeld(dir, dataDir)
	if err != nil {
		return nil, err
	}
	switch verb {
	case "close":
		return nil, closing.Close(ctx, c, slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", c.Name, "program", "bridge"))
	case "salvage":
		var archive bytes.Buffer
		found, err := c.Salvage(ctx, &archive)
		return handover.Salvaged{Archive: archive.Bytes(), Committed: handover.Version(found.Committed), Short: found.Short, Doubts: found.Doubts}, err
	}
	return nil, errUsage
}
