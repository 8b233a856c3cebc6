package client

import (
	"context"
	"time"
)

// confirmationLifetime is how long a client relies on one check for configuration updates.
const confirmationLifetime = time.Minute

// confirmConfiguration precedes each call whose result rests on signatures alone. A fetch
// needs none, because its reference has the hash of its data.
func (c *Client) confirmConfiguration(ctx context.Context) error {
	if last := c.confirmedAt.Load(); last != nil && time.Since(*last) < confirmationLifetime {
		return nil
	}
	err := c.reader.ConfirmConfiguration(ctx)
	if err == nil {
		c.confirmedAt.Store(new(time.Now()))
	}
	return err
}
