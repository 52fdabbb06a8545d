package dev.tenure.core.cluster.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StoredLeaseTest {
  @ParameterizedTest
  @EnumSource(Lease.State.class)
  void sendsEveryFieldToAPeer(Lease.State state) {
    var lease =
        new Lease(
            new IncarnationId(new UUID(1, 2)),
            createPeer(3),
            "version",
            4,
            state,
            new UUID(5, 6),
            7,
            List.of(new Lease.Copy(8, createPeer(9), 10), new Lease.Copy(11, createPeer(12), 13)),
            14,
            new LogPoint(15, 16),
            new LogPoint(17, 18),
            22,
            23,
            state.hasClosure() ? new Lease.Closure(19, 20, 21, Verdict.POSSIBLE_LOSS) : null,
            state == Lease.State.REVOKED
                ? null
                : new Succession(
                    22,
                    List.of(
                        new Succession.Heir(
                            new IncarnationId(new UUID(23, 24)), new UUID(25, 26), true))));
    var stored = new StoredLease(lease, "etag");

    var reader = new ByteReader(stored.write(new ByteWriter()).toByteArray());

    assertThat(StoredLease.read(reader)).isEqualTo(stored);
    assertThat(reader.hasRemaining()).isFalse();
  }

  private static Peer createPeer(int id) {
    return new Peer(new UUID(id, 0), new UUID(0, id), "name" + id, "zone", "host:1", "ab");
  }
}
