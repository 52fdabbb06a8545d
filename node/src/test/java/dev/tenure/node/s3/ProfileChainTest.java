package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;

class ProfileChainTest {
  @Test
  void setsNoSystemPropertyForARole() {
    List<String> expectedNames = listAwsProperties();

    createCredentials("credential_source = Environment");

    assertThat(listAwsProperties()).isEqualTo(expectedNames);
  }

  @ParameterizedTest
  @CsvSource({
    "source_profile = role, is its own source_profile",
    "source_profile = other, does not exist",
    "credential_source = Other, needs a source_profile",
    "credential_source = EcsContainer, --instance-credentials",
    "credential_source = Ec2InstanceMetadata, --instance-credentials",
  })
  void namesWhatIsWrongWithARole(String sourceLine, String expectedText) {
    assertThatThrownBy(() -> createCredentials(sourceLine))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  private static void createCredentials(String sourceLine) {
    ProfileFile file =
        ProfileFile.builder()
            .type(ProfileFile.Type.CONFIGURATION)
            .content("[profile role]\nrole_arn = arn:aws:iam::123456789012:role/a\n" + sourceLine)
            .build();
    new ProfileChain(file, Region.EU_WEST_1, false).createCredentials("role");
  }

  private static List<String> listAwsProperties() {
    return System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("aws."))
        .sorted()
        .toList();
  }
}
