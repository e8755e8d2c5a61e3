package qemu

import (
	"debug/elf"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"testing"
)

// dirtier returns a guest's script that writes to some pages for ever, a byte to each. An emulated guest
// copies only 80 MB a second, so one that rewrote whole pages would be too slow on a busy machine.
func dirtier(t *testing.T, pages uint32) string {
	const origin, page = 0x400000, 4096
	little := binary.LittleEndian
	code := slices.Concat(
		little.AppendUint32([]byte{0xbf}, origin),     // again: mov edi, origin
		little.AppendUint32([]byte{0xb9}, pages),      //        mov ecx, pages
		little.AppendUint32([]byte{0x81, 0xc7}, page), // next:  add edi, page
		[]byte{0xc6, 0x07, 1},                         //        mov byte [rdi], 1
		[]byte{0xe2, 0xf5},                            //        loop next
		[]byte{0xeb, 0xe9},                            //        jmp again
	)
	var head struct {
		File    elf.Header64
		Segment elf.Prog64
	}
	size, first := uint64(binary.Size(head)), uint64(binary.Size(head.File))
	head.File = elf.Header64{
		Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64), Entry: origin + size, Phoff: first, Phentsize: uint16(size - first), Phnum: 1,
	}
	copy(head.File.Ident[:], elf.ELFMAG)
	head.Segment = elf.Prog64{
		Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W | elf.PF_X), Vaddr: origin, Filesz: size + uint64(len(code)), Memsz: uint64(pages+1) * page,
	}
	program, err := binary.Append(nil, little, head)
	must(t, err)
	return "echo " + base64.StdEncoding.EncodeToString(append(program, code...)) + " | base64 -d >/dirtier; chmod +x /dirtier; echo dirtying; /dirtier"
}
