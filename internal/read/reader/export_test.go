package reader

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// AddComponent makes component see all later events of the event loop of r.
func (r *Reader) AddComponent(component core.Component) {
	r.callEngine(func(engine *fetch.Engine) { engine.GetContext().AddComponents(component) })
}

// SetDirectory is SteppedClient.UseDirectory.
func (r *Reader) SetDirectory(directory *membership.Directory) {
	r.host.GetDirectory = func() *membership.Directory { return directory }
	r.updateSources()
}

// SetTimeout replaces Options.Timeout.
func (r *Reader) SetTimeout(timeout time.Duration) { r.timeout = timeout }

// PurgeCachedCells requires Options.CacheBytes, and that no read is running.
func (r *Reader) PurgeCachedCells() { r.cache.cells.Purge() }
