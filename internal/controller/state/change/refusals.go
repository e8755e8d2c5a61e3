package change

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TooSmallFor(image *model.Image, sizeMiB int) string {
	return fmt.Sprintf("a disk of %d MiB is too small for image %s, which needs %d MiB", sizeMiB, image.Name, image.DiskMiB)
}

func NoImage(name string) *model.Error {
	return model.Refuse(model.CodeNotFound, "image", "there is no image called %q", model.Shown(name))
}

func NoTenant(t id.Tenant) *model.Error {
	return model.Refuse(model.CodeNotFound, "tenant", "there is no tenant %s", t)
}

func BeingDeleted(name string) *model.Error {
	return model.Refuse(model.CodeConflict, "tenant", "tenant %s is being deleted, which cannot be called off", name)
}
