package agent

import (
	"context"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
)

func TestASaveThatFailedIsTriedAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	if err := os.WriteFile(dir, nil, 0o600); err != nil { // so that it cannot be made a folder
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		d := &daemon{Config: Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}, core: &core.Core{Config: core.Config{Saved: core.Saved{Epochs: []id.Epoch{7}}}}}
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

// The kernel reports no sync, but a folder must be opened for one.
func TestTheFolderOfTheEpochsIsSyncedAfterTheirFile(t *testing.T) {
	dir := t.TempDir()
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(watch)
	if _, err := unix.InotifyAddWatch(watch, dir, unix.IN_MOVED_TO|unix.IN_OPEN); err != nil {
		t.Fatal(err)
	}
	if err := save(dir, core.Saved{Epochs: []id.Epoch{1}}); err != nil {
		t.Fatal(err)
	}
	events := make([]byte, 4096)
	n, err := unix.Read(watch, events)
	if err != nil {
		t.Fatal(err)
	}
	var last unix.InotifyEvent // one about the folder itself has no name after it
	if _, err := binary.Decode(events[n-unix.SizeofInotifyEvent:n], binary.NativeEndian, &last); err != nil || last.Mask != unix.IN_OPEN|unix.IN_ISDIR {
		t.Errorf("the last event is %+v (%v)", last, err)
	}
}
