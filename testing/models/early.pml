/*
 * An heir starts an app before it owns it. Whenever that run has an effect, no other run can act, and the run is the one that a start
 * after the claim would have made: it has the same generation, version and volume, and has met no failure by waiting.
 *
 * The owner may be slow or dead, or ride on after its seal. A rival may own the app in between. The heir's agent and guard stall or die at
 * any step, its lease may lapse, and its machine's firewall may be flushed. An effect is a packet, a line of output, an answered call or a save.
 *
 * testing/models/check sets the size:
 *   CHANGES  how many deploys, saves and rivals' claims there are in all
 */

mtype = { NONE, SEALED, OPENING, ADOPTED, LOST }

/* The bucket */
byte generation = 1, version = 1, head = 1, changes;
bool ownerIsSealed, isClaimed, heirIsSealed;

/* The others */
bool ownerActs = true, ownerRides, successorActs;

/* The heir's agent */
bool agentLives = true, knowsClaim, knowsStopped, volumeIsOpen, hasRead, hasGranted;
mtype phase = NONE;

/* Its guard, and the messages to and from that */
bool guardLives = true, isFrozen, askedToOpen, hasCounted, saidReleased;

/* The run, and what the kernel holds for it */
byte runsGeneration, runsVersion, runsHead;
bool executes, linkIsOpen, rulesAreThere = true, hasQueued, hasCalled, hasWritten, gaveUpPacket, gaveUpCall, isHeld;

#define RUNS (executes && !isFrozen)

inline mayAct() {
    assert(!ownerActs && !successorActs && isClaimed)
}

inline isTheRightRun() {
    assert(runsGeneration == generation && runsVersion == version && runsHead == head)
}

inline lose() {
    phase = LOST; executes = false;
#ifndef WITHOUT_DROPPING_A_LOST_RUNS_WRITES
    hasWritten = false;
#endif
    isHeld = false
}

