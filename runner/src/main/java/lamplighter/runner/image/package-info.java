/** The images that containers start from. Each layer is fetched and unpacked once, kept by its digest, and shared by overlayfs. */
package lamplighter.runner.image;
