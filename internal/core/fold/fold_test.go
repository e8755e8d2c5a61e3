package fold

import "testing"

func TestOnlyCaseAndOuterSpaceAreIgnored(t *testing.T) {
	if got := Text("\t Web 1\r\n"); got != "web 1" {
		t.Errorf("got %q", got)
	}
}
