package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

func Limits(p client.LimitsPatch) state.LimitsPatch {
	return state.LimitsPatch{Bandwidth: p.BandwidthMbit, DiskIOPS: p.DiskIOPS, DiskMiB: p.DiskMiBPerSecond}
}
