package home

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/clock"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const clockFormat = 1

type savedClock struct {
	Format int `json:"format"`
	// Boot is the one whose steady clock the settings were read from.
	Boot string `json:"boot"`
	clock.Saved
}

// The file names versions of the log, so it is in the data folder, and goes with that.
func (c *Controller) clockFile() string { return filepath.Join(c.DataDir(), "clock.json") }

// SaveDeadlines keeps what ResumeDeadlines needs.
func (c *Controller) SaveDeadlines(d *clock.Deadlines) error {
	boot, err := boottime.Boot()
	if err != nil {
		return err
	}
	return settings.Write(c.clockFile(), savedClock{clockFormat, boot, d.Save()})
}

// ResumeDeadlines goes on from the last SaveDeadlines, if there was one.
func (c *Controller) ResumeDeadlines(steady time.Time) (*clock.Deadlines, error) {
	var saved savedClock
	if err := settings.Read(c.clockFile(), clockFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	boot, err := boottime.Boot()
	if err != nil {
		return nil, err
	}
	return clock.Resume(saved.Saved, saved.Boot != boot, steady), nil
}
