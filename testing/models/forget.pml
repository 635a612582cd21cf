/*
 * The store takes a binding back to any earlier version, and operators write on top. An heir that then reads the owner's beat and
 * the binding takes no version that lacks a write of which a beat has told, or the owner's claim once that is served. An
 * edge forwards to no heir whose claim has replaced a write of which a reply has told, unless operators' writes made up the count.
 *
 * testing/models/check sets the size:
 *   WRITES  the highest sequence
 */

/* The binding, and an earlier version of it */
byte sequence, amendments;
byte oldSequence, oldAmendments;

/* The owner's last write, that which its beat on the way and its stored beat tell of */
byte written, sent, told;

/* Its first write, which is its claim, and the same once it serves */
byte claim, served;

/* The last write of which a reply has told the edge, and that which a visitor has seen */
byte remembered, seen;

#define OWNERS_SEQUENCE (sequence - amendments)

#ifndef WITHOUT_COUNTING_AMENDMENTS
#define COMPARED OWNERS_SEQUENCE
#else
#define COMPARED sequence
#endif

#ifndef WITHOUT_WAITING_FOR_A_BEAT
#define MAY_SERVE (told >= claim)
#else
#define MAY_SERVE true
#endif

#ifndef WITHOUT_EDGES_REMEMBERING
#define REMEMBER remembered = written
#else
#define REMEMBER skip
#endif

init {
    do
    :: d_step {
        sequence < WRITES && OWNERS_SEQUENCE == written ->
        printf("the owner writes\n"); sequence++; amendments = 0; written = sequence;
        claim = (claim == 0 -> sequence : claim)
    }
    :: d_step { sequence < WRITES -> printf("an operator writes\n"); sequence++; amendments++ }
    :: d_step { printf("the owner sends a beat\n"); sent = written }
    :: d_step { printf("the beat lands\n"); told = sent }
    :: d_step { MAY_SERVE -> printf("the owner serves\n"); served = claim; seen = written; REMEMBER }
    :: d_step { oldSequence = sequence; oldAmendments = amendments }
    :: d_step { printf("the binding goes back\n"); sequence = oldSequence; amendments = oldAmendments }
    :: d_step { COMPARED >= told -> printf("an heir would take it\n"); assert(OWNERS_SEQUENCE >= told && OWNERS_SEQUENCE >= served) }
    :: d_step { COMPARED >= remembered -> printf("an heir that the edge has told would take it\n"); assert(OWNERS_SEQUENCE >= seen) }
    :: d_step { amendments == 0 && sequence + 1 > remembered -> printf("the edge would forward to an heir\n"); assert(sequence >= seen) }
    od
}
