package blocklist

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownAPrefixLengthCanBeTakenForADescription(t *testing.T) {
	for _, text := range []string{"10.64.0.0,24 bits", "10.64.0.0\t24,scanner", "ip,number of bits\n10.64.0.0,24"} {
		t.Run(text, func(t *testing.T) {
			l := new(List)
			known.Issue(t, l.ReadFile(text) == nil && !strings.HasSuffix(l.Blocks[0].CIDR, "/24"))
		})
	}
}

func TestKnownOneBlocksWordsCanBeReadAsTwoBlocks(t *testing.T) {
	l := new(List)
	known.Issue(t, l.ReadArguments([]string{"from 192.0.2.1 ingress tcp/22"}) == nil && len(l.Blocks) > 1)
}
