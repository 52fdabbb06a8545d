package dev.tenure.api;

import java.time.Instant;

/**
 * What an {@link AccessRule} decides on.
 *
 * @param request the HTTP request or WebSocket upgrade, without its body
 * @param token from the {@code tenure.v1} client, the {@code Authorization: Bearer} header or the
 *     {@code token} query parameter; empty if there is none
 * @param time the node's current time
 */
public record AccessRequest(
    ObjectId objectId, Request request, String token, boolean isWebSocket, Instant time) {}
