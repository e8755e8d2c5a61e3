package wire

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Report has the statuses that a host does not know the state to show. A replica has them logged, and then answers with Update.Shown.
type Report struct {
	Token   id.Token   `cbor:"1,keyasint"`
	Session id.Session `cbor:"2,keyasint"`
	At      ReportID   `cbor:"3,keyasint"`
	// VMsAt is the version of the host's assignment. A replica that lacks it would find nothing to log.
	VMsAt id.Version `cbor:"4,keyasint,omitempty"`
	// Addr is the host's socket, which a relay hands the answer on to.
	Addr      policy.Endpoint     `cbor:"5,keyasint"`
	VMs       []vm.Status         `cbor:"6,keyasint,omitempty"`
	Disks     []vm.DiskStatus     `cbor:"7,keyasint,omitempty"`
	Snapshots []vm.SnapshotStatus `cbor:"8,keyasint,omitempty"`
}

// ReportID is when a report was made, on the host's clock, in nanoseconds. No two of one filter have the same.
type ReportID int64

// MaxReports is how many a host has unanswered, and MaxReport about the most bytes in one.
const MaxReports, MaxReport = 4, MaxUpdate / 4

func (*Report) kind() Kind { return KindReport }

func (r *Report) appendTo(b []byte) []byte { return append(b, Marshal(r)...) }
