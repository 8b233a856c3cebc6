// Package indexing extends the namespace index, which package summary defines, by one span at a time:
//
//  1. After a commit, the active publisher's Builder plans a span, reads the rounds or summaries below it,
//     and offers its summary to the next draft. If that round is given up, it starts again.
//  2. Once the round counts, the Indexer asks the voters to check the span. Each Checker reads the summary and
//     what it describes, and answers if it omits nothing.
//  3. When they have answered, the next checkpoint with a new round also lists the span.
//
// A voter signs a checkpoint only if it has checked each span, or knows it from a committed checkpoint. So a publisher
// cannot hide an entry, and no vote waits for a check. If the voters that answered fail just then, the others
// check the span while the proposal is repeated. If they cannot, the publisher ends its term and drops the span.
//
// Every input comes from the committed chain. So a publisher needs no state of its own, and any other continues its work.
package indexing
