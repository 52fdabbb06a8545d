package dev.tenure.node.s3;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProvider;
import software.amazon.awssdk.regions.providers.InstanceProfileRegionProvider;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * Credentials and region, from the first of: options, {@code AWS_*} variables, a web identity
 * token, a profile and, only if allowed, a metadata service. The SDK's default chains are not used,
 * because both end at the instance metadata service.
 */
record AwsIdentity(AwsCredentialsProvider credentials, Region region) {
  /**
   * Selects the sources. Temporary credentials are fetched later, by the first request.
   *
   * @throws IllegalArgumentException if there is no source of credentials or of a region
   */
  static AwsIdentity resolve(S3Config config) {
    Region region = selectRegion(config);
    return new AwsIdentity(selectCredentials(config, region), region);
  }

  private static AwsCredentialsProvider selectCredentials(S3Config config, Region region) {
    if (config.accessKeyId() != null) {
      return StaticCredentialsProvider.create(
          AwsBasicCredentials.create(config.accessKeyId(), config.secretAccessKey()));
    }
    if (config.profile() != null) {
      if (ProfileFile.defaultProfileFile().profile(config.profile()).isEmpty()) {
        throw new IllegalArgumentException(
            "--aws-profile: the AWS configuration has no profile '" + config.profile() + "'");
      }
      return createProfileCredentials(config.profile(), config, region);
    }
    if (getVariable("AWS_ACCESS_KEY_ID").isPresent()) {
      if (getVariable("AWS_SECRET_ACCESS_KEY").isEmpty()) {
        throw new IllegalArgumentException("AWS_ACCESS_KEY_ID needs AWS_SECRET_ACCESS_KEY");
      }
      return StaticCredentialsProvider.create(
          EnvironmentVariableCredentialsProvider.create().resolveCredentials());
    }
    if (getVariable("AWS_WEB_IDENTITY_TOKEN_FILE").isPresent()) {
      return buildWebIdentityCredentials(region).build();
    }
    if (hasProfileCredentials()) {
      return createProfileCredentials(
          ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow(), config, region);
    }
    if (!config.instanceCredentials()) {
      throw new IllegalArgumentException(
          "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or"
              + " AWS_WEB_IDENTITY_TOKEN_FILE, or pass --aws-profile or --instance-credentials");
    }
    if (getVariable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI").isPresent()
        || getVariable("AWS_CONTAINER_CREDENTIALS_FULL_URI").isPresent()) {
      return createContainerCredentials();
    }
    return createInstanceCredentials();
  }

  /** Returns a service's usual URL, by which its proxy is selected. */
  static URI getServiceUrl(String service, Region region) {
    return URI.create("https://%s.%s.amazonaws.com".formatted(service, region.id()));
  }

  static AwsCredentialsProvider createContainerCredentials() {
    return ContainerCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build();
  }

  static AwsCredentialsProvider createInstanceCredentials() {
    return InstanceProfileCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build();
  }

  /** The token file and the role default to the {@code AWS_*} variables. */
  static StsWebIdentityTokenFileCredentialsProvider.Builder buildWebIdentityCredentials(
      Region region) {
    return StsWebIdentityTokenFileCredentialsProvider.builder()
        .stsClient(createStsClient(region, AnonymousCredentialsProvider.create()))
        .asyncCredentialUpdateEnabled(true);
  }

  static StsClient createStsClient(Region region, AwsCredentialsProvider credentials) {
    var proxy =
        new ProxyVariables(System.getenv())
            .createConfiguration(
                getVariable("AWS_ENDPOINT_URL_STS")
                    .map(URI::create)
                    .orElse(getServiceUrl("sts", region)));
    return StsClient.builder()
        .region(region)
        .defaultsMode(DefaultsMode.STANDARD)
        .credentialsProvider(credentials)
        .httpClientBuilder(Apache5HttpClient.builder().proxyConfiguration(proxy))
        .build();
  }

  private static AwsCredentialsProvider createProfileCredentials(
      String name, S3Config config, Region region) {
    return new ProfileChain(ProfileFile.defaultProfileFile(), region, config.instanceCredentials())
        .createCredentials(name);
  }

  private static boolean hasProfileCredentials() {
    List<String> credentialProperties =
        List.of("aws_access_key_id", "role_arn", "credential_process");
    return ProfileFile.defaultProfileFile()
        .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
        .filter(
            profile -> credentialProperties.stream().anyMatch(profile.properties()::containsKey))
        .isPresent();
  }

  private static Region selectRegion(S3Config config) {
    Optional<String> name =
        Optional.ofNullable(config.region())
            .or(() -> getVariable("AWS_REGION"))
            .or(() -> getVariable("AWS_DEFAULT_REGION"));
    if (name.isPresent()) {
      return Region.of(name.get());
    }
    List<AwsRegionProvider> providers = new ArrayList<>();
    providers.add(new AwsProfileRegionProvider(ProfileFile::defaultProfileFile, config.profile()));
    if (config.endpoint() != null) {
      providers.add(() -> Region.US_EAST_1);
    } else if (config.instanceCredentials()) {
      providers.add(new InstanceProfileRegionProvider());
    }
    var error = new IllegalArgumentException("no S3 region: pass --region or set AWS_REGION");
    for (AwsRegionProvider provider : providers) {
      try {
        return provider.getRegion();
      } catch (SdkClientException e) {
        error.addSuppressed(e);
      }
    }
    throw error;
  }

  private static Optional<String> getVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }
}
