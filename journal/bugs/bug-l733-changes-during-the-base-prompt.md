# L733: `--base-round` lost what was confirmed while the command ran

**Found by** a model tester on real processes. While `network update --base-round N` waited at its prompt, a token was created, or an entry was acknowledged in a round up to N. Afterwards the token got 401, and the entry had left `list`.

**Cause.** The command suspended publishing, but built the base's checkpoint from its scan before the prompt. Only a base that the command chooses itself had a second poll.

**Fix.** It polls the same members again once they have stored the suspension. If half of the voters had answered from intact disks, they must do so again.

**Cost.** The suspension lasts one poll longer. If too many voters stop answering meanwhile, the command fails and must be repeated.

**Test.** `TestChosenBaseKeepsATokenThatWasCreatedDuringItsPrompt`.
