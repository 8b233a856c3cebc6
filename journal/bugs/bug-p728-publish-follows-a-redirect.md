# P728: `publish` followed a proxy's redirect as a GET

**Found by** a model tester, behind nginx.

**Trigger.** The proxy answers with 301, as for a change to HTTPS. The command reported 405.

**Cause.** Only the operator's client had a check of redirects.

**Fix.** Both clients use `httpreply.CheckRedirect`, which refuses and names the target. A 307 or 308 that a streamed body cannot follow gets the same message.

**Cost.** None.

**Test.** `TestRedirectIsRefusedAndItsTargetNamed`.
