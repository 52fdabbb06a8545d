package dev.tenure.api;

import java.time.Instant;

/**
 * An alarm that is due.
 *
 * @param attempt counts from 1, and restarts when the object is activated
 */
public record Alarm(String name, Instant time, int attempt) {}
