/*
 * An app moves between two slots, and each that it leaves is fenced. An edge follows the catalog at any distance, and one thing in its
 * memory goes wrong: the slot in a row, the version of its view, or the name of a row, which then no longer hides an older one.
 * A box starts the app empty on a proven route, without reading the catalog. It never does so in a slot that the app is not in.
 *
 * With WITHOUT_CHECKING_WHAT_WAS_READ, the proof is what a digest that the catalog's writer had put in each row would be.
 *
 * testing/models/check sets the size:
 *   MOVES   of the app
 */

/* The catalog: version v has the app in slot v % 2 */
byte version;
byte fence[2];

/* The edge's view: its version and the slot, each as it was loaded and as it is now */
byte loaded, viewVersion, rowSlot;
bool isHidden, hasFault;

/* A route that it keeps, and what its proof was made from */
bool isRouted, isProven;
byte routeSlot, routeVersion, provenSlot, provenVersion;

#ifndef WITHOUT_CHECKING_WHAT_WAS_READ
#define INTACT (rowSlot == loaded % 2 && !isHidden)
#else
#define INTACT (rowSlot == loaded % 2)
#endif

#ifndef WITHOUT_THE_VERSION_AS_LOADED
#define PROVEN_VERSION loaded
#else
#define PROVEN_VERSION viewVersion
#endif

#ifndef WITHOUT_THE_SLOT_IN_THE_PROOF
#define SAME_SLOT (provenSlot == routeSlot)
#else
#define SAME_SLOT true
#endif

#ifndef WITHOUT_A_PROOF_ABOVE_THE_FENCE
#define RECENT (routeVersion >= fence[routeSlot])
#else
#define RECENT true
#endif

init {
    do
    :: d_step { version < MOVES -> printf("the app moves\n"); fence[version % 2] = version + 1; version++ }
    :: d_step { printf("the edge loads the catalog\n"); loaded = version; viewVersion = version; rowSlot = version % 2; isHidden = false }
    :: d_step { !hasFault -> printf("a row's slot is wrong\n"); hasFault = true; rowSlot = 1 - rowSlot }
    :: d_step { !hasFault && loaded > 0 -> printf("an older row shows\n"); hasFault = true; isHidden = true }
    :: d_step { !hasFault -> printf("the view's version is wrong\n"); hasFault = true; viewVersion = MOVES }
    :: d_step {
        printf("the edge makes a route\n"); isRouted = true; isProven = INTACT;
        routeSlot = (isHidden -> 1 - rowSlot : rowSlot); routeVersion = viewVersion;
        provenSlot = routeSlot; provenVersion = PROVEN_VERSION
    }
    :: d_step { isRouted && !hasFault -> printf("the route's slot is wrong\n"); hasFault = true; routeSlot = 1 - routeSlot }
    :: d_step { isRouted && !hasFault -> printf("the route's version is wrong\n"); hasFault = true; routeVersion = MOVES }
    :: d_step {
        isProven && SAME_SLOT && provenVersion == routeVersion && RECENT ->
        printf("slot %d starts the app empty\n", routeSlot); assert(routeSlot == version % 2)
    }
    od
}
