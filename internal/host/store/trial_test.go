package store

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAStoreThatLooksSoundAndTakesNoWritesHasAProblem(t *testing.T) {
	s := newStore(t)
	problemAfter := func(script string) string {
		s.Survey(assigned(s))
		shell(t, s.dir, script)
		s.TryWriting(t.Context())
		return s.Survey(assigned(s)).Problem
	}
	if got := problemAfter("mkdir trial"); !strings.Contains(got, "takes no writes") {
		t.Errorf("its problem is %q", got)
	}
	if got := problemAfter("rmdir trial"); got != "" {
		t.Errorf("once it is mended, its problem is %q", got)
	}
	s.trial.began = time.Now().Add(-time.Hour)
	if got := s.Survey(assigned(s)).Problem; got != vm.StoreHangs {
		t.Errorf("while a write hangs, its problem is %q", got)
	}
}

func TestAWriteThatHangsDoesNotHoldAnAgentThatEnds(t *testing.T) {
	s := newStore(t)
	s.Survey(assigned(s))
	shell(t, s.dir, "mkfifo trial")
	ended, end := context.WithCancel(t.Context())
	end()
	s.TryWriting(ended)
	if written, err := os.ReadFile(filepath.Join(s.dir, trialFile)); len(written) == 0 {
		t.Errorf("no write was waiting: %v", err)
	}
}

func TestANewAgentWritesNothingToAStoreThatHangs(t *testing.T) {
	s := newStore(t)
	was := s.Survey(assigned(s)).Generation
	shell(t, s.dir, "mkfifo trial")
	ended, end := context.WithCancel(t.Context())
	end()
	if s.Raise(ended) == nil || s.Survey(assigned(s)).Generation != was {
		t.Fatal("it has raised the generation")
	}
	shell(t, s.dir, "cat trial")
}
