package core

import (
	"testing"
	"time"

	issues "github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownAHostThatNeedsTooLongToEndItsRulesInAnOutageGoesDark(t *testing.T) {
	issues.Issue(t, endInOutage(atSharedEnd(t, 900*time.Millisecond)))
}
