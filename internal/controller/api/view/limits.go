package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func PresentLimits(l vm.Limits) client.Limits {
	return client.Limits{BandwidthMbit: int(l.Bandwidth), PacketsPerSecond: l.Bandwidth.Packets(), DiskIOPS: int(l.DiskIOPS), DiskMiBPerSecond: int(l.DiskMiB)}
}
