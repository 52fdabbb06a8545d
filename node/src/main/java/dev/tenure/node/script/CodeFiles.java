package dev.tenure.node.script;

import dev.tenure.node.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of one version of the code. Intact files are never written again, so that a node starts
 * on a full disk.
 *
 * <p>Thread: any but a shard.
 */
final class CodeFiles {
  /** The node adds it to the files of the bundle. */
  private static final String ID_SCHEMES_NAME = "id-schemes.json";

  private final Path directory;
  private final Map<String, byte[]> contentByName;
  private final AssetFiles assets;
  private final boolean hasStreams;

  /** A version may be deployed again while its earlier workers finish, so each has a number. */
  CodeFiles(
      Path parent, int number, Path bundlePath, Bundle.Code code, Map<String, IdScheme> idSchemes) {
    this.directory = parent.resolve(code.digest() + "-" + number);
    this.contentByName = new TreeMap<>(code.files());
    contentByName.put(ID_SCHEMES_NAME, JsonMapper.shared().writeValueAsBytes(idSchemes));
    this.assets = new AssetFiles(bundlePath, code, directory);
    this.hasStreams = code.hasStreams();
  }

  boolean hasStreams() {
    return hasStreams;
  }

  /**
   * Deletes what earlier processes have left in {@code parent}, except the files of {@code
   * versions}, which get their numbers from 1 on.
   */
  static void adoptDirectories(Path parent, List<Bundle.Code> versions) throws IOException {
    FileOperations.createDirectories(parent);
    List<String> digests = versions.stream().map(Bundle.Code::digest).distinct().toList();
    try (var listing = Files.list(parent)) {
      for (Path left : listing.toList()) {
        int index = digests.indexOf(left.getFileName().toString().replaceFirst("-[0-9]+$", ""));
        Path adopted = index < 0 ? null : parent.resolve(digests.get(index) + "-" + (index + 1));
        if (adopted != null && !Files.exists(adopted)) {
          Files.move(left, adopted);
        } else if (!left.equals(adopted)) {
          FileOperations.deleteRecursively(left);
        }
      }
    }
  }

  Path getDirectory() {
    return directory;
  }

  AssetFiles getAssets() {
    return assets;
  }

  /** Writes each file that is missing or differs. */
  synchronized void writeFiles() throws IOException {
    for (Map.Entry<String, byte[]> entry : contentByName.entrySet()) {
      Path file = directory.resolve(entry.getKey()).normalize();
      if (!file.startsWith(directory)) {
        throw new IOException("the bundle has a file outside its root: " + entry.getKey());
      }
      if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), entry.getValue())) {
        Files.createDirectories(file.getParent());
        Files.write(file, entry.getValue());
      }
    }
    assets.writeFiles();
  }
}
