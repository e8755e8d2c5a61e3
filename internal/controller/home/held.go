package home

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// OpenHeld reads a folder that a later release's process has claimed, and whose settings that has checked. It is not to be closed.
func OpenHeld(dir, dataDir string) (*Controller, error) {
	c := &Controller{Folder: node.Held(dir, dataDir)}
	file, err := os.Open(c.Path(controllerFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := settings.ReadText(file)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &c.controllerSettings); err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	c.LogFormat = logFormat // The later release has chosen this one for the log.
	return c, c.loadCredentials()
}
