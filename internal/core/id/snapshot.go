package id

import "log/slog"

// Snapshot names a copy of a disk at one instant. It is random, so no other history of the log repeats it.
type Snapshot uint64

func (s Snapshot) String() string { return format("snap-", uint64(s), 64) }

// LogValue makes logs show the id as the API does.
func (s Snapshot) LogValue() slog.Value { return slog.StringValue(s.String()) }

// ParseSnapshot reads what Snapshot.String writes, in any letter case.
func ParseSnapshot(s string) (Snapshot, bool) { return parse[Snapshot]("snap-", s, 64) }
