package model

import "strings"

// Tasks is a set of the kinds of work to which a token can be limited. The numbers are stored, and never change.
type Tasks uint16

// The tasks, in the order of taskNames.
const (
	TaskSnapshot Tasks = 1 << iota
	TaskSnapshotCreate
	TaskFloating
	TaskFloatingAttach
	TaskPower
	TaskVM
	TaskPolicy

	AnyTask Tasks = 1<<iota - 1
)

var taskNames = []string{"snapshot", "snapshot-create", "floating", "floating-attach", "power", "vm", "policy"}

// TaskNamed returns zero if there is none.
func TaskNamed(name string) Tasks {
	for i, known := range taskNames {
		if name == known {
			return 1 << i
		}
	}
	return 0
}

// Names returns nil for the empty set.
func (t Tasks) Names() (names []string) {
	for i, name := range taskNames {
		if t&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (t Tasks) String() string { return strings.Join(t.Names(), ", ") }

// CheckTask takes the tasks of which any one covers a deed. What no task covers is refused to every scope that has tasks.
func (s Scope) CheckTask(covering Tasks) *Error {
	switch {
	case s.Tasks == 0 || s.Tasks&covering != 0:
		return nil
	case covering == 0:
		return Refuse(CodeForbidden, "", "this token is limited to some tasks (%s), and this needs one that is not", s.Tasks)
	}
	return Refuse(CodeForbidden, "", "this token is limited to some tasks (%s), and this needs one that allows %s", s.Tasks, strings.Join(covering.Names(), " or "))
}
