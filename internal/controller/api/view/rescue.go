package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func presentRescue(r *model.Rescue) *client.Rescue {
	if r == nil {
		return nil
	}
	return &client.Rescue{Image: client.ImageID(r.Image), DiskMiB: r.SizeMiB}
}
