package core

import pb "go.etcd.io/raft/v3/raftpb"

// Replay holds a machine's results to the checks in a stopped replica's log, as a start does.
type Replay struct{ checks checks }

// Read returns an entry's commands, and notes its check. All entries come in order, before the first call of Compare.
func (r *Replay) Read(e *pb.Entry) ([][]byte, error) {
	read, _, err := decodeEntry(e)
	if read.Check != (Check{}) {
		r.checks.expected = append(r.checks.expected, read.Check)
	}
	return read.Commands, err
}

// LastCheck is the At of the last check that is still to be compared, or zero.
func (r *Replay) LastCheck() uint64 {
	if n := len(r.checks.expected); n > 0 {
		return r.checks.expected[n-1].At
	}
	return 0
}

// Compare takes the machine's next checks. It returns the At up to which the log confirms them, and how they then differ, if they do.
func (r *Replay) Compare(own []Check) (confirmed uint64, differs error) {
	k := &r.checks
	k.own = append(k.own, own...)
	k.compareLogged()
	return k.settled.Logged, k.halt
}
