package fleet

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

func ChangeMembers(ctx context.Context, s *frame.Server, change func(context.Context, *consensus.Node) error) error {
	return routes{s}.changeMembers(ctx, change)
}
