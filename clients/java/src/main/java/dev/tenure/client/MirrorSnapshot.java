package dev.tenure.client;

import dev.tenure.api.Position;
import java.util.NavigableMap;

/** A copy of all entries under a subscribed prefix as of {@code position}. */
public record MirrorSnapshot(Position position, NavigableMap<String, byte[]> entries) {}
