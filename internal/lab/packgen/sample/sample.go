// Package sample has a field of each kind that packgen can pack, for its tests.
package sample

import "github.com/palisade-cloud/palisade/internal/core/policy"

//go:generate go run github.com/palisade-cloud/palisade/internal/lab/packgen Record

// Record has its fields out of the order of their keys.
type Record struct {
	Last   string            `cbor:"90,keyasint" pack:"read"`
	Flag   bool              `cbor:"1,keyasint" pack:"read"`
	Signed int32             `cbor:"2,keyasint"`
	Rules  []policy.Rule     `cbor:"3,keyasint" pack:"read"`
	Labels map[string]string `cbor:"4,keyasint"`
	Number *int              `cbor:"5,keyasint"`
	Inner  inner             `cbor:"6,keyasint"`
	Others []*inner
	Marks  []mark
	Hash   [4]byte
	Bytes  []byte
	Signal *struct{}
	Wide   wide
	Cache  int `pack:"-"`
	hidden []string
}

type inner struct {
	mark
	Texts [][]string
}

type mark struct {
	At  int64
	Set bool
}

// wide needs two masks.
type wide struct {
	F0, F1, F2, F3, F4, F5, F6, F7, F8, F9, F10, F11, F12, F13, F14, F15, F16, F17, F18, F19, F20, F21, F22, F23, F24, F25, F26, F27, F28, F29, F30, F31, F32,
	F33, F34, F35, F36, F37, F38, F39, F40, F41, F42, F43, F44, F45, F46, F47, F48, F49, F50, F51, F52, F53, F54, F55, F56, F57, F58, F59, F60, F61, F62, F63, F64, F65 uint8
}
