package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The Presence frames of an object's sessions, in pages. A joiner gets each page as one shared run,
 * and a change encodes one page again.
 *
 * <p>Thread: the shard.
 */
final class Roster {
  private static final int MAX_PAGE_SIZE = 64;

  private final Set<Page> pages = new LinkedHashSet<>(2);
  private final LinkedHashSet<Page> pagesWithRoom = new LinkedHashSet<>(2);

  static final class Page {
    private final List<Session> members = new ArrayList<>(1);
    private @Nullable EncodedFrame encoded;
  }

  static ServerFrame.Presence createFrame(Session session, byte @Nullable [] info) {
    return new ServerFrame.Presence(
        session.getConnectionId(),
        info != null,
        session.getPrincipal().name(),
        info == null ? new byte[0] : info);
  }

  /** Adds {@code session}, or notes that its presence has changed. */
  void put(Session session) {
    if (session.rosterPage == null) {
      if (pagesWithRoom.isEmpty()) {
        pagesWithRoom.add(new Page());
        pages.add(pagesWithRoom.getFirst());
      }
      session.rosterPage = pagesWithRoom.getFirst();
      session.rosterPage.members.add(session);
      if (session.rosterPage.members.size() == MAX_PAGE_SIZE) {
        pagesWithRoom.removeFirst();
      }
    }
    session.rosterPage.encoded = null;
  }

  void remove(Session session) {
    Page page = session.rosterPage;
    if (page == null) {
      return;
    }
    session.rosterPage = null;
    page.members.remove(session);
    page.encoded = null;
    if (page.members.isEmpty()) {
      pages.remove(page);
      pagesWithRoom.remove(page);
    } else {
      pagesWithRoom.add(page);
    }
  }

  List<EncodedFrame> encodePages() {
    return pages.stream().map(Roster::encodePage).toList();
  }

  private static EncodedFrame encodePage(Page page) {
    if (page.encoded == null) {
      var writer = new ByteWriter();
      page.members.forEach(
          member ->
              ServerFrameCodec.writeFrame(
                  writer, createFrame(member, member.getState().presence())));
      page.encoded =
          EncodedFrame.wrapRun(
              writer.getBuffer(), writer.size(), ServerFrameCodec.PRESENCE, Position.START);
    }
    return page.encoded;
  }
}
