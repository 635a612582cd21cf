package lamplighter.runner.registry;

import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.state.app.DefinitionKeys;

/** How the files of {@code /etc/containers} name the images that a setting is for. */
final class Scopes {
    private Scopes() {}

    /** With its registry, as Docker reads it: {@code nginx} is {@code docker.io/library/nginx}. */
    static String fullName(String name) {
        String host = DefinitionKeys.sourceOf(name);
        boolean hasHost = name.regionMatches(true, 0, host + "/", 0, host.length() + 1);
        String repository = hasHost ? name.substring(host.length() + 1) : name;
        if (host.equals(Endpoint.DOCKER_HUB) || host.equals("index.docker.io")) {
            return Endpoint.DOCKER_HUB + (repository.contains("/") ? "/" : "/library/") + repository;
        }
        return (hasHost ? name.substring(0, host.length()) : host) + "/" + repository;
    }

    /** The narrowest first: {@code a.example/b/c}, {@code a.example/b}, {@code a.example} and {@code *.example}. */
    static List<String> of(String fullName) {
        var scopes = new ArrayList<String>();
        for (int end = fullName.length(); end > 0; end = fullName.lastIndexOf('/', end - 1)) {
            scopes.add(fullName.substring(0, end));
        }
        String domain = scopes.getLast().replaceFirst(":.*", "");
        for (int dot = domain.indexOf('.'); dot >= 0; dot = domain.indexOf('.', dot + 1)) {
            scopes.add("*" + domain.substring(dot));
        }
        return scopes;
    }
}
