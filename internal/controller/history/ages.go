package history

import (
	"path/filepath"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const (
	agesFile   = "ages.json"
	agesFormat = 1
	// saveAgesEvery is how much of its running a replica may forget at a restart.
	saveAgesEvery = time.Minute
)

// ages says for how long this replica has run since it reached some versions. No clock that is set wrong
// can add to that, and to lose the file only keeps history longer.
type ages struct {
	Format  int   `json:"format"`
	Marks   []age `json:"marks"` // the oldest first
	unsaved time.Duration
}

type age struct {
	Through id.Version    `json:"through"`
	Age     time.Duration `json:"age"`
}

func (a *ages) load(dir string) {
	if settings.Read(filepath.Join(dir, agesFile), agesFormat, a) != nil {
		*a = ages{Format: agesFormat}
	}
}

func (a *ages) advance(dir string, ran time.Duration, reached id.Version, period time.Duration) error {
	for i := range a.Marks {
		a.Marks[i].Age += ran
	}
	for len(a.Marks) > 1 && a.Marks[1].Age > period {
		a.Marks = a.Marks[1:]
	}
	if n := len(a.Marks); n == 0 || a.Marks[n-1].Through < reached && a.Marks[n-1].Age >= min(segmentTime, period)/4 {
		a.Marks = append(a.Marks, age{Through: reached})
	}
	a.unsaved += ran
	if a.unsaved < saveAgesEvery {
		return nil
	}
	a.unsaved = 0
	return settings.Write(filepath.Join(dir, agesFile), a)
}

// olderThan returns a version up to which all records are older than that.
func (a *ages) olderThan(limit time.Duration) (through id.Version) {
	for _, mark := range a.Marks {
		if mark.Age > limit {
			through = mark.Through
		}
	}
	return through
}
