//go:build !linux

package simulator

func keepHeapInHugePages() {}
