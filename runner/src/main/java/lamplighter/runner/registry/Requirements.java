package lamplighter.runner.registry;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What {@code containers-policy.json(5)} demands of one reference, restated so that skopeo can check it by digest, under an
 * {@linkplain SignaturePolicy#aliasOf alias}. A version is pinned to its
 * digest, and its tag may have moved since. But by digest, skopeo would match no tag's rule, and would take a signature for any tag.
 */
record Requirements(List<JsonNode> all) {
    /**
     * Blocks.
     *
     * @param version {@code :TAG} or {@code @sha256:DIGEST}, as the reference has it
     * @param digests what the reference has led to. A rule for one of them must be met too.
     */
    static Requirements of(SettingsFiles files, String fullName, String version, List<String> digests)
            throws IOException {
        Path file = files.policy()
                .orElseThrow(() -> new IOException("the machine has no " + files.etc() + "/containers/policy.json"));
        JsonNode policy = SettingsFiles.json(file);
        JsonNode byScope = policy.at("/transports/docker");
        var scopes = new ArrayList<>(List.of(fullName + version));
        scopes.addAll(Scopes.of(fullName));
        scopes.add("");
        JsonNode own = scopes.stream()
                .filter(byScope::has)
                .map(byScope::path)
                .findFirst()
                .orElse(policy.path("default"));
        var all = new ArrayList<>(restated(file, own, fullName, version));
        for (String digest : digests) {
            String pinned = "@sha256:" + digest;
            if (byScope.has(fullName + pinned)) {
                all.addAll(restated(file, byScope.path(fullName + pinned), fullName, pinned));
            }
        }
        return new Requirements(all);
    }

    boolean acceptAnything() {
        return all.stream().allMatch(each -> each.path("type").asText().equals("insecureAcceptAnything"));
    }

    /** A whole policy, which demands the same of every reference. */
    JsonNode asPolicy() {
        ObjectNode policy = JsonNodeFactory.instance.objectNode();
        policy.putArray("default").addAll(all);
        return policy;
    }

    private static List<JsonNode> restated(Path file, JsonNode rule, String fullName, String version)
            throws IOException {
        if (!rule.isArray() || rule.isEmpty()) {
            throw new IOException(file + " has no list of requirements for " + fullName + version);
        }
        return rule.valueStream().map(each -> restated(each, fullName, version)).toList();
    }

    /** Names the identity that a signature must have. What is not understood here stays as it is, for skopeo to judge. */
    private static JsonNode restated(JsonNode requirement, String fullName, String version) {
        if (!List.of("signedBy", "sigstoreSigned")
                .contains(requirement.path("type").asText())) {
            return requirement;
        }
        JsonNode identity = requirement.path("signedIdentity");
        String kind = identity.isMissingNode() || identity.isNull()
                ? "matchRepoDigestOrExact"
                : identity.path("type").asText();
        JsonNode named = switch (kind) {
            case "matchExact" -> identity("exactReference").put("dockerReference", fullName + version);
            case "matchRepository" -> identity("exactRepository").put("dockerRepository", fullName);
            case "matchRepoDigestOrExact" -> usualIdentity(fullName, fullName, version);
            case "remapIdentity" -> usualIdentity(fullName, remapped(fullName, identity), version);
            default -> identity;
        };
        return requirement.<ObjectNode>deepCopy().set("signedIdentity", named);
    }

    /** A tag needs a signature for that tag, and a digest takes one for any tag of the repository. */
    private static JsonNode usualIdentity(String fullName, String signedName, String version) {
        return version.startsWith(":")
                ? identity("exactReference").put("dockerReference", signedName + version)
                : identity("remapIdentity")
                        .put("prefix", SignaturePolicy.aliasOf(fullName))
                        .put("signedPrefix", signedName);
    }

    private static String remapped(String fullName, JsonNode identity) {
        String prefix = identity.path("prefix").asText();
        return (fullName + "/").startsWith(prefix + "/")
                ? identity.path("signedPrefix").asText() + fullName.substring(prefix.length())
                : fullName;
    }

    private static ObjectNode identity(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type);
    }
}
