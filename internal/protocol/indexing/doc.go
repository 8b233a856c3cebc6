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
//
// # The check
//
// A span of level 1 describes up to 32 rounds with entries, among up to 512 rounds. A higher one has 8 summaries of
// one level, or finally all those of 16,384 rounds. The check ignores the rounds below the floor, and requires that:
//
//   - The round that holds the summary counts, and the level is not 0.
//   - At level 1, the spans are exactly the counted rounds with an index. At a higher level, they are exactly the
//     present roots, which cover all its rounds. A span of size 0 has no such round, and no such root with a summary.
//   - The masks select each span for every namespace in its directory or summary. A span has the first mask's bit if
//     it has an index without a valid directory, or a summary with such a bit.
//
// The publisher sends SpanRequest after each commit until a voter answers with SpanReport. It proposes the span once
// all connected voters have answered, or a quorum after 8 commits. A base drops the roots whose summary is in a round
// that it gives up.
package indexing
