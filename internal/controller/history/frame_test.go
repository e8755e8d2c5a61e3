package history

import (
	"bytes"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestALargeFrameIsReadIntoRoomOfItsOwnSize(t *testing.T) {
	var file, room bytes.Buffer
	appendFrame(&file, &model.Record{What: strings.Repeat("x", 9<<20)})
	if _, size, err := readFrame(&file, &room); err != nil || int64(room.Cap()) > size*9/8 {
		t.Errorf("a frame of %d bytes took %d; error %v", size, room.Cap(), err)
	}
}
