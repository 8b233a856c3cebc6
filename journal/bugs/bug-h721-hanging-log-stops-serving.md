# H721: Hanging reads of one log stop all serving

Open. A model listed it from the journal, and a model tester showed it on real processes: `fetch` of an intact round timed out.

All reads for peers share one pool of workers, and each request for the hanging log takes one. A fix must bound the workers per segment. None was tried.

Test: `TestHangingReadsOfOneLogDelayNoReadOfAnother`, which is expected to fail.
