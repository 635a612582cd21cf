package lamplighter.e2e;

/** How a command ended. */
public record Result(int exit, String out, String err) {}
