package dev.tenure.emulator.s3;

/** Builds an XML response whose elements hold either text or other elements. */
final class XmlWriter {
  private final StringBuilder xml =
      new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");

  XmlWriter open(String name) {
    xml.append('<').append(name).append('>');
    return this;
  }

  XmlWriter close(String name) {
    xml.append("</").append(name).append('>');
    return this;
  }

  XmlWriter writeElement(String name, Object value) {
    open(name);
    String text = value.toString();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (character) {
        case '&' -> xml.append("&amp;");
        case '<' -> xml.append("&lt;");
        case '>' -> xml.append("&gt;");
        case '\r' -> xml.append("&#13;");
        default -> xml.append(character);
      }
    }
    return close(name);
  }

  S3Response toResponse(int status) {
    return S3Response.createText(status, "application/xml", xml.toString());
  }
}
