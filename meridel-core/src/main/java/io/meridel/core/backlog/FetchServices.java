package io.meridel.core.backlog;

import io.meridel.core.link.Links;
import io.meridel.core.runtime.Context;

/** What the range fetches of all streams share. */
record FetchServices(
    Context context,
    Links links,
    BatchSink sink,
    PathSelector selector,
    LinkLimits limits,
    Detours detours,
    RequestTable requests,
    BacklogCredit credit) {}
