package dev.tenure.core.session.endpoint;

import dev.tenure.api.Principal;
import dev.tenure.wire.ClientFrame;
import org.jspecify.annotations.Nullable;

/**
 * Everything that an owner needs to open a connection, or to resume one that another owner served.
 *
 * @param connectionId random, below 2^53, and the same in every attachment of one socket. A
 *     connection has the id of the socket that opened it.
 * @param path the rest of the URL path after the object's name, still percent-encoded: empty or
 *     starting with a slash
 * @param query the URL's query without the question mark, still percent-encoded
 * @param hello null for a plain WebSocket. Its token is empty. On reattachment its positions are
 *     those of the last frames that were delivered to the socket.
 * @param savedState that of the last {@link SessionEvent.StateSaved}, or null if there was none
 */
public record SessionAttachment(
    long connectionId,
    Principal principal,
    String path,
    String query,
    ClientFrame.@Nullable Hello hello,
    byte @Nullable [] savedState) {}
