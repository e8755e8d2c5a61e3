// Package backup is the format of a backup: a zip archive of the replicated state and the cluster's
// authority. With the authority in it, a cluster can be rebuilt from the file alone and its hosts need
// not enrol again. That also makes the file as secret as a controller's disk, unless it is encrypted with age.
package backup

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/flate"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

const format = 1

const (
	manifestEntry  = "manifest.json"
	authorityEntry = "ca.crt"
	keyEntry       = "ca.key"
	stateEntry     = "state"
	historyEntry   = "history" // since release 0.3.0
	usageEntry     = "usage"   // since release 0.4.0
)

type manifest struct {
	Format int       `json:"format"`
	Taken  time.Time `json:"taken"`
	Doubts
}

// Doubts are what a salvage has found, and the state that it saves no longer shows.
type Doubts struct {
	// DoubtedFrom is zero, or the first of the state's versions that may never have been committed.
	DoubtedFrom id.Version `json:"doubted_from,omitempty"` // since release 0.3.1
	// Altered says in what the state may not be the one that clients were told of.
	Altered []string `json:"altered,omitempty"` // since release 0.5.0
	// Unvouched is set by the bridge, for a release that did not record DoubtedFrom.
	Unvouched bool `json:"-"`
}

// A Backup is a file that has been read whole and has passed its checksums.
type Backup struct {
	// Taken is a time by which nothing was done that the state lacks. It is zero if none is known.
	Taken time.Time
	Doubts
	Authority *pki.Authority
	State     []byte
	History   []byte
	Usage     []byte
}

// Write writes a backup whose contents come from snapshot, history and usage. If one fails, what was written is not an archive.
func Write(w io.Writer, authority *pki.Authority, taken time.Time, doubts Doubts, snapshot, history, usage func(io.Writer) error) error {
	now := time.Now().UTC()
	archive := zip.NewWriter(w)
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.BestSpeed) })
	data := func(b []byte) func(io.Writer) error {
		return func(w io.Writer) error { _, err := w.Write(b); return err }
	}
	for _, entry := range []struct {
		name  string
		write func(io.Writer) error
	}{
		{manifestEntry, func(w io.Writer) error { return json.NewEncoder(w).Encode(manifest{format, taken.UTC(), doubts}) }},
		{authorityEntry, data(authority.CertificatePEM())},
		{keyEntry, data(authority.KeyPEM())},
		{stateEntry, snapshot},
		{historyEntry, history},
		{usageEntry, usage},
	} {
		body, err := archive.CreateHeader(&zip.FileHeader{Name: entry.name, Method: zip.Deflate, Modified: now})
		if err != nil {
			return err
		}
		if err := writeAhead(body, entry.write); err != nil {
			return err
		}
	}
	return archive.Close()
}

// writeAhead runs write on a goroutine of its own, since to encode the state takes about as long as to compress it.
func writeAhead(to io.Writer, write func(io.Writer) error) error {
	out, in := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer out.Close()
	writing.Go(func() { in.CloseWithError(write(in)) })
	_, err := io.CopyBuffer(to, out, make([]byte, 256<<10))
	return err
}

// Read reads and checks the backup in a file. One that is encrypted needs an identity.
func Read(path string, identities ...age.Identity) (*Backup, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Open(path, data, identities...)
}

// Open is Read for a file that has been read. Errors give its name.
func Open(name string, file []byte, identities ...age.Identity) (*Backup, error) {
	archive, err := decrypt(file, identities)
	if err != nil {
		return nil, fmt.Errorf("cannot open %s: %w", name, err)
	}
	b, err := Parse(archive)
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole backup: %w", name, err)
	}
	return b, nil
}

// Parse checks an archive that is not encrypted.
func Parse(data []byte) (*Backup, error) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	archive.RegisterDecompressor(zip.Deflate, flate.NewReader)
	entries := map[string][]byte{}
	for _, name := range []string{manifestEntry, authorityEntry, keyEntry, stateEntry, historyEntry, usageEntry} {
		optional := name == historyEntry || name == usageEntry
		entries[name], err = readEntry(archive, name, len(data))
		if err != nil && (!optional || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
	}
	var m manifest
	if err := json.Unmarshal(entries[manifestEntry], &m); err != nil {
		return nil, err
	}
	if m.Format != format {
		return nil, fmt.Errorf("it is in format %d, and this release reads format %d", m.Format, format)
	}
	authority, err := pki.LoadAuthority(entries[authorityEntry], entries[keyEntry])
	return &Backup{Taken: m.Taken, Doubts: m.Doubts, Authority: authority, State: entries[stateEntry], History: entries[historyEntry], Usage: entries[usageEntry]}, err
}

// readEntry makes room for all of an entry at once. It trusts the stated size only as far as an archive of that length makes it likely.
func readEntry(archive *zip.Reader, name string, archiveBytes int) ([]byte, error) {
	file, err := archive.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, min(uint64(info.Size()), 8*uint64(archiveBytes))+bytes.MinRead))
	_, err = content.ReadFrom(file)
	return content.Bytes(), err
}
