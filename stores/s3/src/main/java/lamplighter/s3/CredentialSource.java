package lamplighter.s3;

import static software.amazon.awssdk.core.SdkSystemSetting.AWS_ACCESS_KEY_ID;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_ROLE_ARN;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_SECRET_ACCESS_KEY;
import static software.amazon.awssdk.core.SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;

/**
 * Makes a provider for the first source of credentials that is set up, in the SDK's order. The SDK's own chain takes the
 * first that answers, so while a pod's role cannot be renewed it signs as the machine instead. For the same reason, a
 * profile that is named but missing, or that this program cannot use, is an error.
 */
public final class CredentialSource implements Supplier<AwsCredentialsProvider> {
    private static final List<String> PROFILE_SOURCES = List.of(
            ProfileProperty.AWS_ACCESS_KEY_ID,
            ProfileProperty.AWS_SECRET_ACCESS_KEY,
            ProfileProperty.ROLE_ARN,
            ProfileProperty.CREDENTIAL_PROCESS);
    private static final List<String> BROWSER_LOGINS =
            List.of("sso_session", ProfileProperty.SSO_START_URL, ProfileProperty.LOGIN_SESSION);

    /** It stays so, since the file may be empty for a moment while it is rewritten. */
    private volatile boolean hadProfile;

    @Override
    public AwsCredentialsProvider get() {
        if (System.getProperty(AWS_ACCESS_KEY_ID.property()) != null
                && System.getProperty(AWS_SECRET_ACCESS_KEY.property()) != null) {
            return SystemPropertyCredentialsProvider.create();
        } else if (isSet(AWS_WEB_IDENTITY_TOKEN_FILE) && isSet(AWS_ROLE_ARN)) {
            return WebIdentityTokenFileCredentialsProvider.create();
        } else if (hadProfile || hasProfile()) {
            hadProfile = true;
            return ProfileCredentialsProvider.builder()
                    .profileFile(ProfileFileSupplier.defaultSupplier())
                    .profileName(profileName())
                    .build();
        } else if (isSet(AWS_CONTAINER_CREDENTIALS_RELATIVE_URI) || isSet(AWS_CONTAINER_CREDENTIALS_FULL_URI)) {
            return ContainerCredentialsProvider.builder().build();
        }
        return InstanceProfileCredentialsProvider.create();
    }

    /** Whether any profile names a program, which the SDK would start with this process's variables. */
    public static boolean mayStartAProgram() {
        try {
            return ProfileFile.defaultProfileFile().profiles().values().stream()
                    .anyMatch(profile -> profile.properties().containsKey(ProfileProperty.CREDENTIAL_PROCESS));
        } catch (RuntimeException unreadable) {
            return true;
        }
    }

    private static boolean isSet(SdkSystemSetting setting) {
        return setting.getStringValue().filter(value -> !value.isBlank()).isPresent();
    }

    private static Optional<String> namedProfile() {
        return ProfileFileSystemSetting.AWS_PROFILE.getNonDefaultStringValue().filter(name -> !name.isBlank());
    }

    private static String profileName() {
        return namedProfile().orElse("default");
    }

    /** A profile that only holds settings, such as a region, leaves the credentials to the machine. */
    private static boolean hasProfile() {
        String name = profileName();
        Optional<Profile> profile = ProfileFile.defaultProfileFile().profile(name);
        if (profile.isEmpty() && namedProfile().isPresent()) {
            throw SdkClientException.create(
                    "the profile %s is in neither AWS's config file nor its credentials file".formatted(name));
        }
        Set<String> properties =
                profile.map(found -> found.properties().keySet()).orElse(Set.of());
        if (PROFILE_SOURCES.stream().anyMatch(properties::contains)) {
            return true;
        } else if (BROWSER_LOGINS.stream().anyMatch(properties::contains)) {
            throw SdkClientException.create(
                    "the profile %s needs SSO or a console login, which is not supported; `aws configure export-credentials --format env` prints its keys"
                            .formatted(name));
        }
        return false;
    }
}
