package daemon

import (
	"fmt"
	"os"
	"testing"
)

func TestReleasingTheProgramLeavesFewerOfItsPagesMapped(t *testing.T) {
	filePages := func() (shared int) {
		text, err := os.ReadFile("/proc/self/statm")
		if err == nil {
			_, err = fmt.Sscan(string(text), new(int), new(int), &shared)
		}
		if err != nil {
			t.Fatal(err)
		}
		return shared
	}
	before := filePages()
	releaseProgram()
	if after := filePages(); after >= before {
		t.Errorf("%d pages were mapped, and %d still are", before, after)
	}
}
