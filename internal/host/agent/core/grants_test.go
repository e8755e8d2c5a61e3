package core

import (
	"testing"
	"time"
)

func TestALateCopyOfAnOldGrantDisplacesNoNewerOne(t *testing.T) {
	var c Core
	for _, second := range []int64{1, 2, 3, 4, 5, 2} {
		c.keepGrant(grant{asked: time.Unix(second, 0)})
	}
	if got := c.newestGrant().asked.Unix(); got != 5 || len(c.grants) != grantsKept {
		t.Errorf("the newest of %d grants was asked for at %d", len(c.grants), got)
	}
}
