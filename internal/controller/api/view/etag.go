package view

import (
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func ETag(v id.Version) string { return `"` + strconv.FormatUint(uint64(v), 10) + `"` }

// vmMark tells a VM's etag from a group's, since a membership's routes take either.
const vmMark = "vm-"

func vmETag(v id.Version) string { return `"` + vmMark + ETag(v)[1:] }

func WithoutVMMark(tag string) string { return strings.Replace(tag, vmMark, "", 1) }

// ParseETag reads If-Match. Zero means that there is no condition.
func ParseETag(text string) (id.Version, error) {
	if text = strings.TrimSpace(text); text == "" || text == "*" {
		return 0, nil
	}
	v, err := strconv.ParseUint(strings.Trim(strings.TrimPrefix(text, "W/"), `"`), 10, 64)
	if err != nil || v == 0 {
		return 0, frame.Fail(client.CodeInvalid, "If-Match", "%.40q is not an etag of this API: send the one that you read", text)
	}
	return id.Version(v), nil
}
