package dev.tenure.core.object.turn;

import dev.tenure.api.RefusedException;
import dev.tenure.wire.ErrorCode;

/**
 * A call of the object API has refused its arguments. Unlike a handler's own refusal, it ends the
 * handler at a point that the application did not choose, so fields may be ahead of the storage.
 */
class HostRefusedException extends RefusedException {
  private static final long serialVersionUID = 1L;

  HostRefusedException(ErrorCode code, String message) {
    super(code.getHttpStatus(), code.getCode(), message);
  }
}
