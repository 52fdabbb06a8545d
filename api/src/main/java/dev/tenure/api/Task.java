package dev.tenure.api;

/**
 * Work outside an object, such as a webhook.
 *
 * @param id is the same in every attempt; with {@code objectId} it serves as an idempotency key
 * @param attempt counts from 1, and restarts when the object is activated
 */
public record Task(ObjectId objectId, long id, String name, byte[] payload, int attempt) {}
