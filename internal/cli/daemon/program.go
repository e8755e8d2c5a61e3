package daemon

import (
	"debug/elf"

	"golang.org/x/sys/unix"
)

// releaseProgram unmaps the pages of the program's own code and constants, and those that are used again come back.
// An agent's start touches much of the controller's and the CLI's. They stay in the page cache, as the first to go when memory is short.
func releaseProgram() {
	program, err := elf.Open("/proc/self/exe")
	if err != nil {
		return
	}
	defer program.Close()
	for _, segment := range program.Progs {
		// Only such a segment is sure to be at its address, and to hold nothing but what the file does.
		if program.Type == elf.ET_EXEC && segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W == 0 {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(segment.Vaddr), uintptr(segment.Filesz), unix.MADV_DONTNEED)
		}
	}
}
