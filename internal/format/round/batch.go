package round

// MaxBatchEntryCount bounds the entries of one submission.
const MaxBatchEntryCount = 100_000
