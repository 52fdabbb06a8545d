package dev.tenure.core.storage.run;

import dev.tenure.core.memory.Reservation;

/** A blob to store under {@code key}. Whoever takes it releases {@code reservation} afterwards. */
public record RunPart(String key, byte[] body, Reservation reservation) {}
