// Package units formats and parses quantities as people write them.
package units

import "fmt"

// FormatBytes returns a size with a decimal prefix, such as "105.3 GB".
func FormatBytes(byteCount int64) string {
	if byteCount < 1000 {
		return fmt.Sprintf("%d B", byteCount)
	}
	const prefixes = "kMGTPE"
	value, index := float64(byteCount)/1000, 0
	for ; value >= 999.95; index++ {
		value /= 1000
	}
	return fmt.Sprintf("%.1f %cB", value, prefixes[index])
}
