package lamplighter.node.archive;

/** Why an archive is refused. */
final class BadArchive extends Exception {
    BadArchive(String why) {
        super(why);
    }

    static void when(boolean condition, String why) throws BadArchive {
        if (condition) {
            throw new BadArchive(why);
        }
    }
}
