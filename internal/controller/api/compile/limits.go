package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
)

func Limits(p client.LimitsPatch) change.LimitsPatch {
	return change.LimitsPatch{Bandwidth: p.BandwidthMbit, DiskIOPS: p.DiskIOPS, DiskMiB: p.DiskMiBPerSecond}
}
