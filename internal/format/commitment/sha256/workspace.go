package sha256

import (
	"slices"

	"github.com/klauspost/reedsolomon"
)

// workspaceCount bounds the concurrent Reed-Solomon operations. Each needs up to
// 8 MiB, which the library's own pool would keep once for every core.
const workspaceCount = 4

// workspaces is a reedsolomon.WorkAllocator whose Get waits for a free workspace.
type workspaces chan [][]byte

func newWorkspaces() workspaces {
	free := make(workspaces, workspaceCount)
	for range workspaceCount {
		free <- nil
	}
	return free
}

// Get implements reedsolomon.WorkAllocator.
func (w workspaces) Get(bufferCount, bufferBytes int) [][]byte {
	buffers := <-w
	isTooSmall := func(buffer []byte) bool { return cap(buffer) < bufferBytes }
	if cap(buffers) < bufferCount || slices.ContainsFunc(buffers[:bufferCount], isTooSmall) {
		return reedsolomon.AllocAligned(bufferCount, bufferBytes)
	}
	buffers = buffers[:bufferCount]
	for index, buffer := range buffers {
		buffers[index] = buffer[:bufferBytes]
	}
	return buffers
}

// Put implements reedsolomon.WorkAllocator.
func (w workspaces) Put(buffers [][]byte) { w <- buffers }
