/**
 * A file system that fails on demand. The product gets a {@link java.nio.file.Path} from {@link
 * dev.switchyard.testing.disk.FaultyDisk}, and so needs no hooks. What goes through {@link java.io.File}, a mapping or native
 * code reaches the real files, and never fails.
 */
package dev.switchyard.testing.disk;
