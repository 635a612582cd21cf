package lamplighter.protocol.catalog;

/** The catalog is missing, corrupt, or older than it was (rule 3). The message names the object. */
public final class CatalogDamage extends RuntimeException {
    public CatalogDamage(String message) {
        super(message);
    }
}
