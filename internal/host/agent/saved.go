package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const (
	savedName   = "agent.json"
	savedFormat = 1
)

type savedFile struct {
	Format int `json:"format"`
	Saved
}

// load returns nothing, with the reason, if the file cannot be used.
func load(dir string) (Saved, error) {
	b, err := os.ReadFile(filepath.Join(dir, savedName))
	if errors.Is(err, fs.ErrNotExist) {
		return Saved{}, nil
	}
	var f savedFile
	if err == nil {
		err = json.Unmarshal(b, &f)
	}
	if err == nil && f.Format != savedFormat {
		err = fmt.Errorf("it has format %d, and this release reads format %d", f.Format, savedFormat)
	}
	if err != nil {
		return Saved{}, err
	}
	return f.Saved, nil
}

func save(dir string, s Saved) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(settings.Write(filepath.Join(dir, savedName), savedFile{savedFormat, s}), fsync.Dir(filepath.Dir(dir)))
}
