package serving

import "github.com/cobalt-relay/colonnade/internal/protocol/upload"

// GetScheduler returns the upload scheduler that the server shares with other components.
func (s *Server) GetScheduler() *upload.Scheduler { return s.scheduler }
