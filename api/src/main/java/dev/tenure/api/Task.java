package dev.tenure.api;

import java.util.UUID;

/**
 * Work outside an object, such as a webhook.
 *
 * @param id is the same in every attempt, and no other task of any object or cluster has it, so it
 *     serves as an idempotency key
 * @param attempt counts from 1, and restarts when the object is activated
 * @param run is higher than in every earlier run of this task on any node, so it serves as a
 *     fencing token. It is below 2^53, and so exact in JSON.
 */
public record Task(
    ObjectId objectId, UUID id, String name, byte[] payload, int attempt, long run) {}
