package dev.tenure.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FileSpoolTest {
  @Test
  void readsRecordsFromTheFileAndFromTheBuffer() {
    var random = new Random(1);
    var recordsByAddress = new HashMap<Long, byte[]>();
    try (var spool = new FileSpool(1000)) {
      for (int index = 0; index < 200; index++) {
        var record = new byte[index % 50 == 0 ? 3000 : random.nextInt(100)];
        random.nextBytes(record);
        recordsByAddress.put(spool.append(record), record);
      }

      assertThat(recordsByAddress).hasSize(200);
      recordsByAddress.forEach(
          (address, record) -> assertThat(spool.read(address)).isEqualTo(record));
    }
  }
}
