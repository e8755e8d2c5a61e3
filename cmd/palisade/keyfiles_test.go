package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNoCommandReplacesAFileThatMayBeAnotherClustersKey(t *testing.T) {
	r := newRig(t, 1, 2)
	own, foreign := r.path("own.key"), r.path("foreign")
	r.ok(os.WriteFile(foreign, []byte("another cluster's\n"), 0o600))
	r.run("snapshot-repository", "save-key", own)
	r.run("snapshot-repository", "save-key", own)
	r.refused("choose another file", "", "snapshot-repository", "save-key", foreign)

	r.run("backup", foreign)
	r.run("backup", foreign)
	aside, _ := filepath.Glob(foreign + ".*")
	if len(aside) != 1 {
		t.Fatalf("the files that were set aside are %v", aside)
	}
	if kept, _ := os.ReadFile(aside[0]); string(kept) != "another cluster's\n" {
		t.Errorf("the file that was set aside holds %q", kept)
	}
}
