package store

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
)

// RunDir is the folder in /run for what lasts only until the next boot of the host whose store has the given place.
// It does not touch the store, and does not make the folder. The place's parent must exist.
func RunDir(place string) (string, error) {
	place, err := filepath.Abs(place)
	if err != nil {
		return "", err
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(place))
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(filepath.Join(parent, filepath.Base(place))))
	return fmt.Sprintf("/run/palisade/%x", sum[:8]), nil
}
