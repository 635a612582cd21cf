package lamplighter.simulator.fleet;

import lamplighter.protocol.kernel.Signer;
import lamplighter.protocol.state.cluster.Hashes;

/** A signature that costs nothing. It cannot be forged only because no simulated edge uses a box's key. */
record ModelSigner(String key) implements Signer {
    @Override
    public String sign(String text) {
        return Long.toHexString(Hashes.of(key + "\n" + text));
    }

    @Override
    public boolean verifies(String fingerprint, String text, String signature) {
        return new ModelSigner(fingerprint).sign(text).equals(signature);
    }
}
