package dev.tenure.core.routing;

import dev.tenure.core.model.Peer;
import org.jspecify.annotations.Nullable;

/** The way to {@code peer}: direct, or through {@code relay}. */
record LinkPath(Peer peer, @Nullable Peer relay) {}
