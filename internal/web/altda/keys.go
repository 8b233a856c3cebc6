package altda

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxRefusedInputCount bounds inputKeys. A batcher has one input at a time, or a few.
const maxRefusedInputCount = 1024

// inputKeys derives the idempotency key of an alt-DA input, because a batcher sends none. The key depends on
// the content alone, so a repeated put finds its first copy through any server, also after a restart.
//
// A copy that was refused for its reduced durability would answer every later put, so each refusal moves
// the input to its next key. A server that has forgotten the refusals gets them again, without new copies.
type inputKeys struct {
	mutex sync.Mutex
	// refused is ordered by the last refusal.
	refused []inputKey
}

type inputKey struct {
	digest       round.Hash
	refusalCount int
}

func (k inputKey) String() string { return fmt.Sprintf("alt-da/%s/%d", k.digest, k.refusalCount) }

func (k *inputKeys) getKey(digest round.Hash) inputKey {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if index := slices.IndexFunc(k.refused, func(next inputKey) bool { return next.digest == digest }); index >= 0 {
		return k.refused[index]
	}
	return inputKey{digest: digest}
}

// recordRefusal ends the use of refused, a result of getKey.
func (k *inputKeys) recordRefusal(refused inputKey) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := inputKey{refused.digest, refused.refusalCount + 1}
	if index := slices.IndexFunc(k.refused, func(known inputKey) bool { return known.digest == refused.digest }); index >= 0 {
		next.refusalCount = max(next.refusalCount, k.refused[index].refusalCount)
		k.refused = slices.Delete(k.refused, index, index+1)
	}
	k.refused = append(k.refused[max(0, len(k.refused)+1-maxRefusedInputCount):], next)
}
