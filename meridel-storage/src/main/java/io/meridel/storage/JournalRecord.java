package io.meridel.storage;

/** A journal record with its index. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
record JournalRecord(long index, byte[] bytes) {}
