/** The places that can hold an archive: a folder, or a bucket of S3. */
@NullMarked
package dev.switchyard.storage.objects;

import org.jspecify.annotations.NullMarked;
