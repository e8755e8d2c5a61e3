package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/core/when"
)

// mebibytes is a flag for an amount of memory or disk. A bare number is in MiB.
type mebibytes int

func (m *mebibytes) Type() string   { return "size" }
func (m *mebibytes) String() string { return strconv.Itoa(int(*m)) }

func (m *mebibytes) Set(text string) error {
	text = strings.TrimSpace(text)
	n, err := strconv.Atoi(text)
	if err != nil {
		bytes, err := units.RAMInBytes(text)
		if err != nil || bytes < 0 || bytes%units.MiB != 0 {
			return errors.New("give a whole number of MiB, such as 512, 512M or 8G")
		}
		n = int(bytes / units.MiB)
	}
	*m = mebibytes(n)
	return nil
}

// numberFlag returns the value of a flag that is an int or mebibytes.
func numberFlag(cmd *cobra.Command, name string) int {
	n, _ := strconv.Atoi(cmd.Flags().Lookup(name).Value.String()) // both print as one
	return n
}

// Lifetime is a flag for a duration that may also be in days, weeks or years.
type Lifetime time.Duration

// Type names the flag's value in help.
func (l *Lifetime) Type() string { return "duration" }

func (l *Lifetime) String() string {
	if *l == 0 {
		return "" // so that help shows no default
	}
	return model.Duration(*l).String()
}

// Set reads the flag's text.
func (l *Lifetime) Set(text string) error {
	d, err := when.Duration(text)
	*l = Lifetime(d)
	return err
}
