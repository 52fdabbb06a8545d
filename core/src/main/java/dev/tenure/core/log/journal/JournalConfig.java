package dev.tenure.core.log.journal;

/**
 * The sizes and ages that bound a journal.
 *
 * @param cachedBytes the memory for the entries of all copies
 * @param heapLogBytes the memory for those of one log
 * @param maxFileAgeNanos a file with entries is retired at this age, so that it can be deleted
 * @param maxReuseAgeNanos a file that is kept for reuse is deleted at this age
 */
public record JournalConfig(
    int fileBytes,
    long cachedBytes,
    long heapLogBytes,
    long maxFileAgeNanos,
    long maxReuseAgeNanos) {}
