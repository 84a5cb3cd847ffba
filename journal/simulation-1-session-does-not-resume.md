# simulation-1: A session does not resume after faults (open)

Found by seed 24 of `RandomSessionTest`, which waits 6 s for a confirmed write. The cause is not traced, and no fix was tried.
