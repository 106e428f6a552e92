//go:build unix && !linux

package nonblocking

import "syscall"

func writeOnce(descriptor uintptr, data []byte) int {
	byteCount, _ := syscall.Write(int(descriptor), data)
	return max(byteCount, 0)
}
