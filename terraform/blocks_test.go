package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

const longAgo = " until 2020-01-01T00:00:00Z"

func blocksOf(lines ...string) string {
	blocks := ""
	for _, line := range lines {
		blocks += fmt.Sprintf("%q = \"\"\n", line)
	}
	return fmt.Sprintf("\nresource \"palisade_blocks\" \"b\" {\n blocks = {\n%s}\n}", blocks)
}

func (w *workspace) blocks(want ...string) {
	w.t.Helper()
	var got []string
	for _, b := range must(client.All(w.Blocks(w.t.Context(), client.BlockFilter{}))) {
		got = append(got, b.CIDR)
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("%v are blocked, want %v", got, want)
	}
}

func TestBlocksKeepToTheirOwnSet(t *testing.T) {
	w := newWorkspace(t)
	list := func(cidr string) client.BlockList {
		return client.BlockList{Blocks: []client.Block{{CIDR: cidr}}, By: client.RoleTenant}
	}
	must(w.SetBlocks(t.Context(), list("192.0.2.7")))
	config := blocksOf("192.0.2.7", "192.0.2.8")
	w.apply(config)
	must(w.Change(t.Context(), []client.Edit{{RemoveBlocks: &client.RemoveBlocks{BlockList: list("192.0.2.8")}}}))
	w.apply(config, "1 changed")
	w.blocks("192.0.2.7/32", "192.0.2.7/32", "192.0.2.8/32")
	w.tofu("destroy")
	w.blocks("192.0.2.7/32")
}

func TestWhatHasExpiredIsNotMadeAgain(t *testing.T) {
	w := withGroups(t)
	config := rulesOf("r", "a", openRule, sshRule+longAgo) + blocksOf("192.0.2.7", "192.0.2.8"+longAgo)
	w.apply(config)
	w.apply(config, "No changes")
	w.hasRules("a", openRule)
	w.blocks("192.0.2.7/32")
}
