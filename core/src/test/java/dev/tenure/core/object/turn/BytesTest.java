package dev.tenure.core.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import org.junit.jupiter.api.Test;

class BytesTest {
  @Test
  void countsTheBytesThatTheStringCodecEncodes() {
    char[] units = {0, 0x7F, 0x80, 0x7FF, 0x800, 0xD7FF, 0xD800, 0xDBFF, 0xDC00, 0xDFFF, 0xFFFF};
    for (char first : units) {
      for (char second : units) {
        for (char third : units) {
          var text = new String(new char[] {first, second, third});
          assertThat(Bytes.countUtf8Bytes(text)).isEqualTo(Codec.STRING.encode(text).length);
        }
      }
    }
  }
}
