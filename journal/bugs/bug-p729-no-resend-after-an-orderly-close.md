# P729: `publish` did not resend after a connection that ended with FIN

**Found by** a model tester of the clients, on real processes.

**Trigger.** A TCP proxy closes the connection between the upload and the reply. With one URL, the command failed, whereas it resent after a reset.

**Cause.** It recognized only a socket's errors, and net/http reports an orderly close in other ways.

**Fix.** It resends after any failure of an established connection, if the publisher answers on a new one.

**Cost.** None.

**Test.** `TestConnectionThatEndsBeforeTheReplyIsRepeated`.
