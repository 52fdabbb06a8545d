package dev.tenure.node.loop;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in the epoll set while it waits for no event, as after the end of its input. Netty
 * 4.2.21 removes such a socket and never adds it again, so its next blocked write fails with
 * ENOENT.
 */
record PersistentEpollHandler(IoHandler delegate) implements IoHandler {
  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(delegate.register(handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private record Registration(IoRegistration delegate) implements IoRegistration {
    /** EPOLLET alone selects no event, and reports a hangup once instead of in every iteration. */
    @Override
    public long submit(IoOps operations) {
      return delegate.submit(operations.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : operations);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }
}
