# S706: the manual's commands left tokens and codes readable by other users

**Found by** a model that followed the manual as a new user, with umask 022.

**Cause.** A shell creates the target of a redirection with mode 644. The `curl` examples had the token in their arguments.

**Fix.** `token create` and `registry invite` make their standard output private if it is a regular file, and fail before they create a secret if they cannot. The examples pass the header as a file, and the manual mentions `join -`.

**Limit.** A process that opens the empty file before the command starts can still read it.

**Cost.** Under `sudo -u` the file belongs to the caller, so the command cannot change its mode and fails, unless the caller has run `umask 077`. Succeeding would leave the secret readable. A model tester found that the error gave advice that the caller had already followed, and it now names `umask 077`.

**Tests.** `TestRedirectedTokenIsPrivate` and `TestOutputFileOfAnotherUserMustBePrivate`.
