package hostcheck

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

//go:embed guest.sh
var userData string

var reportLine = regexp.MustCompile(`palisade-check: (?:round (\d+)|failed: ([ -~]+))\.`)

// lastRound returns the number of the last round that guest.sh has reported on a console, or zero.
func lastRound(console string) (last int, err error) {
	for _, report := range reportLine.FindAllStringSubmatch(console, -1) {
		if report[2] != "" {
			return 0, fmt.Errorf("the guest says that %s", report[2])
		}
		last, _ = strconv.Atoi(report[1])
	}
	return last, nil
}

// readConsole keeps what it had if the host cannot be asked just now.
func (c *check) readConsole(ctx context.Context) {
	if log, err := c.tenant.ConsoleLog(ctx, guest); err == nil {
		c.console = log.Text
	}
}

// awaitRound waits until the guest has reported a round past the given one, and returns its number.
func (c *check) awaitRound(ctx context.Context, past int) (int, error) {
	for {
		v, err := c.tenant.VM(ctx, guest)
		if err == nil && v.State != client.VMRunning {
			return 0, fmt.Errorf("the guest is %s: %s", v.State, v.Reason)
		}
		c.readConsole(ctx)
		if round, err := lastRound(c.console); err != nil || round > past {
			return round, err
		}
		if pause.For(ctx, 250*time.Millisecond) != nil {
			return 0, errors.New("the guest's script did not report on its first serial port; the image must run cloud-init")
		}
	}
}
