//go:build !linux

package tcpsocket

func (Options) setOnDescriptor(uintptr) {}
