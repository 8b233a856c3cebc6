# W719: An accepted round is pending after the loss of its log

Open. A model listed it from the journal, and a model tester showed it on real processes. A member lost a log while it was stopped, and answered `pending` for an accepted round until it reached a peer.

The verdict was in that log, and a round without a stored header reads as `pending`. A fix must remember which rounds a lost log had, and answer `backfilling`. None was tried.

Test: `TestAcceptedRoundIsNotPendingAfterTheLossOfItsLog`, which is expected to fail.
