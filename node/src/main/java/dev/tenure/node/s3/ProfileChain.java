package dev.tenure.node.s3;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;

/**
 * Follows a profile's {@code role_arn} to the source of its credentials. The SDK would build the
 * STS clients itself, and only system properties keep those from the metadata service. Such
 * properties would also apply to the application's SDK, and to a second bucket of this process.
 *
 * <p>Thread: any.
 */
record ProfileChain(ProfileFile file, Region defaultRegion, boolean allowsMetadataService) {
  private static final String DEFAULT_SESSION_NAME = "tenure";

  /**
   * Makes no request.
   *
   * @throws IllegalArgumentException if a profile of the chain is missing or unusable
   */
  AwsCredentialsProvider createCredentials(String profileName) {
    return createCredentials(profileName, new LinkedHashSet<>());
  }

  private AwsCredentialsProvider createCredentials(String name, Set<String> visitedNames) {
    if (!visitedNames.add(name)) {
      throw createError(name, "is its own source_profile, through " + visitedNames);
    }
    Profile profile = file.profile(name).orElseThrow(() -> createError(name, "does not exist"));
    Optional<String> roleArn = profile.property(ProfileProperty.ROLE_ARN);
    if (roleArn.isEmpty()) {
      return ProfileCredentialsProvider.create(name);
    }
    Region region = profile.property(ProfileProperty.REGION).map(Region::of).orElse(defaultRegion);
    String sessionName =
        profile.property(ProfileProperty.ROLE_SESSION_NAME).orElse(DEFAULT_SESSION_NAME);
    Optional<String> tokenFile = profile.property(ProfileProperty.WEB_IDENTITY_TOKEN_FILE);
    if (tokenFile.isPresent()) {
      return AwsIdentity.buildWebIdentityCredentials(region)
          .roleArn(roleArn.get())
          .roleSessionName(sessionName)
          .webIdentityTokenFile(Path.of(tokenFile.get()))
          .build();
    }
    AwsCredentialsProvider source =
        profile
            .property(ProfileProperty.SOURCE_PROFILE)
            .map(sourceName -> createCredentials(sourceName, visitedNames))
            .orElseGet(() -> selectCredentialSource(profile));
    return StsAssumeRoleCredentialsProvider.builder()
        .stsClient(AwsIdentity.createStsClient(region, source))
        .refreshRequest(
            request ->
                request
                    .roleArn(roleArn.get())
                    .roleSessionName(sessionName)
                    .externalId(profile.property(ProfileProperty.EXTERNAL_ID).orElse(null)))
        .asyncCredentialUpdateEnabled(true)
        .build();
  }

  private AwsCredentialsProvider selectCredentialSource(Profile profile) {
    String source = profile.property(ProfileProperty.CREDENTIAL_SOURCE).orElse("");
    if (source.equalsIgnoreCase("Environment")) {
      return EnvironmentVariableCredentialsProvider.create();
    }
    boolean isContainer = source.equalsIgnoreCase("EcsContainer");
    if (!isContainer && !source.equalsIgnoreCase("Ec2InstanceMetadata")) {
      throw createError(
          profile.name(),
          "has a role_arn, and needs a source_profile, a web_identity_token_file, or a"
              + " credential_source of Environment, EcsContainer or Ec2InstanceMetadata");
    }
    if (!allowsMetadataService) {
      throw createError(
          profile.name(),
          "has credential_source = " + source + ", which needs --instance-credentials");
    }
    return isContainer
        ? AwsIdentity.createContainerCredentials()
        : AwsIdentity.createInstanceCredentials();
  }

  private static IllegalArgumentException createError(String profileName, String problem) {
    return new IllegalArgumentException("the AWS profile '" + profileName + "' " + problem);
  }
}
