package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Mark is that of whatever began at a time.
func Mark(began model.Time) client.Mark { return client.Mark(id.Mark(began).String()) }
