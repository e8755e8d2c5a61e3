package main

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// watchStrain notes when this machine, or the disk under dir, keeps the audit itself waiting.
// Its stamps are then late, and may well be the machine's controllers and hosts.
func (a *audit) watchStrain(ctx context.Context, dir string) {
	file, err := os.CreateTemp(dir, "strain")
	if err != nil {
		return
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // Only its time matters, so no error does.
	const nap, usual, period = 20 * time.Millisecond, 30 * time.Millisecond, 500 * time.Millisecond
	for ctx.Err() == nil {
		from, late := now(), instant(0)
		for now() < from+period {
			began := now()
			time.Sleep(nap)
			_, _ = file.WriteAt([]byte{0}, 0)
			_ = file.Sync()
			late += max(0, now()-began-usual)
		}
		var info unix.Sysinfo_t
		_ = unix.Sysinfo(&info)
		a.note(func(r *record) { r.Load = max(r.Load, float64(info.Loads[0])/(1<<unix.SI_LOAD_SHIFT)) })
		if late > period/5 {
			a.note(func(r *record) { r.Strained = append(r.Strained, span{from, now()}) })
		}
	}
}
