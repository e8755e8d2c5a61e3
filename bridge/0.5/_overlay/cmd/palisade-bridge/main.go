// Command palisade-bridge takes the data of releases 0.2.3 to 0.5.0 to a handover, which later releases import.
// The palisade program runs it, and nobody else needs to.
//
// It reads its request from its standard input and writes its answer to its standard output, both in CBOR.
// If it fails, that output is the reason. Its log goes to its standard error.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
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

var errUsage = errors.New("palisade runs this program by itself when it meets the data of a release before 0.6: see upgrade.md")

func run(ctx context.Context, args []string) (any, error) {
	switch {
	case len(args) == 1 && args[0] == "replay":
		return replay(os.Stdin)
	case len(args) == 1 && args[0] == "backup":
		var old handover.Backup
		if err := cbor.NewDecoder(os.Stdin).Decode(&old); err != nil {
			return nil, err
		}
		return home.HandOverBackup(ctx, old)
	case len(args) == 3:
		return onFolder(ctx, args[0], args[1], args[2])
	}
	return nil, errUsage
}

// onFolder is given the folder of the old log apart, since that moves once the controller has imported it.
func onFolder(ctx context.Context, verb, dir, dataDir string) (any, error) {
	c, err := home.OpenOld(dir, dataDir)
	if err != nil {
		return nil, err
	}
	switch verb {
	case "uncleared":
		return c.Uncleared()
	case "close":
		return nil, c.CloseLog(ctx, slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", c.Name, "program", "bridge"))
	case "salvage":
		var archive bytes.Buffer
		found, err := c.Salvage(&archive)
		return handover.Salvaged{Archive: archive.Bytes(), Committed: handover.Version(found.Committed), Short: found.Short, Doubts: found.Doubts}, err
	}
	return nil, errUsage
}
