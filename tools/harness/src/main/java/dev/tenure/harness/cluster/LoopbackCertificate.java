package dev.tenure.harness.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The PEM files of a self-signed certificate for {@code localhost} and 127.0.0.1. */
public record LoopbackCertificate(Path certificateFile, Path keyFile) {
  private static final String ALIAS = "node";
  private static final String PASSWORD = "temporary";

  /** Writes a new key and its certificate to {@code directory}, and replaces earlier ones. */
  public static LoopbackCertificate generateFiles(Path directory) throws IOException {
    Path storeFile = directory.resolve("keys.p12");
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(
        List.of("-genkeypair", "-alias", ALIAS, "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-dname", "CN=localhost", "-ext", "SAN=dns:localhost,ip:127.0.0.1"));
    command.addAll(List.of("-keystore", storeFile.toString(), "-storepass", PASSWORD));
    try {
      Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = keytool.inputReader().readAllAsString();
      if (keytool.onExit().join().exitValue() != 0) {
        throw new IOException("keytool failed: " + output);
      }
      KeyStore keys = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
      byte[] key = keys.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded();
      byte[] certificate = keys.getCertificate(ALIAS).getEncoded();
      return new LoopbackCertificate(
          writePem(directory.resolve("certificate.pem"), "CERTIFICATE", certificate),
          writePem(directory.resolve("key.pem"), "PRIVATE KEY", key));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read " + storeFile, e);
    } finally {
      Files.deleteIfExists(storeFile);
    }
  }

  /** Returns the options that make a node serve clients over TLS. */
  public String[] toNodeArguments() {
    return new String[] {
      "--tls-certificate", certificateFile.toString(), "--tls-key", keyFile.toString()
    };
  }

  private static Path writePem(Path file, String label, byte[] content) throws IOException {
    String text =
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
    return Files.writeString(file, text);
  }
}
