package lamplighter.runner.run;

/** What becomes of the packets that a container sends, its lookups of names included. The state API is not among them. */
public enum Reach {
    /** They pass, as far as the firewall allows. */
    OPEN,
    /** Not yet: they are dropped, so that TCP and resolvers try again. */
    HELD,
    /** Not at all: they are refused at once. */
    SHUT
}
