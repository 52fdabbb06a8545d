package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket.Failure;

/** A response that ends an operation of several requests. */
final class S3Exception extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  S3Exception(Failure failure) {
    super(failure.reason(), null, false, false);
    status = failure.status();
  }

  Failure toFailure() {
    return new Failure(status, String.valueOf(getMessage()));
  }
}
