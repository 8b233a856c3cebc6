package objects

// MaxReadCount and OpenWithTimeout are exported for tests.
const MaxReadCount = maxReadCount

var OpenWithTimeout = openWithTimeout
