package dev.tenure.api;

import java.time.Instant;

/**
 * An alarm that is due.
 *
 * @param attempt counts from 1
 */
public record Alarm(String name, Instant time, int attempt) {}
