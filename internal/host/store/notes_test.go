package store

import (
	"maps"
	"os"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestNotesOutlastTheAgentAndTheStore(t *testing.T) {
	s := newStore(t)
	first, other := vm.Note{Tenant: 1, VM: 2, Disk: 3, Host: 4, Version: 10}, vm.Note{Tenant: 1, VM: 2, Disk: 5, Host: 6, Version: 11}
	again := first
	again.Version = 12
	must(t, s.Note([]vm.Note{again, other}, false))
	must(t, s.Note([]vm.Note{first}, false))
	must(t, os.RemoveAll(s.place))
	notes, _, err := Open(s.place).Notes()
	if must(t, err); !maps.Equal(notes, vm.Notes{3: again, 5: other}) {
		t.Errorf("the notes are %v", notes)
	}
}

func TestDamagedNotesAreNeitherTakenForNoneNorReplaced(t *testing.T) {
	s := newStore(t)
	must(t, os.WriteFile(s.notesPath(), []byte(`{"format": 1, "notes": [{"disk": "d-`), 0o600))
	if _, _, err := s.Notes(); err == nil || s.Note([]vm.Note{{Tenant: 1, VM: 2, Disk: 3, Host: 4, Version: 10}}, false) == nil {
		t.Error("the damage goes unnoticed")
	}
}

func TestAFolderShowsTheSwitchAwayFromItsDisk(t *testing.T) {
	s, spec := newStore(t), vm.DiskSpec{ID: 7, Tenant: 1, VM: 2}
	attachNew(t, s, spec)
	d, err := s.Find(spec.ID)
	must(t, err)
	shows := func(disk id.Disk, host id.Host, version id.Version) {
		t.Helper()
		found, err := s.Find(spec.ID)
		if must(t, err); found.Note() != (vm.Note{Tenant: 1, VM: 2, Disk: disk, Host: host, Version: version}) {
			t.Errorf("its note is %+v", found.Note())
		}
	}
	// These two links are as release 0.5.0 made them.
	must(t, os.Symlink("d-0000000000000009", d.Path(heirLink)))
	shows(9, 0, vm.Undated)
	must(t, os.Symlink("left-for-d-000000000000000b", d.Path(verdictLink)))
	shows(11, 0, vm.Undated)

	must(t, s.Decide(d, vm.Departure{Offer: 13, To: 4, At: 1 << 62}.Verdict()))
	shows(13, 4, 1<<62)
	if text, _ := os.Readlink(d.Path(verdictLink)); len(text) > 59 {
		t.Errorf("the verdict %q needs a block of the store", text)
	}
}

func TestDeletedNotesCountAsLostUntilAllHaveBeenSentAgain(t *testing.T) {
	note := []vm.Note{{Tenant: 1, VM: 2, Disk: 3, Host: 4, Version: 10}}
	for name, begin := range map[string]func(*Store){
		"this release wrote them": func(s *Store) { must(t, s.Note(note, false)) },
		"an earlier release's are damaged": func(s *Store) {
			put(t, []byte("damaged"), s.notesPath())
			if _, _, err := Open(s.place).Notes(); err == nil {
				t.Fatal("the damage goes unnoticed")
			}
		},
	} {
		s := newStore(t)
		expect := func(want bool, when string) {
			s = Open(s.place)
			if _, lost, err := s.Notes(); lost != want || err != nil {
				t.Errorf("if %s, that they are lost %s is %v: %v", name, when, lost, err)
			}
		}
		expect(false, "at first")
		begin(s)
		must(t, os.Remove(s.notesPath()))
		expect(true, "once deleted")
		must(t, s.Note(note, false))
		expect(true, "after a new one")
		must(t, s.Note(nil, true))
		expect(false, "at last")
	}
}
