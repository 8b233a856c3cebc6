// Package listing enumerates a namespace from the rounds' indexes, trusting no node.
//
// A committed checkpoint decides which rounds count, and every later one agrees with it. It also commits the
// namespace index (package summary), which names the rounds that have entries of a namespace by their hashes, and
// which the voters have checked. Where that has no readable summary, a scan follows the headers, which are linked by their hashes. So no round can be left out.
// No entry can be left out, because the directory of a round's index locates all of the namespace's, and is verified
// against its header. A stale or hostile node can thus only end a list early.
//
// # Pages
//
// A Cursor counts the namespace's records that follow it in its round, so with the directory it locates the records of
// a page. A Catalog reads and caches them in aligned blocks. Only an index that is not grouped by namespace is read whole for each page.
//
// # Unreachable rounds
//
// Before a list calls a round unreachable, it asks every member, 32 at a time. A member counts as down if it sends
// nothing for the timeout, at least 4 s, and signs no new checkpoint that the client receives. A failed read never
// counts as a loss in these cases, because the client's own link may be the cause or the round may still exist:
//
//   - The client hears from no node at all. The read is then repeated.
//   - The network seals rounds, and the client reaches at most a quarter of the voters.
//   - Over a quarter of the answering nodes, and at least two, take 2 s or more.
//   - Members claim the index's columns, or those that may have the round are up but do not answer.
package listing
