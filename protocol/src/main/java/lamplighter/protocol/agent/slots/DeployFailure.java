package lamplighter.protocol.agent.slots;

/** Why a version did not become ready in its deploy. */
public record DeployFailure(Fault fault, String cause) {
    public enum Fault {
        /** Its box could not try it, as when the image cannot be fetched. */
        BOX,
        /** It did not become ready, or is too large to start. */
        VERSION
    }

    public static DeployFailure ofBox(String cause) {
        return new DeployFailure(Fault.BOX, cause);
    }

    public static DeployFailure ofVersion(String cause) {
        return new DeployFailure(Fault.VERSION, cause);
    }
}
