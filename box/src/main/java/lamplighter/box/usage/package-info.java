/** What each app uses of a box, as records for billing. */
package lamplighter.box.usage;
