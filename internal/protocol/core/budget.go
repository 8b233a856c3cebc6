package core

// Budget is what the node's owner allows it to use. Package budget explains its effects.
// The zero value limits nothing.
type Budget struct {
	// TrafficBytes limits a billing month, and DiskBytes the store. 0 means no limit.
	TrafficBytes, DiskBytes int64
	// IsOnlySentCounted is set if the provider does not charge for received bytes.
	IsOnlySentCounted bool
	// ResetDay is the day of the month, in UTC, on which a billing month begins. 0 means 1.
	ResetDay int
}

// TrafficLimitChanged sets Context.IsTrafficLimited.
type TrafficLimitChanged struct {
	EventMarker
	IsLimited bool
}
