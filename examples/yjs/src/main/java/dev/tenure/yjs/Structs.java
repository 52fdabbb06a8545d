package dev.tenure.yjs;

import dev.tenure.yjs.Update.Run;
import java.nio.charset.StandardCharsets;

/** Measures and slices encoded Yjs structs. */
final class Structs {
  private static final int HAS_LEFT_ORIGIN = 0x80;
  private static final int HAS_RIGHT_ORIGIN = 0x40;
  private static final int HAS_MAP_KEY = 0x20;
  private static final int CONTENT_MASK = 0x1f;

  private static final int GARBAGE_COLLECTED = 0;
  private static final int DELETED = 1;
  private static final int JSON_VALUES = 2;
  private static final int BINARY = 3;
  private static final int STRING = 4;
  private static final int EMBED = 5;
  private static final int FORMAT = 6;
  private static final int SHARED_TYPE = 7;
  private static final int ANY_VALUES = 8;
  private static final int SUBDOCUMENT = 9;

  private static final int XML_ELEMENT_TYPE = 3;
  private static final int XML_HOOK_TYPE = 5;
  private static final int MAX_NESTING_DEPTH = 200;

  private Structs() {}

  static boolean containsFormatMarker(Run run) {
    var decoder = new Decoder(run.structs());
    for (long index = 0; index < run.structCount(); index++) {
      int info = decoder.readByte();
      if ((info & CONTENT_MASK) == FORMAT) {
        return true;
      }
      skipStruct(decoder, info);
    }
    return false;
  }

  /** Consumes the struct that follows its {@code info} byte, and returns its clock length. */
  static long skipStruct(Decoder decoder, int info) {
    if ((info & CONTENT_MASK) == GARBAGE_COLLECTED) {
      return decoder.readVarint();
    }
    int originCount = Integer.bitCount(info & (HAS_LEFT_ORIGIN | HAS_RIGHT_ORIGIN));
    for (int index = 0; index < originCount; index++) {
      skipId(decoder);
    }
    if (originCount == 0) {
      skipParent(decoder, info);
    }
    return skipContent(decoder, info & CONTENT_MASK);
  }

  /**
   * Returns the suffix of the single {@code struct} from {@code startClock}, which is inside it.
   */
  static Run sliceStruct(Run struct, long startClock) {
    var decoder = new Decoder(struct.structs());
    var encoder = new Encoder();
    int info = decoder.readByte();
    int contentType = info & CONTENT_MASK;
    if (contentType == GARBAGE_COLLECTED) {
      encoder.writeByte(info);
    } else {
      // The left origin of a suffix is the preceding clock, which also implies its parent.
      encoder.writeByte(info | HAS_LEFT_ORIGIN);
      encoder.writeVarint(struct.client()).writeVarint(startClock - 1);
      if ((info & HAS_LEFT_ORIGIN) != 0) {
        skipId(decoder);
      }
      if ((info & HAS_RIGHT_ORIGIN) != 0) {
        encoder.writeVarint(decoder.readVarint()).writeVarint(decoder.readVarint());
      } else if ((info & HAS_LEFT_ORIGIN) == 0) {
        skipParent(decoder, info);
      }
    }
    long offset = startClock - struct.startClock();
    if (contentType == STRING) {
      String suffix = decoder.readString().substring((int) offset);
      encoder.writeBytes(suffix.getBytes(StandardCharsets.UTF_8));
    } else {
      // All other content of several clocks starts with its length.
      encoder.writeVarint(decoder.readVarint() - offset);
      if (contentType == JSON_VALUES) {
        skipElements(offset, decoder::skipBytes);
      } else if (contentType == ANY_VALUES) {
        skipElements(offset, () -> skipAnyValue(decoder, 0));
      }
      encoder.writeRaw(decoder.copyRange(decoder.getIndex(), struct.structs().length));
    }
    return new Run(struct.client(), startClock, struct.endClock(), 1, encoder.toByteArray());
  }

  private static void skipParent(Decoder decoder, int info) {
    boolean hasNamedParent = decoder.readVarint() == 1;
    if (hasNamedParent) {
      decoder.skipBytes();
    } else {
      skipId(decoder);
    }
    if ((info & HAS_MAP_KEY) != 0) {
      decoder.skipBytes();
    }
  }

  private static long skipContent(Decoder decoder, int contentType) {
    long length = 1;
    switch (contentType) {
      case DELETED -> length = decoder.readVarint();
      // Yjs counts text in UTF-16 code units, as Java does.
      case STRING -> length = decoder.readString().length();
      case BINARY, EMBED -> decoder.skipBytes();
      case FORMAT -> {
        decoder.skipBytes();
        decoder.skipBytes();
      }
      case SHARED_TYPE -> {
        long type = decoder.readVarint();
        if (type == XML_ELEMENT_TYPE || type == XML_HOOK_TYPE) {
          decoder.skipBytes();
        }
      }
      case JSON_VALUES -> length = skipList(decoder, decoder::skipBytes);
      case ANY_VALUES -> length = skipList(decoder, () -> skipAnyValue(decoder, 0));
      case SUBDOCUMENT -> skipProperty(decoder, 0);
      default -> throw Decoder.createMalformedException("unknown content type " + contentType);
    }
    return length;
  }

  private static void skipAnyValue(Decoder decoder, int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw Decoder.createMalformedException("value is nested deeper than " + MAX_NESTING_DEPTH);
    }
    int tag = decoder.readByte();
    switch (tag) {
      case 127, 126, 121, 120 -> {} // undefined, null, false, true
      case 125 -> decoder.readVarint(); // integer
      case 124 -> decoder.skip(Float.BYTES);
      case 123, 122 -> decoder.skip(Double.BYTES); // double, BigInt
      case 119, 116 -> decoder.skipBytes(); // string, Uint8Array
      case 118 -> skipList(decoder, () -> skipProperty(decoder, depth + 1)); // object
      case 117 -> skipList(decoder, () -> skipAnyValue(decoder, depth + 1)); // array
      default -> throw Decoder.createMalformedException("unknown value tag " + tag);
    }
  }

  private static void skipProperty(Decoder decoder, int depth) {
    decoder.skipBytes();
    skipAnyValue(decoder, depth);
  }

  private static long skipList(Decoder decoder, Runnable skipElement) {
    long elementCount = decoder.readVarint();
    skipElements(elementCount, skipElement);
    return elementCount;
  }

  private static void skipElements(long elementCount, Runnable skipElement) {
    for (long index = 0; index < elementCount; index++) {
      skipElement.run();
    }
  }

  private static void skipId(Decoder decoder) {
    decoder.readVarint();
    decoder.readVarint();
  }
}
