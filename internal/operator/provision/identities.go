package provision

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// spareCandidateCount is the number of keys generated beyond the node count.
	spareCandidateCount = 8192
	// joinCandidateCount is the number of keys that ChooseKey compares.
	joinCandidateCount = 1024
	// comparisonBudget bounds the candidates compared in one pass over all nodes.
	comparisonBudget = 8 << 20
	// refinementPassCount is how often each choice is revised given all the others.
	refinementPassCount = 2
)

// Seed determines every key of a network.
type Seed [32]byte

// NewSeed returns the seed for a number. Its keys are predictable, so it is only
// for tests; other networks fill a Seed from crypto/rand.
func NewSeed(number uint64) Seed { return sha256.Sum256(binary.BigEndian.AppendUint64(nil, number)) }

func (s Seed) deriveBytes(purpose string, index int) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(s[:], []byte(purpose)), uint64(index)))
}

func (s Seed) deriveKey(purpose string, index int) ed25519.PrivateKey {
	keySeed := s.deriveBytes(purpose, index)
	return ed25519.NewKeyFromSeed(keySeed[:])
}

// runParallel calls visit for each index below count, on all cores.
func runParallel(count int, visit func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				visit(index)
			}
		})
	}
	group.Wait()
}

// keyCache holds the keys of the last seed. Generating them takes 0.3 s, and a process
// that creates many networks mostly uses one seed.
var keyCache atomic.Pointer[generatedKeys]

type generatedKeys struct {
	seed Seed
	keys []ed25519.PrivateKey
}

func generateKeys(seed Seed, count int) []ed25519.PrivateKey {
	keys, cachedCount := make([]ed25519.PrivateKey, count), 0
	if cached := keyCache.Load(); cached != nil && cached.seed == seed {
		cachedCount = copy(keys, cached.keys)
	}
	if cachedCount < count {
		runParallel(count-cachedCount, func(index int) { keys[cachedCount+index] = seed.deriveKey("identity", cachedCount+index) })
		keyCache.Store(&generatedKeys{seed, slices.Clone(keys)})
	}
	return keys
}

func listColumns(keys []ed25519.PrivateKey, groupCount int) []round.ColumnSet {
	columns := make([]round.ColumnSet, len(keys))
	runParallel(len(keys), func(index int) { columns[index] = custody.GetColumns(identity.GetNodeID(keys[index]), groupCount) })
	return columns
}

// ChooseKey returns the key, of about a thousand derived from seed, whose
// groupCount columns best cover the thinnest columns of coverage.
func ChooseKey(seed Seed, coverage custody.Coverage, groupCount int) ed25519.PrivateKey {
	keys := generateKeys(seed, joinCandidateCount)
	return keys[coverage.SelectCandidate(listColumns(keys, groupCount))]
}

// chooseKeys returns one key per entry of groupCounts, such that together they
// cover the columns evenly. All nodes choose from one pool of candidates, because
// generating a key costs a thousand times more than comparing one.
func chooseKeys(seed Seed, groupCounts []int, spareCount int) []ed25519.PrivateKey {
	pool := generateKeys(seed, len(groupCounts)+spareCount)
	chosen, spare := pool[:len(groupCounts)], pool[len(groupCounts):]
	var coverage custody.Coverage
	for _, groupCount := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(groupCounts)))) {
		if groupCount == round.ColumnCount {
			continue
		}
		spareColumns := listColumns(spare, groupCount)
		windowSize := min(len(spare), max(64, comparisonBudget/len(groupCounts)))
		for pass := range 1 + refinementPassCount {
			for node, key := range chosen {
				if groupCounts[node] != groupCount {
					continue
				}
				columns := custody.GetColumns(identity.GetNodeID(key), groupCount)
				if pass > 0 {
					coverage.Add(columns, -1)
				}
				start := (node + pass) * windowSize % (len(spare) - windowSize + 1)
				best := start + coverage.SelectCandidate(spareColumns[start:start+windowSize])
				if coverage.SelectCandidate([]round.ColumnSet{columns, spareColumns[best]}) == 1 {
					chosen[node], spare[best] = spare[best], key
					columns, spareColumns[best] = spareColumns[best], columns
				}
				coverage.Add(columns, 1)
			}
		}
	}
	return chosen
}
