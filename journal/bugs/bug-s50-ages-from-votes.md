# S50 and S51: Rounds aged by votes, and expired early

Found by a model tester, by reading. Neither was released.

## Triggers

- **S50.** `network update --rotate-publisher-key --base-round none` at round 63, on 6 real processes with one-second rounds and a window of 20 s. One window later, the voters committed a floor that followed the newest round. `list` omitted 15 to 17 acknowledged submissions, with status 0. Only each node's guard kept the data, which a node that had not seen the releases lacks.
- **S51.** A publisher sends one voter two successive proposals with a high round number. The voter takes the first for committed, and ages that number for good, even after a later term has retracted it. Repeated with each voter, this makes them all vouch for any floor a window later. The simulator showed the first step.

## Cause

A voter aged the last round whose retraction it would refuse, and not only that of its proof.
That round is not always committed (S51). It also came from the replaced proof, because the retention keeper handles a new configuration before the proof's keeper does, and an empty base has no checkpoint that would outrank that proof (S50).

## Fix

Only proofs and bases give ages, and `Voter.GetCommittedRound` is deleted. A publisher pushes each proof to only some voters, so a voter fetches one when it is asked for its marks and has a newer round.
That is at most one request per voter and step, or 256 per window, and it delays an age by at most one step.

Tests: `TestEmptyBaseStartsTheAgesOfAllNumbersAgain`, `TestSuccessiveProposalsToOneVoterAgeNoRound` and `TestVotersWithoutTheNewestProofAgeItsRound`.
