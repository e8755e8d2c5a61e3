// Package mutants shows that the checks can find real faults. Each YAML file in this folder is one deliberate fault:
// edits to the source, which the compiler sees through an overlay, and the checks that must then fail.
//
//	make mutants                 # all of them
//	make mutants ONLY=no-barrier # those whose names match
package mutants

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"go/format"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

//go:embed *.yaml
var files embed.FS

// Mutant is one deliberate fault. It names at least one check.
type Mutant struct {
	Name  string `yaml:"-"` // of its file
	About string
	Edits []Edit

	// Sim is the promise that the simulation must find broken, on a seed that passes without the fault.
	Sim string
	// Cluster is the promise that the saved record of a real cluster must show broken.
	Cluster string
	// Halts is part of the reason with which a real controller must halt, once it has saved during a maintenance and restarted.
	Halts string
	Tests []Test
}

// Edit replaces text that occurs once in a file. Any run of white space matches any other.
type Edit struct {
	File     string // from the module's root
	Old, New string
}

// Test is a Go test that must pass without the fault and fail with it.
type Test struct {
	Package string // from the module's root
	Run     string // as for go test -run
	Says    string // part of what the failure prints
}

// All reads every mutant.
func All() ([]Mutant, error) {
	entries, err := files.ReadDir(".")
	var all []Mutant
	for _, e := range entries {
		text, _ := files.ReadFile(e.Name()) // it was just listed
		m, err := parse(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", e.Name(), err)
		}
		m.Name = strings.TrimSuffix(e.Name(), ".yaml")
		all = append(all, m)
	}
	return all, err
}

func parse(text []byte) (m Mutant, err error) {
	d := yaml.NewDecoder(bytes.NewReader(text))
	d.KnownFields(true)
	if err := d.Decode(&m); err != nil {
		return m, err
	}
	if m.About == "" || len(m.Edits) == 0 || m.Sim == "" && m.Cluster == "" && m.Halts == "" && len(m.Tests) == 0 {
		return m, errors.New("a mutant needs about, edits, and one of sim, cluster, halts and tests")
	}
	for _, t := range m.Tests {
		if t.Package == "" || t.Run == "" || t.Says == "" {
			return m, errors.New("a test needs package, run and says")
		}
	}
	return m, nil
}

// Overlay writes the edited sources into dir, and returns the file to give to the go command's -overlay.
func (m Mutant) Overlay(root, dir string) (string, error) {
	replace := map[string]string{}
	for i, e := range m.Edits {
		path := filepath.Join(root, e.File)
		from, edited := replace[path]
		if !edited {
			from = path
		}
		source, err := os.ReadFile(from)
		if err == nil {
			source, err = e.apply(source)
		}
		if err != nil {
			return "", fmt.Errorf("%s.yaml does not fit %s: %w", m.Name, e.File, err)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, filepath.Base(path)))
		if err := os.WriteFile(replace[path], source, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	path := filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}

func (e Edit) apply(source []byte) ([]byte, error) {
	if slices.Equal(strings.Fields(e.Old), strings.Fields(e.New)) {
		return nil, errors.New("the edit changes nothing")
	}
	old := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(e.Old)), `\s+`))
	if n := len(old.FindAllIndex(source, -1)); n != 1 {
		return nil, fmt.Errorf("this text must occur once, and occurs %d times:\n%s", n, e.Old)
	}
	return format.Source(old.ReplaceAllLiteral(source, []byte(strings.TrimSpace(e.New))))
}
