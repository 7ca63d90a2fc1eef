/** What the tests of several modules share. */
@NullMarked
package dev.switchyard.testing;

import org.jspecify.annotations.NullMarked;
