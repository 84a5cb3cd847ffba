package io.meridel.services.consumer;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.query.MessageRouter;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.SharedCopies;
import java.util.function.LongPredicate;

/** The parts of a node that its consumer groups use. */
public record GroupEnvironment(
    Context context,
    StreamTable streams,
    Journal journal,
    SyncQueue syncQueue,
    DurablePins pins,
    SharedCopies shared,
    LogSpace space,
    MessageRouter router,
    LongPredicate isInView) {}
