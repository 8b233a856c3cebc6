# Reading a part of an index

## Problem

Pages and certificates each needed a few kilobytes of a round's index, and read megabytes ([P705](../bugs/bug-p705-index-downloaded-for-every-page.md), [P706](../bugs/bug-p706-certificate-request-downloads-the-index.md)). [The run](../runs/heavy-reads.md) has the figures. Only the chosen options were built, and the others' numbers are computed.

## Pages

A cursor counted the *entries* that follow it in its round. A publisher can sign invalid records anywhere, so that count needed all records.

| Option | Result |
|---|---|
| Keep the start of the index in a cache of its own | One reader is served. Two in different rounds evict each other as before. |
| Read all records once, and keep the count of entries in each block | Cursors keep their meaning. But a page of one entry costs 4.1 MB, and a list up to 8.8 MB. |
| A second version of cursors | Every server needs both, and the old one keeps the fault. |
| **A cursor counts records, including invalid and uncounted ones** | Chosen. The directory locates a page. A namespace's entries count in order, so with a correct publisher only its first record can be uncounted, and every cursor keeps its text. |

Indexes that are not grouped by namespace keep the old count, and are read whole. The archive counts in the same way, because a cursor moves between it and the network.

| Unit of the read | Result |
|---|---|
| Exactly the page | A subscriber gets 256 entries for each round trip, which at 100 ms is less than the 3,600 a second of full rounds. |
| Blocks that grow with the position | 64 subscribers' blocks exceed a member's cache, and each page then reads up to 32 times its records. |
| **Aligned blocks of 1/128 of the cache, at most a row** | 774 records at a member, and 3,097 at a gateway. With more readers than blocks, a member's subscriber reads about four times its records, and not 400 times. |

A page also read ahead the index starts of 16 to 256 further rounds, which would have filled the cache instead. It now stops once its entries are planned, and the cache keeps only the directory of a start. The blocks of over 1 MiB of records keep the priority of a large read.

## Certificates

A reference has an offset and no namespace, and only the records of one namespace ascend. So each step of the search reads one cell of every namespace that may still have the entry.
The next guess is extrapolated from that cell's 48 records, which ends most namespaces in two steps. From the third on, every second step bisects. With 255 interleaved namespaces, the first request reads 0.5 to 1 MB, which later ones share.

The search reads cells with their proofs, because the document needs them. The gateway's cache of payload would have added a round trip, and a member has none.
An index of up to 32 kB is still read at once. It is now read beside the certificates and not after them, which pays for the directory's round trip in a larger one.

A failed search proves nothing, because the publisher can sign records in any order, and `unknown` is final. So it is followed by a read of all records.

## The archive

An entry's position in a segment depends on the lengths of all earlier entries, so the first reader of a round must verify its whole index. The cache kept 216 bytes for each entry.
It now keeps 4, and a SHA-256 for each 512 records, which replaces their proofs when they are read again. Four readers in different rounds verified 6,867 cells in a test, and now 252, each once.
