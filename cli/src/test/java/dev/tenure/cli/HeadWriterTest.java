package dev.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryStore;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** {@link HistoryStore#writeHead} checks each transition, so nothing else may store a head. */
class HeadWriterTest {
  @Test
  void encodesAHeadOnlyForTheCheckedWrite() {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tenure.core", "dev.tenure.node", "dev.tenure.cli");

    JavaMethod encode = classes.get(Head.class).getMethod("encode", ObjectKey.class, UUID.class);

    // HeldHeads stores a copy under another prefix, OwnerHeadWriter compares two encodings, and
    // GenerationBucket answers a read of a backup.
    assertThat(encode.getAccessesToSelf())
        .map(access -> access.getOriginOwner().getSimpleName())
        .containsOnly("HistoryStore", "HeldHeads", "OwnerHeadWriter", "GenerationBucket");
  }
}
