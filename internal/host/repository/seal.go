package repository

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

// A server may store a write that it never answered at any later time, even after its snapshot is deleted. So each chunk and index is encrypted
// with a key that only the table which lists it has, and no table gets the key of an unanswered write. Such an object gives no data away.
// That holds even for whoever has the cluster's own keys, which encryption.go adds.

// A seal is the checksum of an object's content, and also its key. It is zero for an object that has none, as in release 0.4.0.
type seal struct {
	_ struct{} `cbor:",toarray"`
	// Salt grows with each attempt to write the object.
	Salt uint32
	Key  [sha256.Size]byte
}

func sealOf(salt uint32, content []byte) seal {
	sum := sha256.New()
	sum.Write(binary.BigEndian.AppendUint32(nil, salt))
	sum.Write(content)
	return seal{Salt: salt, Key: [sha256.Size]byte(sum.Sum(nil))}
}

// toggle encrypts or decrypts in place. A key serves only one content, so it needs no nonce.
func (s seal) toggle(data []byte) {
	if s == (seal{}) {
		return
	}
	block, _ := aes.NewCipher(s.Key[:]) // Only a key of another length fails.
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

func (e entry) matches(content []byte) bool {
	if e.Seal == (seal{}) {
		return sha256.Sum256(content) == e.Object.Sum
	}
	return sealOf(e.Seal.Salt, content) == e.Seal
}
