package nftables

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// format is the version of the sets' layout and of the record. An agent takes over
// tables of its own format with no drop, whatever their rules, and replaces any others.
const format = 2

// record is what the next agent needs besides the elements. Every transaction rewrites it.
type record struct {
	// These never change. boot tells the tables from a saved copy that was loaded after a reboot.
	format int
	boot   string
	host   id.Host
	token  id.Token

	epoch    id.Epoch
	head     id.Version
	stamp    uint32
	zone     uint16 // the last given out
	ticket   uint32 // the last armed
	deadline time.Duration
}

// The keys of the notes. The memo takes those from noteMemo on.
const (
	noteLife = iota
	noteProgress
	noteMemo
)

const (
	lifeText     = "format %d boot %s host %x token %x"
	progressText = "epoch %x head %d stamp %x zone %x ticket %x lease %x"
)

func note(b *nft.Batch, n int, text string) {
	b.Put(table, notes, nft.Element{Key: nft.U32(uint32(n)), Comment: text})
}

func (r *record) life() string {
	return fmt.Sprintf(lifeText, r.format, r.boot, uint32(r.host), r.token)
}

func (r *record) progress() string {
	return fmt.Sprintf(progressText, r.epoch, r.head, r.stamp, r.zone, r.ticket, int64(r.deadline))
}

func memoNotes(memo []byte) (texts []string) {
	for piece := range slices.Chunk(memo, base64.StdEncoding.DecodedLen(nft.MaxComment)) {
		texts = append(texts, base64.StdEncoding.EncodeToString(piece))
	}
	return texts
}

func readRecord(c *nft.Conn) (r record, memo []byte, err error) {
	elements, err := c.Elements(table, notes)
	if err != nil {
		return r, nil, err
	}
	texts := make([]string, max(len(elements), noteMemo))
	for _, e := range elements {
		if n := value(append(e.Key, 0, 0)).number(); int(n) < len(texts) {
			texts[n] = e.Comment
		}
	}
	_, lifeErr := fmt.Sscanf(texts[noteLife], lifeText, &r.format, &r.boot, &r.host, &r.token)
	_, progressErr := fmt.Sscanf(texts[noteProgress], progressText, &r.epoch, &r.head, &r.stamp, &r.zone, &r.ticket, &r.deadline)
	memo, memoErr := base64.StdEncoding.DecodeString(strings.Join(texts[noteMemo:], ""))
	return r, memo, errors.Join(lifeErr, progressErr, memoErr)
}
