package units

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// maxParsedBytes leaves room for sums in an int64.
const maxParsedBytes = 1e18

var (
	sizePattern = regexp.MustCompile(`^(\d+|\d*[.,]\d+)[\s\pZ]*([kmgtp])(i?)b?$`)
	// ambiguousPattern matches a separator that marks thousands in some countries and decimals in others.
	ambiguousPattern = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
)

// The errors of ParseBytes. Each text completes "expected".
var (
	ErrInvalidSize   = errors.New("a positive size with a unit of bytes, such as '500 GB', '1.5 TB' or '400 GiB'")
	ErrAmbiguousSize = errors.New("a size without a thousands separator or three decimals, such as '1500 GB' or '1.5 TB'")
)

// ParseBytes reads a size such as "500 GB", "1.5TB", "1,5 tb", "500G" or "400 GiB". Prefixes are decimal unless they have an i.
func ParseBytes(text string) (int64, error) {
	match := sizePattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return 0, ErrInvalidSize
	}
	if ambiguousPattern.MatchString(match[1]) {
		return 0, ErrAmbiguousSize
	}
	base := 1000.0
	if match[3] != "" {
		base = 1024
	}
	value, err := strconv.ParseFloat(strings.Replace(match[1], ",", ".", 1), 64)
	value = math.Round(value * math.Pow(base, float64(1+strings.Index("kmgtp", match[2]))))
	if err != nil || value < 1 || value > maxParsedBytes {
		return 0, ErrInvalidSize
	}
	return int64(value), nil
}
