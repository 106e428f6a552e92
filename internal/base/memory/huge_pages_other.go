//go:build !linux

package memory

// RequestHugePages has an effect only on Linux.
func RequestHugePages() {}

// MapProgramWithHugePages has an effect only on Linux.
func MapProgramWithHugePages() {}
