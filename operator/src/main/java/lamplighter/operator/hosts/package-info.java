/**
 * Changes to hostnames and apps, which {@link HostChanges} offers. Each is one commit that decides it, made on a
 * {@link CatalogDraft} by the {@link CatalogWriter}. A {@link Settlement} then takes the steps that are left, which decide
 * nothing. No change hands a slot over. journal/changes-in-place.md has the design.
 */
package lamplighter.operator.hosts;
