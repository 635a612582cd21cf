package lamplighter.runner.registry;

/** One repository on one server: an image's own, or its mirror. */
record Endpoint(String host, String repository) {
    static final String DOCKER_HUB = "docker.io";

    /** @param name {@code HOST/REPOSITORY} */
    static Endpoint of(String name) {
        String[] parts = name.split("/", 2);
        return new Endpoint(parts[0], parts.length == 2 ? parts[1] : "");
    }

    /** Such a registry needs no certificate. */
    boolean isOnLoopback() {
        return isLoopback(host);
    }

    static boolean isLoopback(String server) {
        return server.matches("(localhost|127(\\.[0-9]+){3})(:[0-9]+)?");
    }

    String url(boolean hasTls, String path) {
        String server = host.equals(DOCKER_HUB) ? "registry-1.docker.io" : host;
        return (hasTls ? "https://" : "http://") + server + "/v2/" + repository + "/" + path;
    }

    @Override
    public String toString() {
        return host + "/" + repository;
    }
}
