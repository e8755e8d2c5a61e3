package state

// Clock is the cluster's. Its lists are replaced whole.
type Clock struct {
	Calendar Calendar `cbor:"5,keyasint,omitempty"`
}

// Calendar dates the state's times, and those of the history and of usage.
func (s *State) Calendar() Calendar { return s.clock.Calendar }

// Present is what one controller knows of the time.
type Present struct {
	Time Time
	// Guessed says that only its own wall clock has given Time. Nothing may then end by that, nor work because of it.
	Guessed  bool
	Calendar Calendar
}

// Date is that of the present.
func (p Present) Date() Date { return p.Calendar.Until(p.Time) }
