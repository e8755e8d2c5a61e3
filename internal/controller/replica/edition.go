package replica

import (
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// edition is what Release publishes of a run of commands. Nothing in it changes, but that the next is linked to it.
// Step and each lane walk that list at their own pace, and the collector frees what all have passed.
type edition struct {
	standing
	news
	next atomic.Pointer[edition]
}

// standing is all that hosts are told, as of one version.
type standing struct {
	state   *store.View // frozen
	version id.Version
	epoch   id.Epoch // zero until the ledger serves hosts
	// began is when the latest fresh edition was published, and so no earlier than any restore.
	began time.Time
	// started says that this replica's start is in the log.
	started bool
	// joined is no earlier than the beginning of any session that is not lost.
	joined id.Version

	epochKey, sharedSecret wire.Key
	controllers            []string
	// commonAt is the last version that changed what all hosts' profiles have in common.
	commonAt id.Version

	hosts     cow.Map[id.Host, *hostCopy]
	directory directoryLog
	wide      []int32 // the indexes of the wide tenants' logs
	// lanesInUse counts those that have been dealt a rack, and is at least one.
	lanesInUse int
}

// logsOf returns those of a host's tenants. Lanes have a quicker way.
func (s *standing) logsOf(h *hostCopy) []*tenantLog {
	logs := make([]*tenantLog, len(h.feeds))
	for i, f := range h.feeds {
		logs[i] = f.asOf(s.state.Ledger())
	}
	return logs
}

// news is what an edition's commands did.
type news struct {
	// at is no earlier than their commit.
	at time.Time
	// fresh says that the edition continues no other, as after a snapshot was loaded. It lists every host and log, under new slots and indexes.
	fresh  bool
	events rollout.Events
	logs   []*tenantLog
	// copies has the hosts whose profiles or assignments have changed, or that were removed.
	copies   []*hostCopy
	barriers []barrier
	// reporters are the hosts whose reports were logged.
	reporters []id.Host
	// These are the slots of hosts that no barrier waits for, and that should hear at once, or with the next round.
	prompt []int32
	behind [][]int32
}

// barrier is hosts that must acknowledge an edition.
type barrier struct {
	hosts []int32
	// whole says that they are all the hosts of a large tenant. Lanes visit those once for a round, and not for each change.
	whole  bool
	tenant id.Tenant
	// prompt says that they wait for no round.
	prompt bool
}

// hostCopy is what the state says of one host.
type hostCopy struct {
	*rollout.Host
	enrolment
	// profileAt is no earlier than the last change of what is in this host's profile alone.
	profileAt id.Version
	// copiedAt is the version of the edition that made this copy.
	copiedAt               id.Version
	vms                    amendments
	unboundAt              id.Version
	detachedAt, floatingAt id.Version
	feeds                  []*tenantFeed // one for each of Tenants
}

// enrolment is the part of a hostCopy that is dear to work out, and changes only with the host's entry in the directory.
type enrolment struct {
	entryAt id.Version
	key     [32]byte
	// linkKey is zero if the host is revoked. revokedKeys are the link's keys of the machines that were.
	linkKey     wire.Key
	revokedKeys []wire.Key
	panel       *atomic.Pointer[wire.Panel] // filled by panelFor
	rackHash    uint64
	lane        int // or noLane, once the host is removed
}

const noLane = -1
