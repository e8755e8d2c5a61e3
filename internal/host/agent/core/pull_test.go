package core

import (
	"errors"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

type memory struct {
	Env
	saved Saved
}

func (d *memory) Save(s Saved) { d.saved = s }

func TestAnAgentNeverReturnsToAnEpochThatItLeft(t *testing.T) {
	d := new(memory)
	for i, step := range []struct {
		epoch id.Epoch
		want  error
	}{{7, nil}, {7, nil}, {3, nil}, {7, errOldEpoch}, {3, nil}, {9, nil}, {3, errOldEpoch}, {7, errOldEpoch}} {
		restarted := &Core{Config: Config{Env: d, Saved: d.saved}}
		if err := restarted.enter(step.epoch); !errors.Is(err, step.want) {
			t.Errorf("step %d, into epoch %d: %v, want %v", i, step.epoch, err, step.want)
		}
	}
}
