package policy

import "github.com/palisade-cloud/palisade/internal/core/id"

// After returns the encoded changes whose versions are later than v. Malformed bytes are left for Check to refuse.
func After(ops []byte, v id.Version) []byte {
	for len(ops) > 0 {
		n := opSize(ops)
		if n == 0 || OpKind(ops[0]) == opVersion && id.Version(le.Uint64(ops[1:])) > v {
			break
		}
		ops = ops[n:]
	}
	return ops
}

// Until returns the encoded changes that After leaves out.
func Until(ops []byte, v id.Version) []byte { return ops[:len(ops)-len(After(ops, v))] }

// Fitting returns the newest version up to which the encoded changes fit in so many bytes, or id.Forever if they all do.
// A change cannot be split, so the first one always counts as fitting.
func Fitting(ops []byte, room int) id.Version {
	if len(ops) <= room {
		return id.Forever
	}
	for rest := ops; len(rest) >= versionSize && OpKind(rest[0]) == opVersion; {
		v, first := id.Version(le.Uint64(rest[1:])), len(rest) == len(ops)
		rest = After(rest, v)
		if !first && len(ops)-len(rest) > room {
			return v - 1
		}
	}
	return id.Forever
}
