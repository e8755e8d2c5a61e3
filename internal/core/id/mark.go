package id

import (
	"strconv"
	"strings"
)

// Mark tells a tenant, a holding of an address or a quarantine from another that has taken its place, in this cluster or in another.
// It is the reading of the cluster's clock at its beginning, which is stored once. Its date would not do, since that can be corrected.
type Mark int64

const (
	markPrefix = "m-"
	markBase   = 36
)

func (m Mark) String() string { return markPrefix + strconv.FormatInt(int64(m), markBase) }

// ParseMark reads what String writes.
func ParseMark(text string) (Mark, bool) {
	digits, isMark := strings.CutPrefix(text, markPrefix)
	n, err := strconv.ParseInt(digits, markBase, 64)
	return Mark(n), isMark && err == nil
}
