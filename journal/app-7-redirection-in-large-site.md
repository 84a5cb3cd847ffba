# app-7: redirection in large site

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** In a site of about 20 servers, a durable subscriber can time out before it reaches a server with its messages, and each server that it tries keeps a copy.

**Cause.** The client ignores the servers that the error names, and `attach` inherits a copy before it redirects.

**Fix.** Open. None has been tried.

**Test.** None yet.
