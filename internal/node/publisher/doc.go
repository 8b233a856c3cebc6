// Package publisher is the disk side of the publisher's queue: it spools uploads,
// bounds them, and records acknowledgements. Package protocol/publishing decides
// what happens to a submission once it is durable.
//
// The directory holds the segments of the submissionLog, a data file for each submission that is
// larger than one block, and the segments of the ledger. A submission is queued if the log has
// it, its data file exists, and the ledger does not list it as published.
//
//   - submissions-N.log: The queued submissions, with the bytes of those up to 32 KiB. Uploads that end during one
//     fsync share the next. A segment is deleted once none of its submissions is queued.
//   - data-N: The bytes of one larger submission.
//   - rounds-N.log: Each namespace's usage, and the idempotency keys of this publisher's rounds of the last 90
//     minutes, at 40 bytes a request.
//
// If the term ends before a submission is acknowledged, the entries that the chain lacks are published again. The
// submission is dropped instead if another publisher takes over, or if it is found after a restart and was uploaded
// more than an hour of rounds ago, since it may have been published meanwhile. The first start after an upgrade moves
// the queue files of earlier releases into the log.
//
// An upload is refused unless the disk also has room for the rounds of all queued data, 2.1 times its size. If the
// disk fills anyway, rounds continue, and the publisher backfills them later. An upload fails with disk_failure if a
// write does not return for three intervals, and at least 15 s. Its final sync gets one more second for each 5 MiB.
package publisher
