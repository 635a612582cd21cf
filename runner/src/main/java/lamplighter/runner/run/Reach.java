package lamplighter.runner.run;

/** What becomes of the packets that a container sends, its lookups of names included. The state API is not among them. */
public enum Reach {
    /** They pass, as far as the firewall allows. */
    OPEN,
    /** Not yet: they wait in the kernel, and so does its output. A run that stops waiting for an answer is ended. */
    HELD,
    /** Not at all: they are refused at once. */
    SHUT
}
