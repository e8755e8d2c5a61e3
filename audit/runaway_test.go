package main

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestOnlyAListThatRenamesHaveOvertakenMayBeToldToStartAgain(t *testing.T) {
	const enough = overtakenBy - floodWriters
	if !overtaken(groupLists, client.CodeConflict, enough) {
		t.Error("the manual's conflict counts as a failure")
	}
	if overtaken(groupLists, client.CodeConflict, enough-1) {
		t.Error("a conflict is excused after too few renames")
	}
	if overtaken("trails", client.CodeConflict, enough) || overtaken(groupLists, client.CodeNotFound, enough) {
		t.Error("renames excuse an error that they cannot cause")
	}
}
