package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import org.jspecify.annotations.Nullable;

/** The object whose handler or task runs on the calling thread. */
public final class CurrentObject {
  private static final ScopedValue<ObjectId> OBJECT_ID = ScopedValue.newInstance();

  private CurrentObject() {}

  public static @Nullable ObjectId findId() {
    // An ordinary turn has bound its memory already, which saves it a second binding.
    if (HandlerMemory.CURRENT.isBound()) {
      return HandlerMemory.CURRENT.get().getObjectId();
    }
    return OBJECT_ID.isBound() ? OBJECT_ID.get() : null;
  }

  static void runAs(ObjectId objectId, Runnable applicationCode) {
    ScopedValue.where(OBJECT_ID, objectId).run(applicationCode);
  }
}
