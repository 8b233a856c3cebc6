//go:build !unix

package publisher

import "math"

func getDescriptorLimit() uint64 { return math.MaxUint64 }
