# P48: a withheld round is gathered late from slow uplinks (open)

**Found by** a model's sweep, in seed 1952239. It was not tried on real processes.

**How it showed.** A publisher released 53 columns and answered samples. The members had 66 columns after 2 s, but both full-custody nodes stayed at 61, and rebuilt 40 s later. Promise 4 allows one round for the gathering.
Nobody accepted the round before the rebuild, and every late node did afterwards, so nothing was lost or wrong.

**Cause.** The other seven columns existed only as samples of two members with uplinks of 0.19 Mbit/s. Many nodes asked them for chunks of that round, and they serve all peers in turn.
In those 40 s, the member with six of the columns sent 316 chunks of the round to 42 peers, and only 9 to each full-custody node. A column has 6 chunks. The traced full-custody node also canceled its requests after about 12 s, and then asked for another column.
The three missing columns have 41 kB, so the link could have carried them in 1.7 s.

**81e0f60 has it too.** It passes that seed, but draws other samples. The table covers seeds 1 to 100 of the test's scenario, and is too small to show a difference.

| Code | Runs that reached 64 columns and rebuilt | Gathering over 12 s | Longest |
|---|---|---|---|
| 81e0f60 | 31 | 6 | 48 s |
| 2a4cf5b | 37 | 11 | 54 s |

**No fix was tried.** A member could serve full-custody nodes first. That changes the fair queueing on which promise 3 rests, for a delay that needs a dishonest publisher.

**Later.** At c9816240, 2 of seeds 1 to 48 had violations. With seed 25, all members accepted the round after about 85 s. That run was not traced.

**Test.** `TestGatheringFromSlowUplinksMissesNoDeadline` requires that the only violations are delays. It searches for a seed that has one, because any change of the protocol moves the samples.
