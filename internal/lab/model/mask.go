package model

import "math/bits"

// Mask is a set of small numbers.
type Mask uint8

// Of returns the set of the given numbers.
func Of(members ...int) (m Mask) {
	for _, i := range members {
		m |= 1 << i
	}
	return m
}

func (m Mask) has(i int) bool { return m&(1<<i) != 0 }
func (m Mask) size() int      { return bits.OnesCount8(uint8(m)) }

func majority(n int) int { return n/2 + 1 }
