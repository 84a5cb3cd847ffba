package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;

/** What the range fetches of all streams share. */
record FetchServices(
    Context context,
    Links links,
    BatchSink sink,
    PathSelector selector,
    PieceOwners owners,
    LinkLimits limits,
    Detours detours,
    Concentrators concentrators,
    SiteTree siteTree,
    RequestTable requests,
    BacklogCredit credit) {}
