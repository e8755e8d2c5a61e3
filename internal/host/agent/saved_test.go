package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestASaveThatFailedIsTriedAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	if err := os.WriteFile(dir, nil, 0o600); err != nil { // so that it cannot be made a folder
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		d := &daemon{Config: Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}, core: &Core{CoreConfig: CoreConfig{Saved: Saved{Epochs: []id.Epoch{7}}}}}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		d.transfers, d.disk.due = &stage{ctx: ctx}, make(chan struct{}, 1)
		go d.keepSaved()
		d.Save(d.core.Saved)
		time.Sleep(time.Second)
		if err := os.Remove(dir); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if saved, err := load(dir); len(saved.Epochs) != 1 {
			t.Errorf("a second after the disk was mended it has %+v: %v", saved, err)
		}
	})
}
