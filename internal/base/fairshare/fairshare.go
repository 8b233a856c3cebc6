// Package fairshare divides a limited resource among keys, such as customers. One key alone may
// use the whole limit, but never keeps out another that stays within its share.
package fairshare

import (
	"context"
	"slices"
	"sync"
)

// IsAdmitted reports whether a key may hold own of total, both of which include what it requests.
// The shares are equal parts of limit for keyCount keys. If keyCount is 0, for unknown, a key's share
// is what stays free of twice the limit. Either way the total can reach twice the limit.
func IsAdmitted(total, own, limit int64, keyCount int) bool {
	share := 2*limit - total
	if keyCount > 0 {
		share = max(1, limit/int64(keyCount))
	}
	return total <= limit || own <= share
}

// Limiter applies IsAdmitted, and never exceeds twice its limit. Below that, it also admits
// any key that holds nothing. It is safe for concurrent use.
type Limiter struct {
	Limit int64
	// CountKeys, if not nil, returns the keyCount of IsAdmitted.
	CountKeys func() int

	mutex sync.Mutex
	total int64
	held  map[string]int64
	// waiters holds each key's calls of Acquire in order, and waitingKeys the keys in the order of their turns.
	waiters     map[string][]*waiter
	waitingKeys []string
}

type waiter struct {
	amount   int64
	admitted chan struct{}
}

// TryAcquire reports whether key has got amount.
func (l *Limiter) TryAcquire(key string, amount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.waiters[key]) == 0 && l.addAmount(key, amount)
}

// Acquire waits until key has got amount, or returns the cause of the end of ctx. Waiting keys take turns.
func (l *Limiter) Acquire(ctx context.Context, key string, amount int64) error {
	l.mutex.Lock()
	if len(l.waiters[key]) == 0 {
		if l.addAmount(key, amount) {
			l.mutex.Unlock()
			return nil
		}
		l.waitingKeys = append(l.waitingKeys, key)
	}
	added := &waiter{amount, make(chan struct{})}
	l.waiters[key] = append(l.waiters[key], added)
	l.mutex.Unlock()
	select {
	case <-added.admitted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.waiters[key], added)
	if index < 0 {
		return nil // It was admitted meanwhile.
	}
	l.removeWaiter(slices.Index(l.waitingKeys, key), index)
	l.admitWaiters()
	return context.Cause(ctx)
}

// Release returns an amount that key holds.
func (l *Limiter) Release(key string, amount int64) {
	if amount == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.total -= amount
	if l.held[key] -= amount; l.held[key] == 0 {
		delete(l.held, key)
	}
	l.admitWaiters()
}

func (l *Limiter) addAmount(key string, amount int64) bool {
	if l.held == nil {
		l.held, l.waiters = map[string]int64{}, map[string][]*waiter{}
	}
	total, own, keyCount := l.total+amount, l.held[key]+amount, 0
	if l.CountKeys != nil && total > l.Limit {
		keyCount = l.CountKeys()
	}
	if total > 2*l.Limit || own > amount && !IsAdmitted(total, own, l.Limit, keyCount) {
		return false
	}
	l.total, l.held[key] = total, own
	return true
}

func (l *Limiter) admitWaiters() {
	for index := 0; index < len(l.waitingKeys) && l.total < 2*l.Limit; {
		key := l.waitingKeys[index]
		if first := l.waiters[key][0]; l.addAmount(key, first.amount) {
			close(first.admitted)
			l.removeWaiter(index, 0)
		} else {
			index++
		}
	}
}

// removeWaiter also ends the turn of the waiter's key.
func (l *Limiter) removeWaiter(keyIndex, waiterIndex int) {
	key := l.waitingKeys[keyIndex]
	l.waitingKeys = slices.Delete(l.waitingKeys, keyIndex, keyIndex+1)
	if l.waiters[key] = slices.Delete(l.waiters[key], waiterIndex, waiterIndex+1); len(l.waiters[key]) > 0 {
		l.waitingKeys = append(l.waitingKeys, key)
	} else {
		delete(l.waiters, key)
	}
}
