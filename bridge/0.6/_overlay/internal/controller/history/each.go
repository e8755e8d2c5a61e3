package history

import (
	"io"
	"os"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// EachRecord visits, in no order, all records up to a version that can be read in a stopped replica's history.
func EachRecord(dir string, through id.Version, visit func(*model.Record)) {
	eachFile(dir, through, func(segment *span, file *os.File) bool {
		data, _ := io.ReadAll(segment.frames(file)) // any part will do
		records, _ := decodeFrames(data)
		for _, r := range records {
			if r.Version <= through {
				visit(r)
			}
		}
		return true
	})
}
