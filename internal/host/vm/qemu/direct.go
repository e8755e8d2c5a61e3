package qemu

import (
	"io/fs"
	"os"
	"path/filepath"
)

// LacksDirectIO reports whether the store at a place is on a file system that refuses O_DIRECT, so that its host would get no new guest.
// It changes nothing, and tries the first file that it finds, since a store from before 0.4.0 has no identity.
func LacksDirectIO(place string) (lacks bool) {
	_ = fs.WalkDir(os.DirFS(place), ".", func(name string, entry fs.DirEntry, err error) error { // The walk is given no error to return.
		if err != nil || !entry.Type().IsRegular() {
			return nil //nolint:nilerr // A host with no store has nothing to lack.
		}
		lacks = lacksDirectIO(filepath.Join(place, name))
		return fs.SkipAll
	})
	return lacks
}
