// Package settings reads and writes the small private files that people may also edit.
package settings

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// ReadText reads text that an editor may have saved with a byte order mark, or as UTF-16, and returns UTF-8.
func ReadText(r io.Reader) ([]byte, error) {
	return io.ReadAll(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
}

// Read decodes a JSON file whose "format" key must be as given. A key that into lacks is an error, as it is most likely a typo.
func Read(path string, format int, into any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := ReadText(file)
	if err != nil {
		return err
	}
	var header struct{ Format int }
	if err := json.Unmarshal(data, &header); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if header.Format != format {
		return fmt.Errorf("%s is in format %d, and this release reads format %d", path, header.Format, format)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Write writes a file for Read.
func Write(path string, value any) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return WriteFile(path, data)
}

// WriteIn is Write for a folder that is open, whatever has taken that folder's place since.
func WriteIn(dir *os.Root, name string, value any) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return replace(dir, name, data)
}

func encode(value any) ([]byte, error) {
	data, err := json.MarshalIndent(value, "", "  ")
	return append(data, '\n'), err
}

// WriteFile replaces a file in one step with one that only its owner can read, and returns once that
// would survive a power cut. It follows a link, and refuses what is not an ordinary file.
func WriteFile(path string, data []byte) error {
	path, err := follow(path)
	if err != nil {
		return err
	}
	dir, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := replace(dir, filepath.Base(path), data); err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	return nil
}

func replace(dir *os.Root, name string, data []byte) error {
	// renameio.WriteFile would keep the permissions of a file that is already there.
	file, err := renameio.NewPendingFile(name, renameio.WithRoot(dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsync.Root(dir)
}

// follow returns the ordinary file that a path stands for, which need not exist.
func follow(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not an ordinary file", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // such as a loop of links
		return "", err
	}
	dir, name := filepath.Split(path)
	dir, err := filepath.EvalSymlinks(dir + ".")
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, name)
	target, err := os.Readlink(path)
	switch {
	case errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrNotExist): // no link
		return path, nil
	case err != nil:
		return "", err
	case filepath.IsAbs(target):
		return follow(target)
	}
	return follow(dir + "/" + target) // Join would resolve ".." by the text alone
}
