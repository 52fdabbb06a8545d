package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.node.s3.HttpConnection.Response;
import java.io.ByteArrayInputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** Reads the XML bodies of a store's responses. */
final class S3Documents {
  private S3Documents() {}

  /** Returns the root element. It throws if the body is not XML. */
  static XmlElement parse(Response response) {
    return XmlDomParser.parse(new ByteArrayInputStream(response.body()));
  }

  static Optional<String> findText(XmlElement parent, String name) {
    return parent.getOptionalElementByName(name).map(XmlElement::textContent);
  }

  static String getText(XmlElement parent, String name) {
    return findText(parent, name)
        .orElseThrow(
            () ->
                new S3Exception(
                    new Failure(
                        200, "response has no %s in %s".formatted(name, parent.elementName()))));
  }

  /** A front end's error may have any body, or none. */
  static Failure parseError(Response response) {
    XmlElement error;
    try {
      error = parse(response);
    } catch (SdkClientException _) {
      error = XmlElement.empty();
    }
    return new Failure(
        response.status(),
        findText(error, "Code").orElse("HTTP " + response.status())
            + ": "
            + findText(error, "Message").orElse("no message"));
  }

  static boolean isNoSuchKey(Failure failure) {
    return failure.status() == 404 && failure.reason().startsWith("NoSuchKey:");
  }
}
