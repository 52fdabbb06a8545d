package dev.tenure.node.app;

import dev.tenure.api.DurableObject;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Loads an application from the entries of its jar, in memory. The application sees the JDK and the
 * object API, and none of the host's libraries, so that it can bring its own versions.
 *
 * <p>Thread: any.
 */
final class ApplicationClassLoader extends ClassLoader {
  private static final String API_PREFIX = DurableObject.class.getPackageName() + ".";

  static {
    registerAsParallelCapable();
  }

  private final Map<String, byte[]> entries;

  ApplicationClassLoader(Map<String, byte[]> entries) {
    super("application", ClassLoader.getPlatformClassLoader());
    this.entries = entries;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX) || name.equals(HeapGuard.class.getName())) {
      return Class.forName(name, false, HeapGuard.class.getClassLoader());
    }
    byte[] classBytes = entries.get(name.replace('.', '/') + ".class");
    if (classBytes == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] checkedBytes = HeapCheckInserter.insertChecks(name, classBytes);
    return defineClass(name, checkedBytes, 0, checkedBytes.length);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    byte[] content = entries.get(name);
    if (content == null) {
      return null;
    }
    try {
      return URL.of(new URI("application", null, "/" + name, null), new ContentHandler(content));
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalStateException("jar entry has no URL: " + name, e);
    }
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    URL url = findResource(name);
    return Collections.enumeration(url == null ? List.of() : List.of(url));
  }

  private static final class ContentHandler extends URLStreamHandler {
    private final byte[] content;

    ContentHandler(byte[] content) {
      this.content = content;
    }

    @Override
    protected URLConnection openConnection(URL url) {
      return new URLConnection(url) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() {
          return new ByteArrayInputStream(content);
        }
      };
    }
  }
}
