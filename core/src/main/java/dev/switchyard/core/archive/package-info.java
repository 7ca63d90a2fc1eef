/**
 * The archive: each log's events as numbered, unchangeable segments in an {@link dev.switchyard.core.archive.ObjectStore}, with
 * what a restore needs beside them. Its calls block on the store that they are given. See journal/archive.md.
 */
@NullMarked
package dev.switchyard.core.archive;

import org.jspecify.annotations.NullMarked;
