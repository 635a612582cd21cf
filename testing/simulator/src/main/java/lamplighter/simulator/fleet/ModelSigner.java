package lamplighter.simulator.fleet;

import lamplighter.protocol.kernel.Signer;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.simulator.kernel.CpuCost;
import lamplighter.simulator.kernel.VirtualProcess;

/** A signature that is only a hash. It cannot be forged only because no simulated edge uses a box's key. */
record ModelSigner(String key, VirtualProcess process) implements Signer {
    @Override
    public String sign(String text) {
        return signatureOf(key, text);
    }

    @Override
    public boolean verifies(String fingerprint, String text, String signature) {
        return signatureOf(fingerprint, text).equals(signature);
    }

    private String signatureOf(String anyKey, String text) {
        process.spend(CpuCost.SIGNATURE, 1);
        return Long.toHexString(Hashes.of(anyKey + "\n" + text));
    }
}
