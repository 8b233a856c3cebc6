# P16: large stripes made the publisher close its sessions

A model tester found it with `--max-blobs 256 --stripe-rows 256`: sessions ended with "queued messages exceed 4194304 bytes".

**Cause.** The upload scheduler let 32 first copies wait in one session, whatever their size. At 256 rows that is 16 MB.

**Fix.** The count now also keeps them within 1 MiB, with at least two chunks. The other classes allow two chunks, which always fit.

**Cost.** Nothing up to 15 rows per stripe; the default is 8.

**Test.** `TestUnsentSeedsFitTheSendQueueOfASession`, which failed from 64 rows on.
