# W725: `status` and `verify-release` took another node's reply

**Found by** a model that followed the manual as a new user. The node of `--data-dir` was stopped, and one of another network had its API address. Both commands exited with 0.

**Cause.** Neither compared the reply's node ID with that of the directory.

**Fix.** `nodeFlags.checkNodeID` does, unless `--api` is given or the directory has no readable identity.

**Cost.** One more request.

**Test.** `TestCommandsRefuseTheReplyOfAnotherNode`.
