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
