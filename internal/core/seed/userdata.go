package seed

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// User data is sent and stored as text, so what is not text is in base64. The VM's host unpacks it for the guest.

// The limits on one VM's user data.
const (
	MaxUserData = 32 << 10  // as it is sent
	MaxUnpacked = 256 << 10 // as the guest gets it

	// maxLayers allows gzip and base64 twice, as when a template packs what was packed already.
	maxLayers = 4
)

const (
	byteOrderMark = "\ufeff"
	gzipMagic     = "\x1f\x8b"
)

// beginnings are those of the formats that guests read: scripts and cloud-init's own, MIME, Ignition's JSON and Windows' tags.
var beginnings = []string{"#", "content-type:", "mime-version:", "from ", "{", "<powershell>", "<script>", "rem cmd"}

// unreadPackings are the magic numbers of the other ways in which people pack a file. cloud-init reads none of them.
var unreadPackings = [][2]string{{"xz", "\xfd7zXZ"}, {"bzip2", "BZh91AY"}, {"zstd", "\x28\xb5\x2f\xfd"}, {"zip", "PK\x03\x04"}}

// PackUserData turns a file into the text that the API takes, and checks it.
func PackUserData(file []byte) (string, error) {
	text := string(file)
	if !isText(file) {
		if !isRecognised(file) {
			return "", errors.New("the user data is not UTF-8 text, a script, or gzip")
		}
		text = base64.StdEncoding.EncodeToString(file)
	}
	_, err := UserData(text)
	return text, err
}

// UserData returns the bytes that the guest gets for the text that the API takes.
// Text that is neither gzip nor the base64 of a known format is passed on as it is, since a guest may have a format of its own.
func UserData(text string) ([]byte, error) {
	text = strings.TrimPrefix(text, byteOrderMark)
	switch {
	case len(text) > MaxUserData:
		return nil, fmt.Errorf("the user data is %d bytes long; the limit is %d, which holds %d KiB of gzip in base64", len(text), MaxUserData, MaxUserData*3/4>>10)
	case !utf8.ValidString(text) || strings.HasPrefix(text, gzipMagic[:1]): // JSON has replaced gzip's second byte
		return nil, errors.New("the user data must be UTF-8 text: send gzip and other bytes in base64")
	}
	data := []byte(text)
	for range maxLayers + 1 {
		inner, packed, err := unpack(data)
		if err != nil || !packed {
			return inner, err
		}
		data = unmarked(inner)
	}
	return nil, fmt.Errorf("the user data is packed over %d times", maxLayers)
}

// ForGuest is UserData for what a VM already has. Earlier releases stored text that UserData refuses, and that goes as it is.
func ForGuest(text string) []byte {
	if data, err := UserData(text); err == nil {
		return data
	}
	return []byte(text)
}

// unpack takes off one layer, if there is any.
func unpack(data []byte) (inner []byte, packed bool, err error) {
	if name := unreadPacking(data); name != "" {
		return nil, false, fmt.Errorf("the user data is packed with %s, which cloud-init does not read: use gzip", name)
	}
	if bytes.HasPrefix(data, []byte(gzipMagic)) {
		inner, err = gunzip(data)
		return inner, true, err
	}
	decoded, whole := decodeBase64(data)
	if !isRecognised(decoded) {
		if twice, _ := decodeBase64(decoded); !whole || !isRecognised(twice) {
			return data, false, nil
		}
	}
	switch {
	case whole:
		return decoded, true, nil
	case bytes.HasPrefix(decoded, []byte(gzipMagic)):
		return nil, false, errors.New("the user data is gzip in base64 that is cut short or damaged")
	}
	return data, false, nil
}

// decodeBase64 allows line breaks, indentation and missing padding. If the text is not whole, it returns what comes before the fault.
func decodeBase64(text []byte) (decoded []byte, whole bool) {
	digits := bytes.TrimRight(bytes.Join(bytes.Fields(text), nil), "=")
	decoded, err := base64.RawStdEncoding.AppendDecode(nil, digits)
	return decoded, err == nil
}

func gunzip(packed []byte) (data []byte, _ error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(r, MaxUnpacked+1))
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the user data is gzip that is cut short or damaged: %w", err)
	case len(data) > MaxUnpacked:
		return nil, fmt.Errorf("the user data unpacks to over %d KiB, which is the limit", MaxUnpacked>>10)
	}
	return data, nil
}

func unreadPacking(data []byte) (name string) {
	for _, p := range unreadPackings {
		if bytes.HasPrefix(data, []byte(p[1])) {
			return p[0]
		}
	}
	return ""
}

// unmarked takes off a byte order mark, and turns the UTF-16 that Windows saves into UTF-8. cloud-init reads neither.
func unmarked(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // these decoders replace what is malformed, and do not fail
	return text
}

func isText(data []byte) bool { return utf8.Valid(data) && !bytes.Contains(data, []byte{0}) }

// isRecognised reports whether data begins as user data does. A word that happens to be base64 decodes to noise, which does not.
func isRecognised(data []byte) bool {
	if bytes.HasPrefix(data, []byte(gzipMagic)) || unreadPacking(data) != "" {
		return true
	}
	const telling = 8 // so many bytes of noise are seldom all text
	data = bytes.TrimSpace(unmarked(data))
	head := strings.ToLower(string(data[:min(len(data), 2*telling)]))
	return len(data) >= telling && isText(data[:telling]) &&
		slices.ContainsFunc(beginnings, func(beginning string) bool { return strings.HasPrefix(head, beginning) })
}
