package id

import "log/slog"

type (
	// Disk names one copy of a VM's data, in one store. It is random, so no other history of the log repeats it.
	Disk uint64
	// Store names the folder in which a host keeps its disks. It is random.
	Store uint64
)

func (d Disk) String() string  { return format("d-", uint64(d), 64) }
func (s Store) String() string { return format("s-", uint64(s), 64) }

// LogValue makes logs show the id as the API does.
func (d Disk) LogValue() slog.Value { return slog.StringValue(d.String()) }

// ParseDisk reads what Disk.String writes, in any letter case.
func ParseDisk(s string) (Disk, bool) { return parse[Disk]("d-", s, 64) }

// ParseStore reads what Store.String writes, in any letter case.
func ParseStore(s string) (Store, bool) { return parse[Store]("s-", s, 64) }
