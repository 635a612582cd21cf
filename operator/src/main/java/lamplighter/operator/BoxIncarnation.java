package lamplighter.operator;

import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Owner;

/** One incarnation of a box, as operators name it: {@code BOX:INCARNATION}. */
public record BoxIncarnation(String box, String incarnation) {
    /** @throws IllegalArgumentException if the text has another form */
    public static BoxIncarnation parse(String text) {
        String[] parts = text.split(":", -1);
        if (parts.length != 2 || !parts[1].matches("[0-9a-f]{16}")) {
            throw new IllegalArgumentException(
                    Names.quote(text)
                            + " names no incarnation: give BOX:INCARNATION, as 'lamplighter status' prints it. A box's name alone may come to mean a later one");
        }
        return new BoxIncarnation(Profile.checkName("box", parts[0]), parts[1]);
    }

    public static BoxIncarnation of(Departure gone) {
        return new BoxIncarnation(gone.box(), gone.incarnation());
    }

    public static BoxIncarnation of(Owner owner) {
        return new BoxIncarnation(owner.box(), owner.incarnation());
    }

    @Override
    public String toString() {
        return box + ":" + incarnation;
    }
}
