package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// newNames holds the names that the plan in hand gives to new or renamed objects of one kind. A reference to one reads as before and
// means another object, which Terraform cannot see. It plans a resource after those that it refers to.
// Each name is an empty file.
type newNames struct{ runFolder }

// runFolder holds what one run has learnt. Each configuration of the provider is a process, which may end before the next begins.
type runFolder struct{ folder string }

const (
	namesPrefix = "palisade-new-names-"
	// namesLife is when a run's folder is litter. No process of the provider can tell that it is the run's last.
	namesLife = 24 * time.Hour
)

func newNamesOf(tenant, kind string) newNames { return newNames{runFolderOf(tenant, kind)} }

func runFolderOf(tenant, kind string) runFolder {
	return runFolder{filepath.Join(os.TempDir(), namesPrefix+digest(thisRun()+"\n"+tenant+"\n"+kind))}
}

// thisRun names the Terraform process that started the provider. Its time of birth, where /proc tells it, sets it apart from others that had its id.
func thisRun() string {
	const startTime = 19 // among the fields that follow the program's name
	run := fmt.Sprint(os.Getuid(), os.Getppid())
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", os.Getppid()))
	if fields := strings.Fields(string(stat)[strings.LastIndex(string(stat), ")")+1:]); len(fields) > startTime {
		run += " " + fields[startTime]
	}
	return run
}

func digest(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }

func (r runFolder) file(name string) string { return filepath.Join(r.folder, digest(fold.Text(name))) }

func (r runFolder) make() error {
	err := os.Mkdir(r.folder, 0o700)
	if err == nil {
		sweepNames()
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (r runFolder) write(file string, data []byte) error {
	if err := r.make(); err != nil {
		return err
	}
	return os.WriteFile(file, data, 0o600)
}

func (r runFolder) writeNote(file string, note any) error {
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return r.write(file, data)
}

func (r runFolder) filesWithPrefix(prefix string) (files []string, _ error) {
	entries, err := os.ReadDir(r.folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if file := filepath.Join(r.folder, entry.Name()); strings.HasPrefix(file, prefix) {
			files = append(files, file)
		}
	}
	return files, nil
}

// notesIn reads a folder of JSON, by file. A file that cannot be read is being written or removed. Its writer then makes a check of its own.
func notesIn[Note any](r runFolder) (map[string]Note, error) {
	files, err := r.filesWithPrefix("")
	notes := map[string]Note{}
	for _, file := range files {
		if note, ok := noteIn[Note](file); ok {
			notes[file] = note
		}
	}
	return notes, err
}

func noteIn[Note any](file string) (note Note, ok bool) {
	data, err := os.ReadFile(file)
	ok = err == nil && json.Unmarshal(data, &note) == nil
	return note, ok
}

// give also takes back a name that stays with its object, since `tofu test` makes many plans in one run.
func (n newNames) give(was, now types.String) error {
	file := n.file(now.ValueString())
	if file == n.file(was.ValueString()) {
		if err := os.Remove(file); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	return n.write(file, nil)
}

// has says yes if it cannot tell, which costs only an update.
func (n newNames) has(ref string) bool {
	if ref == "" {
		return false
	}
	_, err := os.Stat(n.file(ref))
	return !errors.Is(err, fs.ErrNotExist)
}

// surelyHas says no if it cannot tell.
func (n newNames) surelyHas(ref string) bool {
	_, err := os.Stat(n.file(ref))
	return err == nil
}

// vmMarks has an empty file for each of some VMs.
type vmMarks struct{ runFolder }

func (m vmMarks) add(v client.VMID) error { return m.write(m.file(string(v)), nil) }

func (m vmMarks) has(v client.VMID) bool {
	_, err := os.Stat(m.file(string(v)))
	return err == nil
}

func sweepNames() {
	folders, _ := filepath.Glob(filepath.Join(os.TempDir(), namesPrefix+"*"))
	for _, folder := range folders {
		if info, err := os.Lstat(folder); err == nil && time.Since(info.ModTime()) > namesLife {
			_ = os.RemoveAll(folder) // it may be another user's
		}
	}
}

// names reports whether a reference, which may be an id or a name in any case, is to that object.
func names[ID ~string](ref string, id ID, name string) bool {
	return fold.Text(ref) == string(id) || fold.Text(ref) == fold.Text(name)
}

// namePassedOn refuses an update whose plan took a name for another group than it now means.
func namePassedOn(name string) error {
	return fmt.Errorf("the name %s has passed to another group, which the plan did not show: plan again, with a refresh", name)
}

// nameNotFree refuses a rename to a name that is taken, even if the same plan frees it. Terraform might rename in the wrong order, and two that swap have no right one.
func nameNotFree(refusal error) error {
	return fmt.Errorf("%w\n\nA name must be free before the apply that renames another to it. If an item has left a list that count goes through, "+
		"use for_each, with moved blocks. To swap two names, go through a third. A palisade_policy does either for groups in one apply", refusal)
}

const defaultGroup = "default"

// groupReference is how a group that the user did not name is written. The default group has no resource to take an id from.
func groupReference(id client.GroupID, name string) string {
	if name == defaultGroup {
		return name
	}
	return string(id)
}
