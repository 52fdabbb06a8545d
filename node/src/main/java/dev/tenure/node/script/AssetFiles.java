package dev.tenure.node.script;

import dev.tenure.node.app.StaticPage;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The static assets of one version of the code. They go from the bundle to the disk, from which the
 * workers serve them, and take no heap except for the pages that the build has selected.
 *
 * <p>Thread: any but a shard.
 */
final class AssetFiles {
  private static final String DIRECTORY_NAME = "tenure-assets";
  private static final String INDEX_NAME = "tenure-assets.json";
  private static final String PAGES_NAME = "tenure-pages.json";
  private static final Pattern CONTENT_ENTRY =
      Pattern.compile("(" + Bundle.CANDIDATE_DIRECTORY + ")?" + DIRECTORY_NAME + "/[0-9a-f]+");

  private final Path bundlePath;
  private final Bundle.Code code;
  private final Path directory;
  private boolean isWritten;

  AssetFiles(Path bundlePath, Bundle.Code code, Path codeDirectory) {
    this.bundlePath = bundlePath;
    this.code = code;
    this.directory = codeDirectory.resolve(DIRECTORY_NAME);
  }

  /** Whether an entry of a bundle is the content of an asset, which is named by its hash. */
  static boolean isContentEntry(String entryName) {
    return CONTENT_ENTRY.matcher(entryName).matches();
  }

  /** Writes each file that is missing or differs: once, and again if the directory is deleted. */
  synchronized void writeFiles() throws IOException {
    byte[] index = code.files().get(INDEX_NAME);
    if (index == null || (isWritten && Files.isDirectory(directory))) {
      return;
    }
    var entriesByHash = new HashMap<String, ZipEntry>();
    try (var zip = new ZipFile(bundlePath.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (isContentEntry(entry.getName())) {
          entriesByHash.put(Path.of(entry.getName()).getFileName().toString(), entry);
        }
      }
      Files.createDirectories(directory);
      for (JsonNode file : JsonMapper.shared().readTree(index).required("files")) {
        String hash = file.required(1).required("hash").stringValue();
        ZipEntry entry = entriesByHash.get(hash);
        if (entry != null) {
          copyEntry(zip, entry, directory.resolve(hash));
        } else if (!isWritten) {
          throw new IOException(
              "%s lacks the asset %s; was it replaced while the node read it?"
                  .formatted(bundlePath, file.required(0)));
        }
      }
    }
    isWritten = true;
  }

  private static void copyEntry(ZipFile zip, ZipEntry entry, Path file) throws IOException {
    if (!isIntact(file, entry)) {
      try (InputStream input = zip.getInputStream(entry)) {
        Files.copy(input, file, StandardCopyOption.REPLACE_EXISTING);
      }
      if (!isIntact(file, entry)) {
        throw new IOException("%s is damaged in %s".formatted(entry.getName(), zip.getName()));
      }
    }
  }

  private static boolean isIntact(Path file, ZipEntry entry) throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue() == entry.getCrc();
    }
  }

  /** Returns the answers that need no worker, by their encoded paths. */
  Map<String, StaticPage> readPages() throws IOException {
    var pages = new HashMap<String, StaticPage>();
    byte[] encoded = code.files().get(PAGES_NAME);
    if (encoded != null) {
      for (JsonNode page : JsonMapper.shared().readTree(encoded)) {
        Path file = directory.resolve(page.required("hash").stringValue());
        pages.put(
            page.required("path").stringValue(),
            new StaticPage(ScriptResponse.readHeaders(page), Files.readAllBytes(file)));
      }
    }
    return pages;
  }
}
