package lamplighter.protocol.agent;

import lamplighter.protocol.agent.lease.Logbook;
import lamplighter.protocol.agent.slots.Apps;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.agent.slots.PageCache;
import lamplighter.protocol.kernel.Signer;

/** What a {@link Box} is given beside its context. */
public record Surroundings(Apps apps, Memory memory, Logbook logbook, PageCache pages, Mover mover, Signer signer) {}
