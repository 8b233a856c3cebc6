package store

import (
	"slices"
	"sync"
)

// changeLog collects what the store finds out about its files, whichever call finds it.
type changeLog struct {
	// ready has an element after ranges has grown.
	ready chan struct{}

	mutex       sync.Mutex
	ranges      []Range
	damageCount int
}

func newChangeLog() *changeLog { return &changeLog{ready: make(chan struct{}, 1)} }

func (c *changeLog) countDamage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.damageCount++
}

func (c *changeLog) recordChange(changed Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.ranges, changed) {
		c.ranges = append(c.ranges, changed)
	}
	select {
	case c.ready <- struct{}{}:
	default:
	}
}

// GetChangeSignal returns a channel that receives when TakeChanges may have a result.
func (d *Disk) GetChangeSignal() <-chan struct{} { return d.segments.changes.ready }

// TakeChanges returns the rounds whose listing has changed since the last call, other than
// by the items of a commit or by pruning: items were lost, became unreadable, or are back.
func (d *Disk) TakeChanges() (ranges []Range) {
	c := d.segments.changes
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ranges, c.ranges = c.ranges, nil
	return ranges
}

// GetDamageCount returns how often an item or a segment was found damaged, lost or unreadable since Open.
func (d *Disk) GetDamageCount() int {
	c := d.segments.changes
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.damageCount
}
