// Command palisade-bridge takes the data of releases 0.2.3 to 0.5.0 to a handover, which later releases import.
// The palisade program runs it, and nobody else needs to.
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 1 && args[0] == "replay" {
		return replay(os.Stdout, os.Stdin)
	}
	return errors.New("palisade runs this program by itself when it meets the data of a release before 0.6: see upgrade.md")
}
