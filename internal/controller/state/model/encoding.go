package model

import "github.com/fxamacker/cbor/v2"

var (
	Encoding = must(cbor.EncOptions{
		Sort: cbor.SortCoreDeterministic,
		// A pointer to something empty must not come back as nil, which means "leave alone".
		OmitEmpty:     cbor.OmitEmptyGoValue,
		NilContainers: cbor.NilContainerAsEmpty,
	}.UserBufferEncMode())
	// Whatever was written must decode, so text is checked where it enters, and not here. An unknown field is an
	// error, because a replica that skipped it would part from the others.
	Decoding = must(cbor.DecOptions{
		UTF8:              cbor.UTF8DecodeInvalid,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
		MaxArrayElements:  1<<31 - 1,
		MaxMapPairs:       1<<31 - 1,
	}.DecMode())
)

// Marshal encodes one of this package's types, none of which can fail to encode.
func Marshal(v any) []byte { return must(Encoding.Marshal(v)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
