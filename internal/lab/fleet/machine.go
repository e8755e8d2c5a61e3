package fleet

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// overflows counts the datagrams that the kernel has dropped at a socket, or is zero if it will not say.
func overflows(conn *net.UDPConn) int {
	var info [unix.SK_MEMINFO_VARS]uint32
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			size := uint32(unsafe.Sizeof(info))
			_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return int(info[unix.SK_MEMINFO_DROPS])
}

// InMemory reports whether a folder is on a file system that has no disk.
func InMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && (fs.Type == unix.TMPFS_MAGIC || fs.Type == unix.RAMFS_MAGIC)
}
