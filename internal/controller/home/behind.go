package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// The mark is in the data folder, so that it goes when a newer one is put back.
func (c *Controller) behindMark() string { return filepath.Join(c.DataDir(), "behind-its-hosts") }

// MarkBehind notes that a host has applied versions which the log lacks, and returns what the operator must do.
func (c *Controller) MarkBehind(host id.Host) error {
	why := fmt.Sprintf("%s is an old copy, or one has been served: host %s has applied versions that its log lacks; put the newest controller's folder back, "+
		"or if this is the newest, begin a new epoch from it with `palisade controller salvage` and `palisade restore`", c.DataDir(), host)
	return errors.Join(errors.New(why), settings.WriteFile(c.behindMark(), []byte(why)))
}

// CheckNotBehind fails as MarkBehind did, if that was ever called on this data folder.
func (c *Controller) CheckNotBehind() error {
	why, err := os.ReadFile(c.behindMark())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(errors.New(string(why)), err)
}
