package dev.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tenure.core.storage.head.HeadCommitter;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Nothing but the {@link HeadCommitter} and its parts stores a head or a witness. */
class HeadWriterTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tenure.core", "dev.tenure.node", "dev.tenure.cli");

  @Test
  void encodesAHeadOrAWitnessOnlyForTheCommitter() {
    // HeldHeads stores a copy under another prefix, and GenerationBucket answers a backup's read.
    assertThat(findCallers("Head[.]encode"))
        .containsOnly("HeadWriter", "HeldHeads", "GenerationBucket");
    assertThat(findCallers("HeadWitness[.]encode")).containsOnly("WitnessWriter");
  }

  @Test
  void sendsTheirCasOnlyThroughTheCommitter() {
    assertThat(findCallers("HeadWriter[.]<init>")).containsOnly("HeadCommitter");
    assertThat(findCallers("WitnessWriter[.]<init>")).containsOnly("HeadCommitter", "WitnessQueue");
    assertThat(findCallers("WitnessQueue[.]queue.*")).containsOnly("HeadCommitter", "OwnedHead");
  }

  /** Bytes that were read could be stored again without an encoding. */
  @Test
  void passesTheirKeysToAWriteInNoOtherClass() {
    List<JavaCodeUnit> writers =
        findCallingMethods("(ConditionalWriter|BucketSession)[.](write|create(Or|Once)).*");

    assertThat(findCallingMethods("HistoryKeys[.]get(Head|Witness)Key"))
        .filteredOn(writers::contains)
        .map(HeadWriterTest::getTopLevelName)
        .containsOnly("HeadWriter", "WitnessWriter");
  }

  private static List<String> findCallers(String memberPattern) {
    return findCallingMethods(memberPattern).stream().map(HeadWriterTest::getTopLevelName).toList();
  }

  /**
   * Returns the methods that call or refer to a matching {@code Class.member}, also in a lambda.
   */
  private static List<JavaCodeUnit> findCallingMethods(String memberPattern) {
    var pattern = Pattern.compile("dev[.]tenure[.].*[.]" + memberPattern + "[(].*");
    return CLASSES.stream()
        .flatMap(origin -> origin.getCodeUnitAccessesFromSelf().stream())
        .filter(access -> pattern.matcher(access.getTarget().getFullName()).matches())
        .map(access -> access.getOrigin())
        .toList();
  }

  private static String getTopLevelName(JavaCodeUnit method) {
    return method.getOwner().getName().replaceAll(".*[.]|[$].*", "");
  }
}
