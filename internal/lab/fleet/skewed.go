package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
)

// SkewedCommand is the subcommand of this program that calls RunSkewed.
const SkewedCommand = "skewed-controller"

// rateFile, in a controller's folder, holds the speed of its clock.
const rateFile = "clock-rate"

func setRate(dir string, rate float64) error {
	return renameio.WriteFile(filepath.Join(dir, rateFile), fmt.Append(nil, rate), 0o600, renameio.WithTempDir(dir))
}

// RunSkewed runs the controller in dir on a clock whose speed its keeper sets.
// Linux cannot change the speed of one process's clock, and a release binary
// must have no switch for it, so this program stands in for that binary.
func RunSkewed(ctx context.Context, dir string) error {
	n, err := home.OpenController(dir)
	if err != nil {
		return err
	}
	defer n.Close()
	var clock fault.Clock
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			text, _ := os.ReadFile(filepath.Join(dir, rateFile)) // with no file the rate is zero, which is real time
			rate, _ := strconv.ParseFloat(string(text), 64)
			clock.SetRate(rate)
		}
	}()
	return controller.Run(ctx, controller.Config{Node: n, Log: slog.Default(), Now: clock.Now})
}