init {
end:
    do
    /* Before the heir's claim */
    :: d_step { !isClaimed && changes < CHANGES -> printf("a new version is stored\n"); version++; changes++ }
    :: d_step { ownerActs && !volumeIsOpen && changes < CHANGES -> printf("the owner saves\n"); head++; changes++ }
    :: d_step { ownerActs && !ownerIsSealed && !ownerRides -> printf("the owner rides\n"); ownerRides = true }
    :: d_step { ownerActs -> printf("the owner stops\n"); ownerActs = false }
    :: d_step { !ownerIsSealed && (!ownerActs || ownerRides) -> printf("the owner is sealed\n"); ownerIsSealed = true }
    :: d_step { ownerIsSealed && !isClaimed && changes < CHANGES -> printf("a rival claims, and releases\n"); generation++; changes++ }

    /* The heir's agent */
    :: d_step {
        agentLives && phase == NONE && !isClaimed ->
        printf("the heir starts it early\n");
#ifndef WITHOUT_HOLDING_ITS_VOLUME
        isHeld = true;
#endif
        phase = SEALED; executes = guardLives; runsGeneration = generation + 1; runsVersion = version; runsHead = head
    }
    :: d_step { agentLives && phase == SEALED -> printf("the heir discards it\n"); lose() }
    :: d_step { phase != NONE && ownerIsSealed && !isClaimed && !heirIsSealed -> printf("the claim lands\n"); isClaimed = true; generation++ }
#ifndef WITHOUT_THE_CLAIMS_ANSWER
    :: d_step { agentLives && isClaimed -> printf("the claim is answered\n"); knowsClaim = true }
#else
    :: d_step { agentLives && ownerIsSealed -> printf("the claim is sent\n"); knowsClaim = true }
#endif
#ifndef WITHOUT_AWAITING_THE_RIDER
    :: d_step { agentLives && ownerIsSealed && !ownerActs -> printf("the owner is known to have stopped\n"); knowsStopped = true }
#else
    :: d_step { agentLives && ownerIsSealed -> knowsStopped = true }
#endif
    :: d_step {
        agentLives && knowsClaim && knowsStopped && !hasRead && phase != NONE ->
        printf("the heir reads the app's state\n");
        hasRead = true;
        if
#ifndef WITHOUT_THE_SAME_GENERATION
        :: phase == SEALED && runsGeneration != generation -> lose()
#endif
#ifndef WITHOUT_THE_SAME_VERSION
        :: phase == SEALED && runsVersion != version -> lose()
#endif
        :: else
        fi
    }
    :: d_step {
        agentLives && hasRead && !volumeIsOpen && !isFrozen ->
        printf("the heir opens the volume\n");
#ifndef WITHOUT_AN_UNCHANGED_VOLUME
        if
        :: phase == SEALED && runsHead != head -> lose()
        :: else
        fi;
#endif
        volumeIsOpen = true
    }
    :: d_step { agentLives && phase == SEALED && volumeIsOpen && !isFrozen -> printf("the heir adopts it\n"); phase = OPENING; askedToOpen = true }
    :: d_step {
#ifndef WITHOUT_THE_GUARDS_WORD
        agentLives && phase == OPENING && saidReleased ->
#else
        agentLives && phase == OPENING ->
#endif
        if
#ifndef WITHOUT_A_LOOK_AT_ITS_CALLS
        :: gaveUpCall -> lose()
#endif
        :: else -> printf("its token is granted\n"); phase = ADOPTED; hasGranted = true; isHeld = false
        fi
    }

    /* Its guard */
    :: d_step {
        guardLives && askedToOpen && !hasCounted && executes ->
        if
#ifndef WITHOUT_A_COUNT_OF_ITS_PACKETS
        :: hasQueued -> lose()
#endif
        :: else -> printf("the guard finds that it has sent nothing\n"); hasCounted = true
        fi
    }
    :: d_step {
        guardLives && askedToOpen && hasCounted && executes ->
        askedToOpen = false;
        if
#ifndef WITHOUT_A_LOOK_AT_THE_LEASE
        :: isFrozen -> lose()
#endif
        :: else ->
            printf("the guard opens the link\n");
            linkIsOpen = true; saidReleased = true;
            if
            :: hasQueued -> printf("what had waited leaves\n"); hasQueued = false; mayAct(); isTheRightRun()
            :: else
            fi
        fi
    }

    /* The run */
    :: d_step { RUNS && !linkIsOpen && !hasQueued -> printf("it sends a packet\n"); hasQueued = true }
    /* Nothing waits between the count and the opening, so a packet that is sent then meets no timeout. */
    :: d_step { RUNS && !hasCounted && hasQueued -> printf("it gives up on the network\n"); gaveUpPacket = true }
    :: d_step { RUNS && !hasGranted && !hasCalled -> printf("it calls for its state\n"); hasCalled = true }
    :: d_step { RUNS && !hasGranted && hasCalled -> printf("it gives up on its state\n"); gaveUpCall = true }
    :: d_step { RUNS -> printf("it writes a file\n"); hasWritten = true }
    :: d_step { RUNS && linkIsOpen -> printf("a packet leaves\n"); mayAct(); isTheRightRun() }
    :: d_step {
        RUNS && agentLives && hasGranted ->
        printf("it serves and commits\n"); mayAct(); isTheRightRun(); assert(!gaveUpPacket && !gaveUpCall)
    }
    :: d_step { volumeIsOpen && !isHeld && hasWritten && !isFrozen && guardLives -> printf("its file is saved\n"); mayAct(); assert(phase == ADOPTED) }
#ifdef WITHOUT_A_SEAL_THAT_NEEDS_NO_RULE
    :: d_step { RUNS && !rulesAreThere -> printf("a packet leaves\n"); mayAct() }
#endif

    /* Faults */
    :: d_step { rulesAreThere -> printf("the firewall is flushed\n"); rulesAreThere = false }
    :: d_step { agentLives -> printf("the agent dies\n"); agentLives = false }
    :: d_step { guardLives -> printf("the guard dies, and its runs with it\n"); guardLives = false; executes = false }
    :: d_step { !heirIsSealed -> printf("the heir's lease lapses, or runs again\n"); isFrozen = !isFrozen }
    :: d_step { isFrozen && !heirIsSealed -> printf("the heir is sealed\n"); heirIsSealed = true }
    :: d_step { heirIsSealed && isClaimed && !ownerActs -> printf("its successor acts\n"); successorActs = true }
    od
}
