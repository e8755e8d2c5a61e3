package qemu

// runState is what QEMU says that its guest is doing. It is empty if QEMU has not answered.
type runState string

// The run states that matter here. A live move carries the state along, but for stateRunning, which arrives as statePaused.
const (
	stateRunning       runState = "running"
	statePrelaunch     runState = "prelaunch"
	statePaused        runState = "paused"
	stateIOError       runState = "io-error"
	stateSuspended     runState = "suspended"
	stateFinishMigrate runState = "finish-migrate"
	statePostmigrate   runState = "postmigrate"
	stateShutdown      runState = "shutdown"
	statePanicked      runState = "guest-panicked"
	stateInternalError runState = "internal-error"
)

// endings are the states in which QEMU waits, instead of exiting, so that
// whichever agent comes next can learn why the guest ended.
var endings = map[runState]string{
	stateShutdown:      "the guest powered itself off",
	statePanicked:      "the guest's kernel panicked",
	stateInternalError: "the guest did something that QEMU cannot run",
}

// place says whether a guest is this host's to run.
type place uint8

const (
	placeHere      place = iota
	placeArriving        // its source may yet keep it
	placeUndecided       // this host may yet give it up, or cannot read whether it has
	placeLeft
)

// course is what to do with a guest.
type course uint8

const (
	leaveAlone course = iota
	letGoOn
	wakeUp
	endGuest
)

// chooseCourse is the one decision on whether a guest runs. QEMU itself would let one go on that has panicked, or is half handed over.
func chooseCourse(state runState, where place, storeFull bool) course {
	switch {
	case where == placeArriving: // Even its end must wait, since the source's QEMU has forgotten that, and would let it go on.
		return leaveAlone
	case where == placeLeft || endings[state] != "":
		return endGuest
	case where == placeUndecided:
		return leaveAlone
	case state == stateSuspended: // Only a guest that an earlier release booted is offered that.
		return wakeUp
	case state == statePrelaunch || state == statePaused || state == statePostmigrate:
		return letGoOn
	case state == stateIOError && !storeFull: // QEMU repeats the write that failed, so the guest loses nothing.
		return letGoOn
	}
	return leaveAlone
}
