package home

import (
	"errors"
	"io/fs"
	"os"
	"strconv"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// doubtFile is beside the data folder, so that it outlasts that being moved aside.
const doubtFile = "doubted"

// SaveDoubt notes a version up to which this controller may have given hosts wrong tables.
func (c *Controller) SaveDoubt(v id.Version) error {
	return settings.WriteFile(c.Path(doubtFile), strconv.AppendUint(nil, uint64(v), 10))
}

// Doubt returns what SaveDoubt last noted, or zero.
func (c *Controller) Doubt() (id.Version, error) {
	text, err := os.ReadFile(c.Path(doubtFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	v, err := strconv.ParseUint(string(text), 10, 64)
	return id.Version(v), err
}
