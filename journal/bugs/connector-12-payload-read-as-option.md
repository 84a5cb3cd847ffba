# connector-12: A payload was read as an option

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** `meridel publish SUBJECT -hold` printed the help, stored nothing and exited with 0.

**Cause.** The parser read it as the clustered short option `-h`.

**Fix.** Short options are not clustered, so this is an unknown option.

**Test.** `MainTest`.
