package handover

import (
	"crypto/sha256"
	"fmt"
)

// SnapshotName is the name, in a controller's data folder, of the handover of a log whose format is 2 or later. That is its release's ordinary snapshot.
func SnapshotName(logFormat int) string { return fmt.Sprintf("%s-%d", FileName, logFormat) }

// DigestOfSnapshot is that of such a file. A release writes the same bytes for the same state.
func DigestOfSnapshot(file []byte) Digest { return sha256.Sum256(file) }
